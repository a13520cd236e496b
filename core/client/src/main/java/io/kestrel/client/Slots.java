package io.kestrel.client;

import java.util.Arrays;

/**
 * The memory of {@link FlatCalls}. A slot is a few adjacent cells, and its number is that of the
 * first. Slots are given out in the order of their addresses, so calls that start together lie
 * together, and their answers find them on a few pages.
 */
final class Slots {
  static final int CELL_BYTES = 32;

  private static final int LINE_BYTES = 64;
  private static final long ONE_FOR_EACH_LINE = 0x5555555555555555L;
  private static final int PAGE_BITS = 10;
  private static final int PAGE_CELLS = 1 << PAGE_BITS;

  /** The cells of a shelf are the bits of a long, and no slot lies on two. */
  private static final int SHELF_BITS = 6;

  /** Most calls use this much. A page is as much longer, so that any slot can be fetched alike. */
  private static final int USUAL_BYTES = 3 * LINE_BYTES;

  private byte[][] pages = {new byte[PAGE_CELLS * CELL_BYTES + USUAL_BYTES]};

  /** By shelf, the cells that are taken, and those that are the last of a slot. */
  private long[] taken = new long[PAGE_CELLS >> SHELF_BITS];

  private long[] lasts = new long[taken.length];
  private int takenCells;
  private int shelf;

  /** Since the search last went back to the first shelf. */
  private long claims;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private int fetched;

  int claim(int bytes) {
    int cells = Math.ceilDiv(bytes, CELL_BYTES);
    long starts = startsOf(cells);
    if (starts == 0) {
      do {
        turnToNextShelf();
        starts = startsOf(cells);
      } while (starts == 0);
      fetchShelf(starts, cells);
    }
    int first = Long.numberOfTrailingZeros(starts);
    taken[shelf] |= (1L << cells) - 1 << first;
    lasts[shelf] |= 1L << first + cells - 1;
    takenCells += cells;
    claims++;
    return shelf << SHELF_BITS | first;
  }

  void giveBack(int slot) {
    int own = slot >> SHELF_BITS;
    int first = slot & Long.SIZE - 1;
    int cells = Long.numberOfTrailingZeros(lasts[own] >>> first) + 1;
    long others = ~((1L << cells) - 1 << first);
    taken[own] &= others;
    lasts[own] &= others;
    takenCells -= cells;
  }

  /** Above every slot's number. */
  int limit() {
    return pages.length << PAGE_BITS;
  }

  byte[] array(int slot) {
    return pages[slot >> PAGE_BITS];
  }

  static int startOf(int slot) {
    return (slot & PAGE_CELLS - 1) * CELL_BYTES;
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

  /** The cells of this shelf at which so many are free. */
  private long startsOf(int cells) {
    long starts = ~taken[shelf];
    for (int i = 1; i < cells; i++) {
      starts &= starts >>> 1;
    }
    return starts;
  }

  /**
   * The search goes back once half of the cells behind it are free. If those are too scattered to
   * have paid for the way, it goes on.
   */
  private void turnToNextShelf() {
    shelf++;
    if (shelf << SHELF_BITS > 2 * takenCells && claims >= shelf) {
      shelf = 0;
      claims = 0;
    }
    int cell = shelf << SHELF_BITS;
    if (cell == limit()) {
      pages = Arrays.copyOf(pages, 2 * pages.length);
      taken = Arrays.copyOf(taken, 2 * taken.length);
      lasts = Arrays.copyOf(lasts, taken.length);
    }
    if (array(cell) == null) {
      pages[cell >> PAGE_BITS] = new byte[pages[0].length];
    }
  }

  /** Fetches the gaps in which such a slot fits. */
  private void fetchShelf(long starts, int cells) {
    long gaps = starts;
    for (int i = 1; i < cells; i++) {
      gaps |= gaps << 1;
    }
    byte[] page = array(shelf << SHELF_BITS);
    int start = startOf(shelf << SHELF_BITS);
    int sum = 0;
    for (gaps &= ONE_FOR_EACH_LINE; gaps != 0; gaps &= gaps - 1) {
      sum += page[start + Long.numberOfTrailingZeros(gaps) * CELL_BYTES];
    }
    fetched = sum;
  }
}
