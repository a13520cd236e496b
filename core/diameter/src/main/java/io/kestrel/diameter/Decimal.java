package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import io.kestrel.codec.LittleEndian;
import java.util.stream.LongStream;

/** Decimal digits as text, eight at a time. */
public final class Decimal {
  /** What {@link #read} gives for other bytes. */
  public static final long INVALID = 0;

  static final int MOST_DIGITS = 2 * Long.BYTES;
  private static final long ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGITS = 100_000_000;
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private Decimal() {}

  /** The first 1 to 16 digits of an AVP's data, behind a leading 1. */
  public static long read(AvpReader avp, int count) {
    return read(avp.array(), avp.dataOffset(), avp.dataLength(), count);
  }

  static long read(byte[] bytes, int data, int dataBytes, int count) {
    if (count < 1 || count > MOST_DIGITS || count > dataBytes) {
      return INVALID;
    }
    int end = data + count;
    if (count <= Long.BYTES) {
      long all = digitsBefore(bytes, end, count);
      return aboveNine(all) != 0 ? INVALID : POWERS_OF_TEN[count] + valueOf(all);
    }
    long low = LittleEndian.getLong(bytes, end - Long.BYTES) ^ ZEROS;
    long high = digitsBefore(bytes, end - Long.BYTES, count - Long.BYTES);
    return (aboveNine(low) | aboveNine(high)) != 0
        ? INVALID
        : POWERS_OF_TEN[count] + valueOf(high) * EIGHT_DIGITS + valueOf(low);
  }

  /** Writes the last 1 to 16 digits of a number that is not negative. */
  public static void write(long value, int count, byte[] bytes, int start) {
    long low = digitsOf(value % EIGHT_DIGITS) | ZEROS;
    if (count < Long.BYTES) {
      for (int i = count - 1; i >= 0; i--, low >>>= Byte.SIZE) {
        bytes[start + i] = (byte) low;
      }
    } else {
      long high = digitsOf(value / EIGHT_DIGITS % EIGHT_DIGITS) | ZEROS;
      BigEndian.putLong(bytes, start, high << Byte.SIZE * (MOST_DIGITS - count));
      BigEndian.putLong(bytes, start + count - Long.BYTES, low);
    }
  }

  /** The digits of a number that is not negative. 1233 / 4096 is the logarithm of 2. */
  public static int width(long value) {
    int least = (Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233 >> 12;
    return Math.max(1, value < POWERS_OF_TEN[least] ? least : least + 1);
  }

  /** The last 16 digits of a number that is not negative, in four bits each. */
  static long nibblesOf(long value) {
    return gather(digitsOf(value / EIGHT_DIGITS % EIGHT_DIGITS)) << Integer.SIZE
        | gather(digitsOf(value % EIGHT_DIGITS));
  }

  private static long gather(long digits) {
    long pairs = (digits | digits >>> 4) & 0x00ff00ff00ff00ffL;
    long fours = (pairs | pairs >>> 8) & 0x0000ffff0000ffffL;
    return (fours | fours >>> 16) & 0xffffffffL;
  }

  /** The first is in the lowest byte. The word may reach into the AVP's header, which is masked. */
  private static long digitsBefore(byte[] bytes, int end, int count) {
    return (LittleEndian.getLong(bytes, end - Long.BYTES) ^ ZEROS) & -1L << -Byte.SIZE * count;
  }

  private static long aboveNine(long digits) {
    return (digits + 0x7676767676767676L | digits) & 0x8080808080808080L;
  }

  /** Each product adds a multiple of every part to its neighbour. */
  private static long valueOf(long digits) {
    long pairs = digits * (10 << 8 | 1) >>> 8 & 0x00ff00ff00ff00ffL;
    long fours = pairs * (100 << 16 | 1) >>> 16 & 0x0000ffff0000ffffL;
    return fours * (10_000L << 32 | 1) >>> 32;
  }

  /** The first is in the highest byte. Each product divides all parts, by 100 and then by 10. */
  private static long digitsOf(long value) {
    long fours = value / 10_000 << 32 | value % 10_000;
    long hundreds = fours * 10_486 >>> 20 & 0x0000007f0000007fL;
    long pairs = hundreds << 16 | fours - 100 * hundreds;
    long tens = pairs * 103 >>> 10 & 0x000f000f000f000fL;
    return tens << 8 | pairs - 10 * tens;
  }
}
