package io.kestrel.protocol;

/**
 * The features that we could use and an MME's ULR did not announce (TS 29.272 7.3.10), as bits. A
 * registration of an earlier release misses none.
 */
public final class MissingFeatures {
  public static final int NONE = 0;
  public static final int NR_AS_SECONDARY_RAT = 1;
  public static final int UNLICENSED_AS_SECONDARY_RAT = 1 << 1;
  public static final int REMOVAL_OF_MSISDN = 1 << 2;
  public static final int SM_MO_PP = 1 << 3;

  private MissingFeatures() {}
}
