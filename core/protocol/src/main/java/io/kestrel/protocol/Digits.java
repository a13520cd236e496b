package io.kestrel.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/**
 * An IMSI or E.164 number packed into a long: the digits behind a leading 1, so that leading zeros
 * count.
 */
public final class Digits {
  /** No number. */
  public static final long NONE = 0;

  public static final int MAX_DIGITS = 15;

  /** A packed number fits this many bits. */
  public static final int BITS = 51;

  // These lie between the numbers of 14 digits and those of 15.
  private static final long FIRST_KEY = 200_000_000_000_000L;
  private static final long KEYS = 800_000_000_000_000L;

  private Digits() {}

  /** Packs 1 to 15 digits. Any other text gives {@link #NONE}. */
  public static long pack(CharSequence text) {
    return pack(text, 0, text.length());
  }

  /** The same for a part of the text. */
  public static long pack(CharSequence text, int start, int end) {
    if (end <= start || end - start > MAX_DIGITS) {
      return NONE;
    }
    long packed = 1;
    for (int i = start; i < end; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return NONE;
      }
      packed = packed * 10 + digit;
    }
    return packed;
  }

  /** A key of the number directory for a thing that is no number: no digits pack to it. */
  public static long keyOf(String name) {
    long hash = UUID.nameUUIDFromBytes(name.getBytes(UTF_8)).getLeastSignificantBits();
    return FIRST_KEY + Math.floorMod(hash, KEYS);
  }

  /** Whether it comes from {@link #keyOf}. */
  public static boolean isKey(long value) {
    return value >= FIRST_KEY && value < FIRST_KEY + KEYS;
  }

  /** The digits, or an empty string for {@link #NONE}. */
  public static String unpack(long packed) {
    return Long.toString(packed).substring(1);
  }
}
