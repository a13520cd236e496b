package io.kestrel.store;

import io.kestrel.codec.Invariant;

/**
 * An unsigned field of {@link Rows} that need not fill whole bytes. It is read within the long that
 * ends with its last byte, so no access passes the end of a row.
 *
 * @param offset of that long
 * @param shift the bits of that long below the field
 */
public record Column(int offset, int shift, int bits) {
  /** A whole long at the start of a row. */
  public static final Column FIRST_LONG = at(0, Long.SIZE);

  public Column {
    Invariant.check(shift + bits <= Long.SIZE && shift >= 0, "a column lies within one long");
  }

  public static Column at(int firstBit, int bits) {
    int offset = Math.max(0, Math.ceilDiv(firstBit + bits, Byte.SIZE) - Long.BYTES);
    return new Column(offset, firstBit - offset * Byte.SIZE, bits);
  }

  /** The column that follows this one. */
  public Column next(int nextBits) {
    return at(endBit(), nextBits);
  }

  /** The bytes of a row up to and including this column. */
  public int end() {
    return Math.ceilDiv(endBit(), Byte.SIZE);
  }

  public long max() {
    return -1L >>> Long.SIZE - bits;
  }

  /** Its value in the long at its offset. */
  public long in(long word) {
    return word >>> shift & max();
  }

  /** That long with as many of the value's low bits as the column has. */
  public long into(long word, long value) {
    long mask = max() << shift;
    return word & ~mask | value << shift & mask;
  }

  private int endBit() {
    return offset * Byte.SIZE + shift + bits;
  }
}
