package io.kestrel.check;

import io.kestrel.codec.BigEndian;

/** Writes a number into a prepared message, as ten decimal digits in ASCII. */
public final class Digits {
  public static final int COUNT = 10;

  private Digits() {}

  /** The number is unsigned. */
  public static void put(byte[] bytes, int at, int number) {
    long unsigned = Integer.toUnsignedLong(number);
    int top = (int) (unsigned / 100_000_000);
    int rest = (int) (unsigned - top * 100_000_000L);
    bytes[at] = (byte) ('0' + top / 10);
    bytes[at + 1] = (byte) ('0' + top % 10);
    // Each step divides all the lanes of one word at once: by 10,000, by 100, and by 10.
    long fours = (long) (rest / 10_000) << 32 | rest % 10_000;
    long hundreds = fours * 10_486 >>> 20 & 0x7f_0000_007fL;
    long twos = hundreds << 16 | fours - 100 * hundreds;
    long tens = twos * 103 >>> 10 & 0xf_000f_000f_000fL;
    BigEndian.putLong(bytes, at + 2, tens << 8 | twos - 10 * tens | 0x3030_3030_3030_3030L);
  }
}
