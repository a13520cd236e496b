package io.kestrel.store;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.store.Witness.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a folder, replays what is valid, and judges it by the witness. It changes nothing. */
final class Scan {
  private static final String FOUND_EARLIER = "the last start found damage";

  private final Folder folder;
  private final Keyring keys;
  private final List<String> names;
  private final List<String> damage = new ArrayList<>();
  private final long identity;
  private final List<StoredFile> segments;
  private final List<StoredFile> snapshots;
  private int version = Level.OLDEST.number();
  private long lastValid;
  private long lastSynced;
  private Tail tail = Tail.END;

  /** Reads every header, so that a wrong key or version is found before anything is replayed. */
  Scan(Folder folder, Keyring keys) throws IOException {
    this.folder = folder;
    this.keys = keys;
    names = folder.list();
    identity = Identity.read(folder);
    segments = find(Kind.SEGMENT);
    snapshots = find(Kind.SNAPSHOT);
    readReceipt();
    for (int i = 1; i < segments.size(); i++) {
      if (header(i).previousId() != header(i - 1).id()) {
        cutAfter(i - 1);
      }
    }
  }

  void replay(Replay replay) throws IOException {
    for (StoredFile snapshot : List.copyOf(snapshots)) {
      try {
        replaySnapshot(snapshot, replay);
      } catch (DamagedException e) {
        damage.add(e.getMessage());
        snapshots.remove(snapshot);
      }
    }
    for (int i = 0; i < segments.size(); i++) {
      long last = i + 1 < segments.size() ? header(i + 1).previousLast() : Long.MAX_VALUE;
      replaySegment(segments.get(i), last, replay);
      if (i + 1 < segments.size() && lastValid != last) {
        cutAfter(i);
      }
    }
    if (lastSynced == Receipt.DAMAGED) {
      damage.add(FOUND_EARLIER);
    } else if (lastValid < lastSynced) {
      damage.add("the log is damaged: it ends at batch " + lastValid + " of " + lastSynced);
    }
  }

  /** Also notes as damage whatever the witness knows to be missing. */
  boolean isVouchedBy(Witness witness) {
    long id = witness.get(Slot.ID);
    if (id == 0) {
      if (tail == Tail.DAMAGED) {
        damage.add("the log is damaged after batch " + lastValid);
      }
      return false;
    }
    if (id == Witness.DAMAGED) {
      if (damage.isEmpty()) {
        damage.add(FOUND_EARLIER);
      }
      return false;
    }
    if (identity != id) {
      damage.add("this is not the disk that was last used here");
      return false;
    }
    if (lastValid < witness.get(Slot.LAST_BATCH)) {
      damage.add("the log ends at batch " + lastValid + ", not " + witness.get(Slot.LAST_BATCH));
    }
    if (segments.stream().noneMatch(file -> file.header().id() == witness.get(Slot.SEGMENT))) {
      damage.add("the segment that was last written is missing");
    }
    if (truncated() > witness.get(Slot.TRUNCATED)) {
      damage.add("the start of the log is missing");
    }
    long digest = Snapshots.digest(snapshots);
    if (digest != witness.get(Slot.SNAPSHOTS) && digest != witness.get(Slot.NEXT_SNAPSHOTS)) {
      damage.add("a snapshot is missing or is not the one that was last written");
    }
    return damage.isEmpty();
  }

  /** The highest that any file was begun at. */
  Level level() {
    return Level.of(version);
  }

  List<String> damage() {
    return List.copyOf(damage);
  }

  /**
   * Whether the last segment goes on behind a bad frame. Only a witness can tell if that counted.
   */
  boolean isTailCut() {
    return tail != Tail.END;
  }

  List<StoredFile> segments() {
    return segments;
  }

  List<StoredFile> snapshots() {
    return snapshots;
  }

  /** The end of the log's valid prefix. */
  long lastValid() {
    return lastValid;
  }

  /** The store's files that are unfinished, damaged or cut off. Strangers' files are left alone. */
  List<String> rejected() {
    Set<String> kept =
        Stream.of(segments, snapshots)
            .flatMap(List::stream)
            .map(StoredFile::name)
            .collect(Collectors.toSet());
    return names.stream().filter(name -> isOurs(name) && !kept.contains(name)).toList();
  }

  private static boolean isOurs(String name) {
    return Kind.isEncrypted(name.replace(RecordWriter.TEMPORARY, ""));
  }

  private void readReceipt() throws IOException {
    if (names.contains(Receipt.NAME)) {
      try {
        Header receipt = Header.read(folder, Receipt.NAME);
        lastSynced = receipt.position();
        version = Math.max(version, receipt.version());
        if (receipt.id() != 0) {
          damage.add("the node's spool is missing or damaged, and may have had the end of the log");
        }
      } catch (DamagedException e) {
        damage.add(e.getMessage());
      }
    } else if (level().atLeast(Receipt.SINCE)) {
      damage.add(Receipt.NAME + " is missing");
    }
  }

  private List<StoredFile> find(Kind kind) throws IOException {
    List<StoredFile> found = new ArrayList<>();
    for (String name : names) {
      try {
        if (kind.names(name)) {
          found.add(StoredFile.find(folder, name, keys));
          version = Math.max(version, found.getLast().header().version());
        }
      } catch (DamagedException e) {
        damage.add(e.getMessage());
      }
    }
    return found;
  }

  /** The last batch before the start of the log. */
  private long truncated() {
    return segments.isEmpty() ? 0 : header(0).previousLast();
  }

  private Header header(int segment) {
    return segments.get(segment).header();
  }

  private void cutAfter(int segment) {
    damage.add("the log is broken in or after " + segments.get(segment).name());
    segments.subList(segment + 1, segments.size()).clear();
  }

  /**
   * Whether the batches after a snapshot are those that were written on top of it. A disk that was
   * emptied or put back in time has used the same numbers for other batches.
   */
  private boolean fitsLog(Header snapshot) {
    long position = snapshot.position();
    for (int i = 0; i < segments.size(); i++) {
      boolean anchored =
          header(i).id() == snapshot.previousId()
              && (i + 1 == segments.size() || header(i + 1).previousLast() >= position);
      boolean inGap = header(i).previousLast() < position && position <= header(i).position();
      if (anchored || inGap) {
        return true;
      }
    }
    return false;
  }

  private void replaySnapshot(StoredFile snapshot, Replay replay) throws IOException {
    Header header = snapshot.header();
    if (!fitsLog(header)) {
      throw new DamagedException(snapshot.name() + " does not belong to this log");
    }
    try (RecordReader reader = new RecordReader(folder, snapshot)) {
      replay.snapshot(
          (int) header.subject(), header.position(), new SnapshotChunks(snapshot.name(), reader));
    }
  }

  private void replaySegment(StoredFile segment, long last, Replay replay) throws IOException {
    lastValid = segment.header().position();
    try (RecordReader reader = new RecordReader(folder, segment)) {
      Decoder records;
      while (lastValid < last && (records = reader.next()) != null) {
        replay.batch(++lastValid, records);
      }
      tail = last == Long.MAX_VALUE ? reader.tail() : Tail.END;
    }
  }
}
