package io.kestrel.store;

import java.util.BitSet;

/**
 * Sums up {@link Rows} as they were at one moment, a page at a time. A page that is about to change
 * is summed out of turn, so nothing is copied. An index whose memory has changed spoils the sum.
 */
public final class Checksum extends View implements AutoCloseable {
  private final Memory memory;
  private final int size;
  private final int pages;
  private final BitSet summed = new BitSet();
  private int nextPage;
  private int nextIndexPage;
  private long sum;

  Checksum(Rows rows, Memory memory, int size, int pages) {
    super(rows);
    this.memory = memory;
    this.size = size;
    this.pages = pages;
  }

  /** Reads at most one page. Returns false once the {@link #value} is complete. */
  public boolean step() {
    nextPage = summed.nextClearBit(nextPage);
    KeyIndex index = rows.index;
    if (nextPage < pages) {
      preserve(nextPage);
    } else if (index != null && nextIndexPage < index.pageCount()) {
      sum += index.damageOf(nextIndexPage++);
    } else {
      return false;
    }
    return true;
  }

  public long value() {
    return sum;
  }

  @Override
  public void close() {
    rows.forget(this);
  }

  @Override
  void preserve(int page) {
    if (page < pages && !summed.get(page)) {
      summed.set(page);
      int crc = memory.crc(rows.pageAddress(page), rows.usedBytes(page, size));
      sum += KeyIndex.hash(page + 1L << Integer.SIZE | Integer.toUnsignedLong(crc));
    }
  }
}
