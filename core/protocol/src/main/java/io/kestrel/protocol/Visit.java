package io.kestrel.protocol;

/**
 * When a phone asked, on which network and by which radio, packed into a long. No rule reads the
 * time, so its clock may be wrong.
 */
public final class Visit {
  public static final long NONE = 0;

  private static final int RAT_BITS = 11;
  private static final int PLMN_BITS = 21;

  /** That of an AIR, and of any RAT-Type that is higher. */
  public static final int NO_RAT = (1 << RAT_BITS) - 1;

  private Visit() {}

  /** The network is MCC and MNC, as {@link Digits}. */
  public static long of(long wallMillis, long plmn, int ratType) {
    return wallMillis / 1000 << Integer.SIZE
        | plmn << RAT_BITS
        | Math.min(Integer.toUnsignedLong(ratType), NO_RAT);
  }

  /** All that a backup holds of one. */
  public static long inNetwork(long plmn) {
    return of(0, plmn, NO_RAT);
  }

  public static long epochSecond(long visit) {
    return visit >>> Integer.SIZE;
  }

  public static long plmn(long visit) {
    return visit >>> RAT_BITS & (1 << PLMN_BITS) - 1;
  }

  public static int ratType(long visit) {
    return (int) visit & NO_RAT;
  }
}
