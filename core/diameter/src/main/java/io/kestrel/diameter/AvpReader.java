package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the AVPs of a message or group (RFC 6733 4.1). Bad input throws {@link
 * DiameterException}.
 *
 * <pre>
 *  0  code
 *  4  V M | length (3), without the padding
 *  8  vendor id, only if V
 *     data, then zeros up to a multiple of 4
 * </pre>
 */
public final class AvpReader {
  /** Groups may be opened this far down. */
  public static final int MAX_DEPTH = 8;

  private static final int MAX_IDENTITY_BYTES = 255;

  private final int depth;
  private @Nullable AvpReader members;
  private byte[] bytes = new byte[0];
  private int limit;
  private int start;
  private int data;
  private int end;
  private int following;
  private Avp avp = Avp.UNKNOWN;

  AvpReader(int depth) {
    this.depth = depth;
  }

  AvpReader over(byte[] bytes, int offset, int limit) {
    this.bytes = bytes;
    this.following = offset;
    this.limit = limit;
    return this;
  }

  /** Moves to the next AVP, if there is one. */
  public boolean next() {
    if (following >= limit) {
      return false;
    }
    start = following;
    if (limit - start < 8) {
      throw badLength();
    }
    data = start + ((bytes[start + 4] & Avp.VENDOR_FLAG) == 0 ? 8 : 12);
    end = start + (BigEndian.getInt(bytes, start + 4) & 0xffffff);
    if (end < data || end > limit) {
      throw badLength();
    }
    int vendor = data == start + 8 ? Vendor.IETF : BigEndian.getInt(bytes, start + 8);
    avp = Avp.find(BigEndian.getInt(bytes, start), vendor);
    following = end + (start - end & 3);
    return true;
  }

  /** Moves on to the next AVP of a kind, if there is one. */
  public boolean find(Avp wanted) {
    return findEither(wanted, wanted);
  }

  /** The same for two kinds. */
  boolean findEither(Avp one, Avp other) {
    do {
      if (one != Avp.UNKNOWN && other != Avp.UNKNOWN) {
        skipAllBut(one.code, other.code);
      }
      if (!next()) {
        return false;
      }
    } while (avp != one && avp != other);
    return true;
  }

  /** It leaves an AVP that may be malformed to {@link #next}. */
  private void skipAllBut(int code, int otherCode) {
    int at = following;
    while (limit - at >= Long.BYTES) {
      long head = BigEndian.getLong(bytes, at);
      int found = (int) (head >>> Integer.SIZE);
      int length = (int) head & 0xffffff;
      if (found == code || found == otherCode || length < 12 || length > limit - at) {
        break;
      }
      at += length + 3 & ~3;
    }
    following = at;
  }

  /** Moves on to the next AVP of a kind, which must be there. */
  public AvpReader require(Avp wanted) {
    if (!find(wanted)) {
      throw DiameterException.missing(wanted);
    }
    return this;
  }

  public Avp avp() {
    return avp;
  }

  public boolean hasMandatoryFlag() {
    return (bytes[start + 4] & Avp.MANDATORY_FLAG) != 0;
  }

  /** Passes over an AVP of no interest, unless it is unknown and has the M bit. */
  public void ignore() {
    if (avp == Avp.UNKNOWN && hasMandatoryFlag()) {
      throw failure(Result.AVP_UNSUPPORTED);
    }
  }

  /** The array that holds the data. */
  public byte[] array() {
    return bytes;
  }

  public int dataOffset() {
    return data;
  }

  public int dataLength() {
    return end - data;
  }

  public int int32() {
    requireLength(4);
    return BigEndian.getInt(bytes, data);
  }

  public long int64() {
    requireLength(8);
    return (long) BigEndian.getInt(bytes, data) << 32
        | BigEndian.getInt(bytes, data + 4) & 0xffffffffL;
  }

  /** Three octets, such as a PLMN id, the first one highest. */
  public int int24() {
    requireLength(3);
    return BigEndian.getInt(bytes, data - 1) & 0xffffff;
  }

  public byte[] octets() {
    return Arrays.copyOfRange(bytes, data, end);
  }

  public String text() {
    return new String(bytes, data, end - data, StandardCharsets.UTF_8);
  }

  /** A DiameterIdentity: 1 to 255 visible ASCII characters. */
  public String identity() {
    boolean valid = end > data && end - data <= MAX_IDENTITY_BYTES;
    for (int i = data; valid && i < end; i++) {
      valid = bytes[i] > ' ' && bytes[i] < 0x7f;
    }
    if (!valid) {
      throw failure(Result.INVALID_AVP_VALUE);
    }
    return text();
  }

  /** The digits of a TBCD number. */
  public String tbcd() {
    String digits = Tbcd.decode(bytes, data, end - data);
    if (digits.isEmpty()) {
      throw failure(Result.INVALID_AVP_VALUE);
    }
    return digits;
  }

  public boolean dataEquals(byte[] other) {
    return Arrays.equals(bytes, data, end, other, 0, other.length);
  }

  /** The members of this grouped AVP. The reader is valid until the next call. */
  public AvpReader group() {
    if (depth == MAX_DEPTH) {
      throw failure(Result.INVALID_AVP_VALUE);
    }
    if (members == null) {
      members = new AvpReader(depth + 1);
    }
    return members.over(bytes, data, end);
  }

  /** The whole AVP with its padding, as a fragment for {@link MessageWriter#putEncoded}. */
  public byte[] encoded() {
    byte[] copy = new byte[paddedLength()];
    copyTo(copy, 0);
    return copy;
  }

  /** Where the whole AVP begins. */
  int offset() {
    return start;
  }

  int paddedLength() {
    return following - start;
  }

  /** Whether the message or group has so many, from where this AVP begins. */
  boolean hasBytes(int count) {
    return count <= limit - start;
  }

  /** The next AVP is the one at this offset. */
  void continueAt(int offset) {
    following = offset;
  }

  /** Copies the whole AVP, without its padding. */
  void copyTo(byte[] target, int offset) {
    System.arraycopy(bytes, start, target, offset, end - start);
  }

  /** An error that names this AVP in Failed-AVP. */
  public DiameterException failure(Result result) {
    return new DiameterException(result, encoded());
  }

  public void requireLength(int dataBytes) {
    if (end - data != dataBytes) {
      throw badLength();
    }
  }

  /** RFC 6733 7.1.5: the header, padded with zeros if it is cut short, and the least payload. */
  private DiameterException badLength() {
    byte[] header = new byte[12];
    System.arraycopy(bytes, start, header, 0, Math.min(header.length, limit - start));
    int flags = header[4] & (Avp.VENDOR_FLAG | Avp.MANDATORY_FLAG);
    int vendor = (flags & Avp.VENDOR_FLAG) == 0 ? Vendor.IETF : BigEndian.getInt(header, 8);
    return DiameterException.withExample(
        Result.INVALID_AVP_LENGTH, BigEndian.getInt(header, 0), flags, vendor);
  }
}
