package io.kestrel.diameter;

/**
 * Telephony BCD (TS 29.329 6.3.2): the first digit in the low nibble, and F to fill the last. A
 * packed number is its digits behind a leading 1.
 */
public final class Tbcd {
  /** What {@link #read} gives for bytes that are not a number. */
  public static final long INVALID = 0;

  private static final int FILLER = 0xf;

  /** As many as a long can pack, which is more than E.164 allows. */
  private static final int MAX_OCTETS = 9;

  private Tbcd() {}

  public static byte[] encode(String digits) {
    byte[] bytes = new byte[(digits.length() + 1) / 2];
    write(Long.parseLong("1" + digits), digits.length(), bytes, 0);
    return bytes;
  }

  /** The digits, or an empty string if the bytes are not a number. */
  public static String decode(byte[] bytes, int offset, int length) {
    return Long.toString(read(bytes, offset, length)).substring(1);
  }

  /** Writes the {@code count} digits of a packed number. */
  public static void write(long packed, int count, byte[] bytes, int offset) {
    long rest = packed;
    if (count % 2 == 1) {
      bytes[offset + count / 2] = (byte) (FILLER << 4 | rest % 10);
      rest /= 10;
    }
    for (int i = count / 2 - 1; i >= 0; i--, rest /= 100) {
      int pair = (int) (rest % 100);
      bytes[offset + i] = (byte) (pair % 10 << 4 | pair / 10);
    }
  }

  public static long read(byte[] bytes, int offset, int length) {
    if (length == 0 || length > MAX_OCTETS) {
      return INVALID;
    }
    int count = 2 * length - ((bytes[offset + length - 1] >> 4 & 0xf) == FILLER ? 1 : 0);
    long packed = 1;
    for (int i = 0; i < count; i++) {
      int digit = bytes[offset + i / 2] >> 4 * (i & 1) & 0xf;
      if (digit > 9) {
        return INVALID;
      }
      packed = packed * 10 + digit;
    }
    return packed;
  }
}
