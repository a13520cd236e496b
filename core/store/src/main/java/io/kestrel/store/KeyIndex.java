package io.kestrel.store;

import io.kestrel.codec.Invariant;

/**
 * Finds {@link Rows} by the column with which they begin, with linear probing in a table that is at
 * most 3/4 full. A large one is about half full at least, whatever the number of rows.
 *
 * <p>A slot has 4 bytes: the row + 1 in as many low bits as the slot's own number needs, and hash
 * bits above them, so that a probe almost never reads a row in vain. An empty slot is 0.
 *
 * <p>A row whose key has all its bits set is vacant, and has no slot.
 */
public final class KeyIndex {
  private static final int MIN_SLOTS = 16;
  private static final int MAX_SLOTS = 1 << 30;
  private static final int FETCHED_SLOTS = 128;
  private static final int PAGE_SHIFT = 14;
  private static final int PAGE_SLOTS = 1 << PAGE_SHIFT;

  final Rows rows;
  private final long keyMask;
  private final long vacantHash;
  private final Memory memory;
  private long[] pages = {};

  /** The exclusive or of each page's slots. No other site has the same slots to compare with. */
  private int[] parities = {};

  private int slots;

  /** The bits of a slot that hold its row. */
  private int mask;

  private int indexedRows;

  // The last key that was found. A request looks for one several times.
  private long lastKey;
  private int lastRow = -1;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  public KeyIndex(Rows rows, Column key, Memory memory) {
    Invariant.check(
        key.offset() == 0 && key.shift() == 0 && rows.rowBytes >= Long.BYTES,
        "a key comes first, in a whole long");
    keyMask = key.max();
    vacantHash = hash(keyMask);
    this.rows = rows;
    this.memory = memory;
    rows.index = this;
    reserve(0);
  }

  /** The row with this key, or -1. */
  public int find(long key) {
    if (key != lastKey || lastRow < 0) {
      turnTo(key);
    }
    return lastRow;
  }

  /** The launcher keeps the compiler from inlining it, by its name. */
  private void turnTo(long key) {
    int guess = memory.guesses.rowOf(key);
    boolean right = guess >= 0 && guess < indexedRows && (rows.getLong(guess, 0) & keyMask) == key;
    lastRow = right && key != keyMask ? guess : search(key);
    lastKey = key;
  }

  private int search(long key) {
    long hash = hash(key);
    int tag = tag(hash);
    for (int slot = firstSlot(hash); ; slot = next(slot)) {
      int entry = Memory.getInt(this, address(slot));
      if (entry == 0) {
        return -1;
      }
      int row = (entry & mask) - 1;
      if ((entry & ~mask) == tag && keyOf(row) == key) {
        return row;
      }
    }
  }

  /** That of the slot at which the search for a key with this {@link #hash} begins. */
  long firstAddress(long hash) {
    return address(firstSlot(hash));
  }

  /**
   * The row that {@link #find} would nearly always give, and will try first. It reads no row.
   *
   * @param first the {@link #firstAddress} of the key's hash
   */
  int likelyRow(long key, long hash, long first) {
    int tag = tag(hash);
    int entry = Memory.getInt(this, first);
    if ((entry & ~mask) != tag) {
      for (int slot = firstSlot(hash); entry != 0 && (entry & ~mask) != tag; ) {
        slot = next(slot);
        entry = entryAt(slot);
      }
    }
    int row = (entry & mask) - 1;
    memory.guesses.put(key, row);
    return row;
  }

  /** Appends a row for a key that has none, and returns it. */
  public int add(long key) {
    int row = rows.append();
    rows.putLong(row, 0, key & keyMask);
    addLoaded();
    return row;
  }

  /** Gives a vacant row to a key that has none. */
  public void occupy(int row, long key) {
    rows.putLong(row, 0, key & keyMask);
    insert(hash(key & keyMask), row);
  }

  /** Clears a row, which keeps its place. */
  public void vacate(int row) {
    unlink(row);
    rows.clear(row);
    rows.putLong(row, 0, keyMask);
  }

  /** Removes a row. The last one takes its number. */
  public void remove(int row) {
    int last = --indexedRows;
    unlink(row);
    if (row != last) {
      unlink(last);
      insert(hash(keyOf(last)), row);
    }
    rows.replaceByLast(row);
  }

  public boolean isVacant(int row) {
    return keyOf(row) == keyMask;
  }

  /** Clears all of a key's row but the key, if it has one. */
  public void clear(long key) {
    int row = find(key);
    if (row >= 0) {
      rows.clear(row);
      rows.putLong(row, 0, key & keyMask);
    }
  }

  /** Indexes the rows that {@link Rows#load} has added, best while the cache still has them. */
  public void addLoaded() {
    if (!fits(rows.size(), slots)) {
      reserve(rows.size(), 2L * rows.size());
    }
    if (rows.size() - indexedRows >= FETCHED_SLOTS) {
      addInBatches();
    }
    for (; indexedRows < rows.size(); indexedRows++) {
      insert(hash(keyOf(indexedRows)), indexedRows);
    }
  }

