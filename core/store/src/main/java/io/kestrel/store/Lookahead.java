package io.kestrel.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of a batch of keys into the processor's cache. A look-up misses it four times:
 * for the page of its slot, the slot, the page of its row, and the row. Each step has a loop of its
 * own here, since only the misses of a very short loop overlap. Java has no prefetch instruction.
 *
 * <p>No table may change between the first {@link #add} and {@link #fetch}.
 */
public final class Lookahead {
  private static final int CAPACITY = 64;

  private final Memory memory;
  private final KeyIndex[] indexes = new KeyIndex[CAPACITY];
  private final @Nullable Rows[] besides = new Rows[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final int[] lengths = new int[CAPACITY];
  private final int[] rows = new int[CAPACITY];
  private final long[] addresses = new long[CAPACITY];
  private int count;

  // The rows that need no search.
  private final long[] otherAddresses = new long[2 * CAPACITY];
  private final int[] otherLengths = new int[2 * CAPACITY];
  private int otherCount;

  private final long[][] arrays = new long[CAPACITY][];
  private final int[] places = new int[CAPACITY];
  private int arrayCount;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  public Lookahead(Memory memory) {
    this.memory = memory;
  }

  /**
   * Only the first {@code bytes} of the row are fetched, which should be 128 at most. {@code
   * beside} is another table with the same row numbers, whose rows should have 64 at most.
   */
  public void add(KeyIndex index, long key, int bytes, @Nullable Rows beside) {
    if (count == CAPACITY) {
      fetch();
    }
    indexes[count] = index;
    besides[count] = beside;
    lengths[count] = bytes;
    hashes[count++] = KeyIndex.hash(key);
  }

  /** Adds an element of an array on the heap. */
  public void add(long[] array, int place) {
    if (arrayCount == CAPACITY) {
      fetch();
    }
    arrays[arrayCount] = array;
    places[arrayCount++] = place;
  }

  /** Adds a row whose number is known. */
  public void add(Rows table, int row) {
    if (otherCount >= CAPACITY) {
      fetch();
    }
    addOther(table, row);
  }

  /** How many wait for the next {@link #fetch}. */
  public int keys() {
    return count;
  }

  public void fetch() {
    long sum = 0;
    for (int i = 0; i < arrayCount; i++) {
      sum += arrays[i][places[i]];
    }
    for (int i = 0; i < count; i++) {
      addresses[i] = indexes[i].firstAddress(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += memory.getByte(addresses[i]);
    }
    fetched = sum + fetchRows(findRows());
    Arrays.fill(indexes, 0, count, null);
    Arrays.fill(arrays, 0, arrayCount, null);
    count = 0;
    arrayCount = 0;
    otherCount = 0;
  }

  /** Moves the keys that seem to have rows to the front, and returns how many they are. */
  private int findRows() {
    int found = 0;
    for (int i = 0; i < count; i++) {
      int row = indexes[i].likelyRow(hashes[i]);
      if (row >= 0) {
        if (found < i) {
          indexes[found] = indexes[i];
          besides[found] = besides[i];
          lengths[found] = lengths[i];
        }
        rows[found++] = row;
      }
    }
    return found;
  }

  private long fetchRows(int found) {
    for (int i = 0; i < found; i++) {
      Rows table = indexes[i].rows;
      lengths[i] = Math.min(lengths[i], table.rowBytes);
      addresses[i] = table.start(rows[i]);
    }

    for (int i = 0; i < found; i++) {
      Rows table = besides[i];
      if (table != null && rows[i] < table.size()) {
        addOther(table, rows[i]);
      }
    }
    return touch(addresses, lengths, found) + touch(otherAddresses, otherLengths, otherCount);
  }

  private void addOther(Rows table, int row) {
    otherLengths[otherCount] = table.rowBytes;
    otherAddresses[otherCount++] = table.start(row);
  }

  private long touch(long[] starts, int[] bytes, int spans) {
    long sum = 0;
    for (int i = 0; i < spans; i++) {
      long start = starts[i];
      sum +=
          memory.getByte(start)
              + memory.getByte(start + (bytes[i] >> 1))
              + memory.getByte(start + bytes[i] - 1);
    }
    return sum;
  }
}
