package io.kestrel.protocol;

/** Which bits of Access-Restriction-Data (TS 29.272 7.3.31) deny which RAT-Types. */
public final class Radios {
  private static final int UTRAN = 1000;
  private static final int GERAN = 1001;
  private static final int EUTRAN = 1004;
  private static final int LAST_OF_EUTRAN = 1034;

  private Radios() {}

  /** Any one of these denies it. */
  public static int restrictionsOf(int ratType) {
    return switch (ratType) {
      case UTRAN -> 1;
      case GERAN -> 1 << 1;
      case 1002 -> 1 << 2; // GAN
      case 1003 -> 1 << 3; // I-HSPA
      case EUTRAN -> 1 << 4 | 1 << 12; // wideband
      case 1005 -> 1 << 6; // NB-IoT
      case 1007 -> 1 << 4 | 1 << 11; // LTE-M
      // The same three by satellite: in low, medium, geostationary or another orbit.
      case 1011, 1012, 1013, 1014 -> 1 << (13 + ratType - 1011);
      case 1021, 1022, 1023, 1024 -> 1 << (17 + ratType - 1021);
      case 1031, 1032, 1033, 1034 -> 1 << (21 + ratType - 1031);
      default -> 0;
    };
  }

  /** Whether they leave no radio that uses an E-UTRAN vector. */
  public static boolean denyEutran(int restrictions) {
    return denyAll(restrictions, EUTRAN, LAST_OF_EUTRAN);
  }

  /** Bit 10 denies NR in the 5G core. */
  public static boolean denyFiveG(int restrictions) {
    return (restrictions & 1 << 10) != 0;
  }

  public static boolean denyUtranAndGeran(int restrictions) {
    return denyAll(restrictions, UTRAN, GERAN);
  }

  private static boolean denyAll(int restrictions, int firstRatType, int lastRatType) {
    for (int ratType = firstRatType; ratType <= lastRatType; ratType++) {
      int bits = restrictionsOf(ratType);
      if (bits != 0 && (bits & restrictions) == 0) {
        return false;
      }
    }
    return true;
  }
}