  /** Only the misses of a very short loop overlap, so fetching the slots has one of its own. */
  private void addInBatches() {
    long[] hashes = new long[FETCHED_SLOTS];
    long[] addresses = new long[FETCHED_SLOTS];
    while (rows.size() - indexedRows >= FETCHED_SLOTS) {
      for (int i = 0; i < FETCHED_SLOTS; i++) {
        hashes[i] = hash(keyOf(indexedRows + i));
        addresses[i] = firstAddress(hashes[i]);
      }
      int sum = 0;
      for (long address : addresses) {
        sum += Memory.getByte(this, address);
      }
      fetched = sum;
      for (long hash : hashes) {
        insert(hash, indexedRows++);
      }
    }
  }

  /** Begins afresh, with room for this many rows. {@link #addLoaded} must follow. */
  public void reserve(int count) {
    reserve(count, 8L * count / 5);
  }

  /** Small indexes keep to powers of two, since {@link Memory} pools its pages by their size. */
  private void reserve(int count, long slotsIfLarge) {
    Invariant.check(slotsIfLarge <= MAX_SLOTS, "a table's rows fit its index");
    close();
    indexedRows = 0;
    slots = MIN_SLOTS;
    while (!fits(count, slots)) {
      slots *= 2;
    }
    if (slots > PAGE_SLOTS) {
      slots = Math.ceilDiv((int) slotsIfLarge, PAGE_SLOTS) * PAGE_SLOTS;
    }
    mask = -1 >>> Integer.numberOfLeadingZeros(slots - 1);
    pages = new long[Math.ceilDiv(slots, PAGE_SLOTS)];
    parities = new int[pages.length];
    for (int page = 0; page < pages.length; page++) {
      pages[page] = memory.allocate(pageBytes());
      memory.zero(pages[page], pageBytes());
    }
  }

  /** The memory that the index holds, without the rows. */
  public long bytes() {
    return (long) pages.length * pageBytes();
  }

  /** Gives the index's memory back, but not that of the rows. */
  public void close() {
    for (long page : pages) {
      memory.release(page, pageBytes());
    }
    pages = new long[0];
    lastRow = -1;
  }

  int pageCount() {
    return pages.length;
  }

  /** It is 0 if the page holds what was written to it. */
  int damageOf(int page) {
    long parity = 0;
    for (long at = pages[page], end = at + pageBytes(); at < end; at += Long.BYTES) {
      parity ^= Memory.getLong(this, at);
    }
    return Long.hashCode(parity) ^ parities[page];
  }

  private long keyOf(int row) {
    return Memory.getLong(this, rows.start(row)) & keyMask;
  }

  private void insert(long hash, int row) {
    if (hash == vacantHash) {
      return;
    }
    int slot = firstSlot(hash);
    while (Memory.getInt(this, address(slot)) != 0) {
      slot = next(slot);
    }
    change(slot, 0, tag(hash) | row + 1);
  }

  /** Later entries of its run move up, so that no search ends early (Knuth 6.4, Algorithm R). */
  private void unlink(int row) {
    int hole = firstSlot(hash(keyOf(row)));
    while ((entryAt(hole) & mask) != row + 1) {
      Invariant.check(entryAt(hole) != 0, "an index has each of its rows");
      hole = next(hole);
    }
    change(hole, entryAt(hole), 0);
    for (int slot = next(hole); entryAt(slot) != 0; slot = next(slot)) {
      int entry = entryAt(slot);
      int first = firstSlot(hash(keyOf((entry & mask) - 1)));
      if (Math.floorMod(slot - first, slots) >= Math.floorMod(slot - hole, slots)) {
        change(hole, 0, entry);
        change(slot, entry, 0);
        hole = slot;
      }
    }
    lastRow = -1;
  }

  private int entryAt(int slot) {
    return Memory.getInt(this, address(slot));
  }

  private void change(int slot, int from, int to) {
    Memory.putInt(this, address(slot), to);
    parities[slot >>> PAGE_SHIFT] ^= from ^ to;
  }

  private static boolean fits(int count, int slots) {
    return count <= slots / 4 * 3;
  }

  private int firstSlot(long hash) {
    return (int) (Integer.toUnsignedLong((int) hash) * slots >>> 32);
  }

  /** It has no branch, since the rare step round the end would throw compiled code away. */
  private int next(int slot) {
    return (slot + 1) & ((slot + 1 - slots) >> 31);
  }

  private long address(int slot) {
    return pages[slot >>> PAGE_SHIFT] + (long) (slot & PAGE_SLOTS - 1) * Integer.BYTES;
  }

  private int pageBytes() {
    return Math.min(slots, PAGE_SLOTS) * Integer.BYTES;
  }

  private int tag(long hash) {
    return (int) (hash >>> 32) & ~mask;
  }

  /**
   * MurmurHash3's finaliser. It is not the hash that picks partitions, whose top bits are alike.
   */
  static long hash(long key) {
    long z = (key ^ key >>> 33) * 0xff51afd7ed558ccdL;
    z = (z ^ z >>> 33) * 0xc4ceb9fe1a85ec53L;
    return z ^ z >>> 33;
  }
}
