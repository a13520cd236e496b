package io.kestrel.ownership;

import static io.kestrel.wire.Invariant.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries that are still in memory, in a ring. */
final class EntryLog {
  private static final int MIN_CAPACITY = 64;

  private @Nullable Entry[] ring = new Entry[MIN_CAPACITY];
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;

  /** The index just before the first entry that is kept. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  Position last() {
    return positionAt(lastIndex);
  }

  Position positionAt(long index) {
    return new Position(termAt(index), index);
  }

  long termAt(long index) {
    return index == baseIndex ? baseTerm : get(index).term();
  }

  boolean contains(Position position) {
    return position.index() >= baseIndex
        && position.index() <= lastIndex
        && termAt(position.index()) == position.term();
  }

  Entry get(long index) {
    check(index > baseIndex && index <= lastIndex, "an entry is read only while it is kept");
    return Objects.requireNonNull(ring[slot(index)]);
  }

  /** The entries after one index, up to and including another. */
  List<Entry> between(long afterIndex, long toIndex) {
    List<Entry> entries = new ArrayList<>((int) (toIndex - afterIndex));
    for (long index = afterIndex + 1; index <= toIndex; index++) {
      entries.add(get(index));
    }
    return entries;
  }

  /** Puts an entry at an index, dropping those from there on. */
  void put(long index, Entry entry) {
    check(index > baseIndex && index <= lastIndex + 1, "a log has no gap");
    while (lastIndex >= index) {
      ring[slot(lastIndex--)] = null;
    }
    if (lastIndex - baseIndex == ring.length) {
      resize(2 * ring.length);
    }
    ring[slot(++lastIndex)] = entry;
  }

  void trimTo(long index) {
    while (baseIndex < index) {
      baseTerm = termAt(baseIndex + 1);
      ring[slot(++baseIndex)] = null;
    }
    if (ring.length > MIN_CAPACITY && lastIndex - baseIndex < ring.length / 16) {
      resize(ring.length / 2);
    }
  }

  void reset(Position base) {
    ring = new Entry[MIN_CAPACITY];
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private void resize(int capacity) {
    @Nullable Entry[] resized = new Entry[capacity];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      resized[(int) index & (capacity - 1)] = ring[slot(index)];
    }
    ring = resized;
  }

  private int slot(long index) {
    return (int) index & (ring.length - 1);
  }
}
