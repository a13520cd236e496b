package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Tbcd;
import io.kestrel.protocol.Digits;
import java.nio.charset.StandardCharsets;
import java.util.stream.LongStream;

/**
 * Reads and writes {@link Digits} as text and as TBCD (TS 29.329 6.3.2), with no string in between.
 */
public final class DigitAvps {

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(19).toArray();

  private DigitAvps() {}

  public static long text(AvpReader avp) {
    byte[] bytes = avp.array();
    int start = avp.dataOffset();
    int count = avp.dataLength();
    long packed = 1;
    for (int i = 0; i < count; i++) {
      packed = append(packed, bytes[start + i] - '0', avp);
    }
    return checked(packed, count, avp);
  }

  public static long tbcd(AvpReader avp) {
    long packed = Tbcd.read(avp.array(), avp.dataOffset(), avp.dataLength());
    return checked(packed, packed < 10 ? 0 : width(packed) - 1, avp);
  }

  /** As {@link #numberOrNone}, but it throws if the AVP is no number. */
  public static long number(AvpReader avp) {
    long packed = numberOrNone(avp);
    if (packed == Digits.NONE) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    return packed;
  }

  /**
   * A number in TBCD, or in ASCII as some peers write it. Up to seven ASCII digits are valid TBCD
   * too. They are read so, and thus go back to their peer as the same octets.
   */
  public static long numberOrNone(AvpReader avp) {
    byte[] bytes = avp.array();
    int start = avp.dataOffset();
    int length = avp.dataLength();
    long packed = Tbcd.read(bytes, start, length);
    if (packed >= 10 && width(packed) - 1 <= Digits.MAX_DIGITS) {
      return packed;
    }
    String text = new String(bytes, start, length, StandardCharsets.ISO_8859_1);
    return Digits.pack(text, text.startsWith("+") ? 1 : 0, length);
  }

  public static MessageWriter putText(MessageWriter out, Avp avp, long digits) {
    int count = width(digits) - 1;
    int start = out.reserveOctets(avp, count);
    putDecimal(out.array(), start, count, digits);
    return out;
  }

  /** A prefix, and then a plain number. */
  public static MessageWriter putNumbered(MessageWriter out, Avp avp, byte[] prefix, long number) {
    int count = width(number);
    int start = out.reserveOctets(avp, prefix.length + count);
    System.arraycopy(prefix, 0, out.array(), start, prefix.length);
    putDecimal(out.array(), start + prefix.length, count, number);
    return out;
  }

  public static MessageWriter putTbcd(MessageWriter out, Avp avp, long digits) {
    int count = width(digits) - 1;
    int start = out.reserveOctets(avp, (count + 1) / 2);
    Tbcd.write(digits, count, out.array(), start);
    return out;
  }

  private static long append(long packed, int digit, AvpReader avp) {
    if (digit < 0 || digit > 9) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    return packed * 10 + digit;
  }

  private static long checked(long packed, int count, AvpReader avp) {
    if (count == 0 || count > Digits.MAX_DIGITS) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    return packed;
  }

  private static void putDecimal(byte[] bytes, int start, int count, long value) {
    long rest = value;
    for (int i = count - 1; i >= 0; i--, rest /= 10) {
      bytes[start + i] = (byte) ('0' + rest % 10);
    }
  }

  /** The decimal digits of a number that is not negative. 1233 / 4096 is the logarithm of 2. */
  private static int width(long value) {
    int least = (Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233 >> 12;
    return Math.max(1, value < POWERS_OF_TEN[least] ? least : least + 1);
  }
}
