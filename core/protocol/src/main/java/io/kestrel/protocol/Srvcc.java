package io.kestrel.protocol;

/** Whether a phone can hand a call over to 2G or 3G (TS 29.272 7.3.130). */
public enum Srvcc {
  // The order is part of the formats.
  UNKNOWN,
  UNSUPPORTED,
  SUPPORTED;

  private static final Srvcc[] ALL = values();

  /** A device's digits end below this bit. */
  private static final int SHIFT = 60;

  /** Both in the one word that a ULR and a row have for them. Only level 9 knows such a word. */
  public long withDevice(long device) {
    return (long) ordinal() << SHIFT | device;
  }

  public static Srvcc in(long word) {
    return numbered(word >>> SHIFT);
  }

  public static long deviceIn(long word) {
    return word & ((1L << SHIFT) - 1);
  }

  static Srvcc numbered(long ordinal) {
    return ordinal > 0 && ordinal < ALL.length ? ALL[(int) ordinal] : UNKNOWN;
  }
}
