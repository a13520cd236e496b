package io.kestrel.check;

import io.kestrel.aka.Sqn;
import java.util.ArrayList;
import java.util.List;

/**
 * A few words for each subscriber and IND. Most subscribers use few of their 32 slots, so only the
 * used ones take room, and there is no object per subscriber for the collector to trace.
 */
final class SlotTable {
  private static final int PAGE_BITS = 14;
  private static final int PAGE_WORDS = 1 << PAGE_BITS;

  private final Range subscribers;
  private final int words;

  /** The address of a block in the high half; in the low half, a bit for each IND in that block. */
  private final long[] headers;

  private final List<long[]> pages = new ArrayList<>();

  /** The first free block of each power-of-two capacity, or 0. Its first word links to the next. */
  private final int[] free = new int[Sqn.IND_BITS + 1];

  private int top = 1;

  SlotTable(Range subscribers, int words) {
    this.subscribers = subscribers;
    this.words = words;
    headers = new long[subscribers.count()];
    pages.add(new long[PAGE_WORDS]);
  }

  /** A bit for each IND that was ever put. */
  int used(int subscriber) {
    return (int) headers[subscriber - subscribers.first()];
  }

  /** The word, or 0 if its slot was never put. */
  long get(int subscriber, int ind, int word) {
    long header = headers[subscriber - subscribers.first()];
    return ((int) header >>> ind & 1) == 0 ? 0 : read(address(header, ind) + word);
  }

  void put(int subscriber, int ind, int word, long value) {
    int index = subscriber - subscribers.first();
    if (((int) headers[index] >>> ind & 1) == 0) {
      headers[index] = insert(headers[index], ind);
    }
    write(address(headers[index], ind) + word, value);
  }

  private long insert(long header, int ind) {
    int count = Integer.bitCount((int) header);
    int from = (int) (header >>> 32);
    boolean full = Integer.bitCount(count) <= 1;
    int to = full ? allocate(32 - Integer.numberOfLeadingZeros(count)) : from;
    int gap = address(header, ind) - from;
    for (int i = count * words - 1; i >= 0; i--) {
      write(to + (i < gap ? i : i + words), read(from + i));
    }
    for (int i = 0; i < words; i++) {
      write(to + gap + i, 0);
    }
    if (full && count > 0) {
      int sizeClass = Integer.numberOfTrailingZeros(count);
      write(from, free[sizeClass]);
      free[sizeClass] = from;
    }
    return (long) to << 32 | Integer.toUnsignedLong((int) header | 1 << ind);
  }

  private int allocate(int sizeClass) {
    int block = free[sizeClass];
    if (block != 0) {
      free[sizeClass] = (int) read(block);
      return block;
    }
    block = top;
    top = Math.addExact(top, words << sizeClass);
    if (top >>> PAGE_BITS == pages.size()) {
      pages.add(new long[PAGE_WORDS]);
    }
    return block;
  }

  private int address(long header, int ind) {
    return (int) (header >>> 32) + words * Integer.bitCount((int) header & (1 << ind) - 1);
  }

  private long read(int address) {
    return pages.get(address >>> PAGE_BITS)[address & PAGE_WORDS - 1];
  }

  private void write(int address, long value) {
    pages.get(address >>> PAGE_BITS)[address & PAGE_WORDS - 1] = value;
  }
}
