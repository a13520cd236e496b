package io.kestrel.store;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of a batch of keys into the processor's cache. A look-up misses it four times:
 * for the page of its slot, the slot, the page of its row, and the row. Addresses are listed first
 * and read in a loop of their own, since only the misses of a very short loop overlap. Java has no
 * prefetch instruction. See journal/flat-misses.md.
 *
 * <p>No table may change between the first {@link #add} and {@link #fetch}.
 */
public final class Lookahead {
  private static final int CAPACITY = 64;
  private static final int LINE_SHIFT = 6;
  private static final int LINES_A_ROW = 3;

  private final Memory memory;
  private final KeyIndex[] indexes = new KeyIndex[CAPACITY];
  private final @Nullable Rows[] besides = new Rows[CAPACITY];
  private final long[] keys = new long[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final int[] lengths = new int[CAPACITY];
  private final long[] slots = new long[CAPACITY];
  private int count;

  /**
   * An address in each line of the rows: of those that are known or named, and two for each key.
   */
  private final long[] lines = new long[4 * CAPACITY * LINES_A_ROW];

  private int lineCount;

  private final long[][] arrays = new long[CAPACITY][];
  private final int[] places = new int[CAPACITY];
  private final @Nullable Rows[] nameds = new Rows[CAPACITY];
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
    keys[count] = key;
    hashes[count++] = KeyIndex.hash(key);
  }

  /** Adds an element of an array on the heap. */
  public void add(long[] array, int place) {
    add(array, place, null);
  }

  /** The same, and the row of this table that the element's low half names, unless that is 0. */
  public void add(long[] array, int place, @Nullable Rows named) {
    if (arrayCount == CAPACITY) {
      fetch();
    }
    nameds[arrayCount] = named;
    arrays[arrayCount] = array;
    places[arrayCount++] = place;
  }

  /** Adds a row whose number is known. */
  public void add(Rows table, int row) {
    if (lineCount > (CAPACITY - 1) * LINES_A_ROW) {
      fetch();
    }
    list(table, row, table.rowBytes);
  }

  /** How many wait for the next {@link #fetch}. */
  public int keys() {
    return count;
  }

  public void fetch() {
    for (int i = 0; i < count; i++) {
      slots[i] = indexes[i].firstAddress(hashes[i]);
    }
    long sum = touch(slots, count);
    for (int i = 0; i < arrayCount; i++) {
      sum += arrays[i][places[i]];
    }
    listRowsOfKeys();
    listNamedRows();
    fetched = sum + touch(lines, lineCount);
    Arrays.fill(indexes, 0, count, null);
    Arrays.fill(arrays, 0, arrayCount, null);
    count = 0;
    arrayCount = 0;
    lineCount = 0;
  }

  private void listRowsOfKeys() {
    for (int i = 0; i < count; i++) {
      KeyIndex index = indexes[i];
      int row = index.likelyRow(keys[i], hashes[i]);
      if (row >= 0) {
        list(index.rows, row, Math.min(lengths[i], index.rows.rowBytes));
        Rows beside = besides[i];
        if (beside != null && row < beside.size()) {
          list(beside, row, beside.rowBytes);
        }
      }
    }
  }

  private void listNamedRows() {
    for (int i = 0; i < arrayCount; i++) {
      Rows table = nameds[i];
      int row = (int) arrays[i][places[i]];
      if (table != null && row != 0) {
        list(table, row, table.rowBytes);
      }
    }
  }

  /** It keeps as many of the three as the bytes have lines. A branch on that would be a guess. */
  private void list(Rows table, int row, int bytes) {
    long first = table.start(row);
    long last = first + bytes - 1;
    int at = lineCount;
    lines[at] = first;
    lines[at + 1] = last;
    lines[at + 2] = first + (bytes >> 1);
    lineCount =
        at + Math.min(LINES_A_ROW, 1 + (int) ((last >> LINE_SHIFT) - (first >> LINE_SHIFT)));
  }

  private long touch(long[] addresses, int end) {
    long sum = 0;
    for (int i = 0; i < end; i++) {
      sum += memory.getByte(addresses[i]);
    }
    return sum;
  }
}
