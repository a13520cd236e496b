package io.kestrel.protocol;

/** A card's number (E.118) packed into a long: a 1 in place of the 89 with which all begin. */
public final class Iccid {
  public static final long NONE = 0;

  private Iccid() {}

  /** For a value of {@link Attribute#ICCID}, which may be empty. */
  public static long pack(String digits) {
    return digits.isEmpty() ? NONE : Long.parseLong("1" + digits.substring(2));
  }

  public static String unpack(long packed) {
    return packed == NONE ? "" : "89" + Long.toString(packed).substring(1);
  }
}
