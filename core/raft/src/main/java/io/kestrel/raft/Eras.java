package io.kestrel.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * Where a log went on without hearing from a site that may have had more. The terms then jump, so
 * that none is used twice, and an era is the terms between two jumps. A log remembers where its
 * eras ended after it has dropped the entries. See journal/trusted-disks.md.
 */
final class Eras {
  /** More terms than an absent site can have gone through unseen. */
  static final long JUMP = 1 << 20;

  private static final int MOST_KEPT = 64;

  /** The last entry of each era that a later one follows. */
  private final List<Position> ends = new ArrayList<>();

  static boolean isOfALaterEra(long term, long other) {
    return other != 0 && term - other > JUMP / 2;
  }

  void reset(List<Position> known) {
    ends.clear();
    ends.addAll(known);
  }

  /** An entry of this term has replaced all those after the previous one. */
  void onPut(Position previous, long term) {
    ends.removeIf(end -> end.index() >= previous.index());
    if (isOfALaterEra(term, previous.term())) {
      if (ends.size() == MOST_KEPT) {
        ends.removeFirst();
      }
      ends.add(previous);
    }
  }

  /** Those that a log up to this entry has. */
  List<Position> endsBefore(long index) {
    return ends.stream().filter(end -> end.index() < index).toList();
  }

  /** Whether the era of this entry is known to have ended without it. */
  boolean endedBefore(Position entry) {
    return ends.stream()
        .anyMatch(end ->
            Math.abs(end.term() - entry.term()) <= JUMP / 2
                && (entry.index() > end.index() || entry.term() > end.term()));
  }
}
