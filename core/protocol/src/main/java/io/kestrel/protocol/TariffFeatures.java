package io.kestrel.protocol;

/**
 * The features that an MME must have announced to be sent a part of a tariff (TS 29.272 7.3.10), as
 * bits.
 */
public final class TariffFeatures {
  public static final int NONE = 0;

  /** One for each of bits 1 to 8 of Operator-Determined-Barring, in their order. */
  public static final int BARRING = 0xff;

  /** The two of those that bar a roamer's access points. */
  public static final int BARRING_OF_ROAMERS = 0b11;

  public static final int REGIONAL_SUBSCRIPTION = 1 << 8;
  public static final int DEDICATED_CORE_NETWORKS = 1 << 9;
  public static final int NON_IP_APNS = 1 << 10;

  /** It belongs to no tariff, but is kept with these. */
  public static final int PCSCF_RESTORATION = 1 << 11;

  static final int BITS = 12;
  public static final int ALL = (1 << BITS) - 1;

  private TariffFeatures() {}

  /** From bits 1 to 9 of Feature-List 1, and bits 16, 20 and 21 of Feature-List 2. */
  public static int of(int firstList, int secondList) {
    return firstList >> 1 & (BARRING | REGIONAL_SUBSCRIPTION)
        | secondList >> 11 & (DEDICATED_CORE_NETWORKS | NON_IP_APNS)
        | secondList >> 5 & PCSCF_RESTORATION;
  }
}
