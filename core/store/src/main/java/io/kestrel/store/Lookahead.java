package io.kestrel.store;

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

  /** A key whose row is wanted. */
  private static final class Key {
    KeyIndex index;
    @Nullable Rows beside;
    long key;
    long hash;
    int bytes;

    Key(KeyIndex index) {
      this.index = index;
    }
  }

  private final Key[] keys = new Key[CAPACITY];
  private final long[] slots = new long[CAPACITY];
  private int count;

  /** The first and the last address of each row: those that are known or named, and two a key. */
  private final long[] spans = new long[2 * 4 * CAPACITY];

  private int spansEnd;

  private final long[][] arrays = new long[CAPACITY][];
  private final int[] places = new int[CAPACITY];
  private int arrayCount;

  /** By the place in {@link #arrays}. Few have one, and their bits say which. */
  private final Rows[] nameds = new Rows[CAPACITY];

  private long namedBits;

  @SuppressWarnings("UnusedVariable") // It keeps the rows' memory alive.
  private final Memory memory;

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
    Key wanted = keys[count];
    if (wanted == null) {
      wanted = new Key(index);
      keys[count] = wanted;
    }
    wanted.index = index;
    wanted.beside = beside;
    wanted.key = key;
    wanted.hash = KeyIndex.hash(key);
    wanted.bytes = bytes;
    slots[count] = index.firstAddress(wanted.hash);
    count++;
  }

  /** Adds an element of an array on the heap. */
  public void add(long[] array, int place) {
    if (arrayCount == CAPACITY) {
      fetch();
    }
    arrays[arrayCount] = array;
    places[arrayCount++] = place;
  }

  /** The same, and the row of this table that the element's low half names, unless that is 0. */
  public void add(long[] array, int place, Rows named) {
    add(array, place);
    nameds[arrayCount - 1] = named;
    namedBits |= 1L << arrayCount - 1;
  }

  /** Adds a row whose number is known. */
  public void add(Rows table, int row) {
    if (spansEnd == 2 * CAPACITY) {
      fetch();
    }
    list(table, row, table.rowBytes);
  }

  /** How many wait for the next {@link #fetch}. */
  public int keys() {
    return count;
  }

  public void fetch() {
    long sum = touchSlots();
    for (int i = 0; i < count; i++) {
      listRowsOf(keys[i], slots[i]);
    }
    for (; namedBits != 0; namedBits &= namedBits - 1) {
      int i = Long.numberOfTrailingZeros(namedBits);
      int row = (int) arrays[i][places[i]];
      if (row != 0) {
        list(nameds[i], row, nameds[i].rowBytes);
      }
    }
    fetched = sum + touchRows();
    count = 0;
    arrayCount = 0;
    spansEnd = 0;
  }

  private void listRowsOf(Key wanted, long slot) {
    Rows rows = wanted.index.rows;
    int row = wanted.index.likelyRow(wanted.key, wanted.hash, slot);
    if (row >= 0) {
      list(rows, row, Math.min(wanted.bytes, rows.rowBytes));
      Rows beside = wanted.beside;
      if (beside != null && row < beside.size()) {
        list(beside, row, beside.rowBytes);
      }
    }
  }

  private void list(Rows table, int row, int bytes) {
    long first = table.start(row);
    int at = spansEnd;
    spans[at] = first;
    spans[at + 1] = first + bytes - 1;
    spansEnd = at + 2;
  }

  private long touchSlots() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += Memory.getByte(this, slots[i]);
    }
    for (int i = 0; i < arrayCount; i++) {
      sum += arrays[i][places[i]];
    }
    return sum;
  }

  private long touchRows() {
    long sum = 0;
    for (int at = 0; at < spansEnd; at += 2) {
      long first = spans[at];
      long last = spans[at + 1];
      sum += Memory.getByte(this, first) + Memory.getByte(this, last);
      sum += Memory.getByte(this, first + last >>> 1);
    }
    return sum;
  }
}
