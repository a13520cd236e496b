package io.kestrel.agent.messages;

import io.kestrel.codec.BigEndian;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Decimal;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Tbcd;
import io.kestrel.protocol.Digits;
import java.nio.charset.StandardCharsets;

/**
 * Reads and writes {@link Digits} as text and as TBCD (TS 29.329 6.3.2), with no string in between.
 */
public final class DigitAvps {

  private static final long TOO_LONG = Math.powExact(10L, Digits.MAX_DIGITS + 1);

  private DigitAvps() {}

  public static long text(AvpReader avp) {
    long packed = Decimal.read(avp, avp.dataLength());
    return checked(packed, packed == Decimal.INVALID ? 0 : avp.dataLength(), avp);
  }

  /** The same for a part of a gist. */
  public static long text(Gist gist, Gist.Part part, Message request) {
    long packed = gist.digits(part, request, 0);
    return packed != Decimal.INVALID && packed < TOO_LONG ? packed : text(gist.at(part, request));
  }

  public static long tbcd(AvpReader avp) {
    long packed = Tbcd.read(avp.array(), avp.dataOffset(), avp.dataLength());
    return checked(packed, packed < 10 ? 0 : Decimal.width(packed) - 1, avp);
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
    if (packed >= 10 && Decimal.width(packed) - 1 <= Digits.MAX_DIGITS) {
      return packed;
    }
    String text = new String(bytes, start, length, StandardCharsets.ISO_8859_1);
    return Digits.pack(text, text.startsWith("+") ? 1 : 0, length);
  }

  public static MessageWriter putText(MessageWriter out, Avp avp, long digits) {
    int count = Decimal.width(digits) - 1;
    int start = out.reserveOctets(avp, count);
    Decimal.write(digits, count, out.array(), start);
    return out;
  }

  /** A prefix, and then a plain number. */
  public static MessageWriter putNumbered(MessageWriter out, Avp avp, byte[] prefix, long number) {
    int count = Decimal.width(number);
    int start = out.reserveOctets(avp, prefix.length + count);
    System.arraycopy(prefix, 0, out.array(), start, prefix.length);
    Decimal.write(number, count, out.array(), start + prefix.length);
    return out;
  }

  public static MessageWriter putTbcd(MessageWriter out, Avp avp, long digits) {
    int count = Decimal.width(digits) - 1;
    int start = out.reserveOctets(avp, (count + 1) / 2);
    Tbcd.write(digits, count, out.array(), start);
    return out;
  }

  /** Writes over a vendor's AVP. Both numbers have 9 to 16 digits, and so take the same room. */
  public static void replaceTbcd(byte[] message, int avp, long digits) {
    int count = Decimal.width(digits) - 1;
    message[avp + 7] = (byte) (12 + (count + 1) / 2);
    BigEndian.putLong(message, avp + 12, Tbcd.octetsOf(digits, count));
  }

  private static long checked(long packed, int count, AvpReader avp) {
    if (count == 0 || count > Digits.MAX_DIGITS) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    return packed;
  }
}
