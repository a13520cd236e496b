package io.kestrel.raft;

import static io.kestrel.raft.HardState.NOBODY;

import java.util.ArrayList;
import java.util.List;

/**
 * Which site a log has suspended. While one is, every change is on both other disks, so either of
 * those can recover from the other alone. Suspend and Readmit are entries with no command, and with
 * a negative id where a proposal has its own.
 */
final class Suspension {
  private static final long READMIT_ID = -1;

  /** From this index on the site is suspended, or nobody is. */
  private record Change(long index, int site) {}

  /** The first is known to be committed. */
  private final List<Change> changes = new ArrayList<>();

  // Those of the last change, which every message asks for.
  private long lastIndex;
  private int lastSite;

  Suspension() {
    reset(0, NOBODY);
  }

  /** Its commitment is flushed, so that it outlives a power cut at both other sites. */
  static Entry suspend(long term, int site) {
    return new Entry(term, READMIT_ID - 1 - site, true, new byte[0]);
  }

  static Entry readmit(long term) {
    return suspend(term, NOBODY);
  }

  /** Starts from a state in which this site, or nobody, is suspended. */
  void reset(long index, int site) {
    changes.clear();
    changes.add(new Change(index, site));
    noteLast();
  }

  /** An entry has replaced all those from its index on. */
  void onPut(long index, long proposalId, long baseIndex) {
    if (index > lastIndex && proposalId > READMIT_ID) {
      return;
    }
    while (changes.getLast().index >= index) {
      changes.removeLast();
    }
    if (proposalId <= READMIT_ID) {
      while (changes.size() > 1 && changes.get(1).index <= baseIndex) {
        changes.removeFirst();
      }
      changes.add(new Change(index, (int) (READMIT_ID - 1 - proposalId)));
    }
    noteLast();
  }

  private void noteLast() {
    lastIndex = changes.getLast().index;
    lastSite = changes.getLast().site;
  }

  /** The site that is suspended once the entries up to this one have been applied. */
  int at(long index) {
    int place = changes.size() - 1;
    while (changes.get(place).index > index) {
      place--;
    }
    return changes.get(place).site;
  }

  /** The site that the whole log leaves suspended, committed or not. */
  int latest() {
    return lastSite;
  }

  /** The log has no Suspend or Readmit after this index. */
  long lastChangeIndex() {
    return lastIndex;
  }

  boolean isSettled(long committedIndex) {
    return lastChangeIndex() <= committedIndex;
  }

  /** The site that counts for nothing: from Suspend being stored until Readmit is committed. */
  int uncounted(long committedIndex) {
    return latest() != NOBODY || isSettled(committedIndex)
        ? latest()
        : changes.get(changes.size() - 2).site;
  }

  /** The site whose report no recovery needs: Suspend is committed, and no Readmit follows. */
  int excused(long committedIndex) {
    return isSettled(committedIndex) ? latest() : NOBODY;
  }
}
