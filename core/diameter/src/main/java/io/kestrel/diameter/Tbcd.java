package io.kestrel.diameter;

/**
 * Telephony BCD (TS 29.329 6.3.2): the first digit in the low nibble, and F to fill the last. A
 * packed number is its digits behind a leading 1.
 */
public final class Tbcd {
  /** What {@link #read} gives for bytes that are not a number. */
  public static final long INVALID = 0;

  private static final int FILLER = 0xf;
  private static final long LOW_NIBBLES = 0x0f0f0f0f0f0f0f0fL;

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
    if (count > Decimal.MOST_DIGITS) {
      int rest = count - Decimal.MOST_DIGITS;
      write(packed / (rest == 1 ? 10 : 100), Decimal.MOST_DIGITS, bytes, offset);
      write(packed, rest, bytes, offset + Long.BYTES);
      return;
    }
    long octets = octetsOf(packed, count);
    for (int i = 0; i < (count + 1) / 2; i++) {
      octets = Long.rotateLeft(octets, Byte.SIZE);
      bytes[offset + i] = (byte) octets;
    }
  }

  /** The same for 1 to 16 digits, with the first octet highest and zeros behind the last. */
  public static long octetsOf(long packed, int count) {
    int unusedBits = 4 * (Decimal.MOST_DIGITS - count);
    long nibbles =
        Decimal.nibblesOf(packed) << unusedBits | (long) (count & 1) * FILLER << unusedBits - 4;
    return (nibbles & LOW_NIBBLES) << 4 | nibbles >>> 4 & LOW_NIBBLES;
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
