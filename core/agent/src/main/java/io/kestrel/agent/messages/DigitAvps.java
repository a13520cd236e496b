package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;

/**
 * Reads and writes {@link Digits} as text and as TBCD (TS 29.329 6.3.2), with no string in between.
 */
final class DigitAvps {
  private static final int FILLER = 0xf;

  private DigitAvps() {}

  static long text(AvpReader avp) {
    byte[] bytes = avp.array();
    int count = avp.dataLength();
    long packed = 1;
    for (int i = 0; i < count; i++) {
      packed = append(packed, bytes[avp.dataOffset() + i] - '0', avp);
    }
    return checked(packed, count, avp);
  }

  static long tbcd(AvpReader avp) {
    byte[] bytes = avp.array();
    int start = avp.dataOffset();
    int count = 2 * avp.dataLength();
    if (count > 0 && (bytes[start + avp.dataLength() - 1] >> 4 & 0xf) == FILLER) {
      count--;
    }
    long packed = 1;
    for (int i = 0; i < count; i++) {
      packed = append(packed, bytes[start + i / 2] >> 4 * (i & 1) & 0xf, avp);
    }
    return checked(packed, count, avp);
  }

  static MessageWriter putText(MessageWriter out, Avp avp, long digits) {
    int count = width(digits) - 1;
    int start = out.reserveOctets(avp, count);
    putDecimal(out.array(), start, count, digits);
    return out;
  }

  /** A prefix, and then a plain number. */
  static MessageWriter putNumbered(MessageWriter out, Avp avp, byte[] prefix, long number) {
    int count = width(number);
    int start = out.reserveOctets(avp, prefix.length + count);
    System.arraycopy(prefix, 0, out.array(), start, prefix.length);
    putDecimal(out.array(), start + prefix.length, count, number);
    return out;
  }

  static MessageWriter putTbcd(MessageWriter out, Avp avp, long digits) {
    int count = width(digits) - 1;
    int start = out.reserveOctets(avp, (count + 1) / 2);
    byte[] bytes = out.array();
    long rest = digits;
    if (count % 2 == 1) {
      bytes[start + count / 2] = (byte) (FILLER << 4 | rest % 10);
      rest /= 10;
    }
    for (int i = count / 2 - 1; i >= 0; i--, rest /= 100) {
      int pair = (int) (rest % 100);
      bytes[start + i] = (byte) (pair % 10 << 4 | pair / 10);
    }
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

  private static int width(long value) {
    int width = 1;
    for (long bound = 10; bound <= value; bound *= 10) {
      width++;
    }
    return width;
  }
}
