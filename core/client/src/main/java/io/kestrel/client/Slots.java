package io.kestrel.client;

import java.util.Arrays;

/**
 * The memory of {@link FlatCalls}. A slot is a few adjacent cache lines, and its number is that of
 * the first. Slots are given out in the order of their addresses, so calls that start together lie
 * together, and their answers find them on a few pages.
 */
final class Slots {
  static final int LINE_BYTES = 64;

  private static final int PAGE_BITS = 9;
  private static final int PAGE_LINES = 1 << PAGE_BITS;

  /** The lines of a shelf are the bits of a long, and no slot lies on two. */
  private static final int SHELF_BITS = 6;

  /** Most calls use this much. A page is as much longer, so that any slot can be fetched alike. */
  private static final int USUAL_BYTES = 3 * LINE_BYTES;

  private byte[][] pages = {new byte[PAGE_LINES * LINE_BYTES + USUAL_BYTES]};

  /** By shelf, the lines that are taken, and those that are the last of a slot. */
  private long[] taken = new long[PAGE_LINES >> SHELF_BITS];

  private long[] lasts = new long[taken.length];
  private int takenLines;
  private int shelf;

  /** Since the search last went back to the first shelf. */
  private long claims;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  int claim(int bytes) {
    int lines = Math.ceilDiv(bytes, LINE_BYTES);
    long starts = startsOf(lines);
    while (starts == 0) {
      turnToNextShelf();
      starts = startsOf(lines);
    }
    int first = Long.numberOfTrailingZeros(starts);
    taken[shelf] |= (1L << lines) - 1 << first;
    lasts[shelf] |= 1L << first + lines - 1;
    takenLines += lines;
    claims++;
    return shelf << SHELF_BITS | first;
  }

  void giveBack(int slot) {
    int own = slot >> SHELF_BITS;
    int first = slot & Long.SIZE - 1;
    int lines = Long.numberOfTrailingZeros(lasts[own] >>> first) + 1;
    long others = ~((1L << lines) - 1 << first);
    taken[own] &= others;
    lasts[own] &= others;
    takenLines -= lines;
  }

  /** Above every slot's number. */
  int limit() {
    return pages.length << PAGE_BITS;
  }

  byte[] array(int slot) {
    return pages[slot >> PAGE_BITS];
  }

  static int startOf(int slot) {
    return (slot & PAGE_LINES - 1) * LINE_BYTES;
  }

  /** The misses of this short loop overlap. */
  void fetch(int[] slots, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      byte[] page = array(slots[i]);
      int at = startOf(slots[i]);
      sum +=
          page[at] + page[at + LINE_BYTES] + page[at + 2 * LINE_BYTES] + page[at + USUAL_BYTES - 1];
    }
    fetched = sum;
  }

  /** The lines of this shelf at which so many are free. */
  private long startsOf(int lines) {
    long starts = ~taken[shelf];
    for (int i = 1; i < lines; i++) {
      starts &= starts >>> 1;
    }
    return starts;
  }

  /**
   * The search goes back once half of the lines behind it are free. If those are too scattered to
   * have paid for the way, it goes on.
   */
  private void turnToNextShelf() {
    shelf++;
    if (shelf << SHELF_BITS > 2 * takenLines && claims >= shelf) {
      shelf = 0;
      claims = 0;
    }
    int line = shelf << SHELF_BITS;
    if (line == limit()) {
      pages = Arrays.copyOf(pages, 2 * pages.length);
      taken = Arrays.copyOf(taken, 2 * taken.length);
      lasts = Arrays.copyOf(lasts, taken.length);
    }
    if (array(line) == null) {
      pages[line >> PAGE_BITS] = new byte[pages[0].length];
    }
    byte[] page = array(line);
    int sum = 0;
    for (long free = ~taken[shelf]; free != 0; free &= free - 1) {
      sum += page[startOf(line + Long.numberOfTrailingZeros(free))];
    }
    fetched = sum;
  }
}
