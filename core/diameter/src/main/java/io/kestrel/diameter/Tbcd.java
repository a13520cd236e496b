package io.kestrel.diameter;

import java.nio.charset.StandardCharsets;

/** Telephony BCD (TS 29.329 6.3.2): the first digit in the low nibble, and F to fill the last. */
public final class Tbcd {
  private Tbcd() {}

  public static byte[] encode(String digits) {
    byte[] bytes = new byte[(digits.length() + 1) / 2];
    for (int i = 0; i < digits.length(); i += 2) {
      int high = i + 1 < digits.length() ? digits.charAt(i + 1) - '0' : 0xf;
      bytes[i / 2] = (byte) (high << 4 | digits.charAt(i) - '0');
    }
    return bytes;
  }

  /** The digits, or an empty string if the bytes are not a number. */
  public static String decode(byte[] bytes, int offset, int length) {
    byte[] digits = new byte[2 * length];
    int count = 0;
    for (int i = 0; i < digits.length; i++) {
      int nibble = bytes[offset + i / 2] >> 4 * (i & 1) & 0xf;
      if (nibble <= 9) {
        digits[count++] = (byte) ('0' + nibble);
      } else if (nibble != 0xf || i != digits.length - 1) {
        return "";
      }
    }
    return new String(digits, 0, count, StandardCharsets.ISO_8859_1);
  }
}
