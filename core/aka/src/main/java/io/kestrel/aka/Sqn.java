package io.kestrel.aka;

/** A 48-bit sequence number is SEQ followed by IND (TS 33.102 Annex C). */
public final class Sqn {
  public static final int IND_BITS = 5;
  public static final int IND_COUNT = 1 << IND_BITS;
  public static final long MAX_SEQ = (1L << 48 - IND_BITS) - 1;

  /** The furthest above its highest SEQ that a SIM accepts. */
  public static final long DELTA = 1L << 28;

  private Sqn() {}

  public static long of(long seq, int ind) {
    if (seq < 0 || seq > MAX_SEQ || ind < 0 || ind >= IND_COUNT) {
      throw new IllegalArgumentException("no SQN has SEQ " + seq + " and IND " + ind);
    }
    return seq << IND_BITS | ind;
  }

  public static long seq(long sqn) {
    return sqn >>> IND_BITS;
  }

  public static int ind(long sqn) {
    return (int) sqn & IND_COUNT - 1;
  }
}
