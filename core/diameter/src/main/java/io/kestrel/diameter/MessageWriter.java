package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Builds one message at a time in a buffer that it reuses. Used without a header, it builds a
 * fragment of AVPs to encode once and add many times.
 */
public final class MessageWriter {
  private final int[] openGroups = new int[AvpReader.MAX_DEPTH];
  private byte[] bytes = new byte[256];
  private int length;
  private int depth;
  private Application application;

  /** For messages, or for a fragment whose AVPs have their usual flags. */
  public MessageWriter() {
    this(Application.BASE);
  }

  /** For a fragment whose AVPs have the flags that this application gives them. */
  public MessageWriter(Application application) {
    this.application = application;
  }

  /** Starts a request. It is proxiable unless it is of the base protocol. */
  public MessageWriter beginRequest(Command command, int hopByHopId, int endToEndId) {
    int flags =
        Message.REQUEST | (command.application() == Application.BASE ? 0 : Message.PROXIABLE);
    application = command.application();
    return putHeader(flags, command.code(), application.id(), hopByHopId, endToEndId);
  }

  /** Starts with the header of a message, to relay it under another Hop-by-Hop id. */
  public MessageWriter beginLike(Message message, int hopByHopId) {
    return begin(
        message.flags(),
        message.commandCode(),
        message.applicationId(),
        hopByHopId,
        message.endToEndId());
  }

  public MessageWriter putAvpsOf(Message message) {
    return append(
        message.bytes(),
        message.offset() + Message.HEADER_BYTES,
        message.length() - Message.HEADER_BYTES);
  }

  MessageWriter begin(int flags, int code, int applicationId, int hopByHopId, int endToEndId) {
    application = Objects.requireNonNullElse(Application.find(applicationId), Application.BASE);
    return putHeader(flags, code, applicationId, hopByHopId, endToEndId);
  }

  private MessageWriter putHeader(
      int flags, int code, int applicationId, int hopByHopId, int endToEndId) {
    length = Message.HEADER_BYTES;
    depth = 0;
    BigEndian.putInt(bytes, 4, flags << 24 | code);
    BigEndian.putInt(bytes, 8, applicationId);
    BigEndian.putInt(bytes, 12, hopByHopId);
    BigEndian.putInt(bytes, 16, endToEndId);
    return this;
  }

  /** Starts with bytes that have a message's beginning. */
  MessageWriter beginCopy(Application application, byte[] from, int offset, int count) {
    length = 0;
    depth = 0;
    this.application = application;
    return append(from, offset, count);
  }

  /** Takes a whole message that was written before. */
  public MessageWriter copy(byte[] from, int offset, int count) {
    return beginCopy(application, from, offset, count);
  }

  public MessageWriter setHopByHopId(int hopByHopId) {
    BigEndian.putInt(bytes, 12, hopByHopId);
    return this;
  }

  /** Sets the T flag. */
  public MessageWriter markRetransmitted() {
    bytes[4] |= (byte) Message.RETRANSMITTED;
    return this;
  }

  /** Sets the E flag. */
  public MessageWriter markError() {
    bytes[4] |= (byte) Message.ERROR;
    return this;
  }

  /** Completes the message that was begun, by filling in its length. */
  public MessageWriter end() {
    BigEndian.putInt(bytes, 0, Message.VERSION << 24 | length);
    return this;
  }

  public MessageWriter putInt32(Avp avp, int value) {
    int at = reserve(avp.code, avp.flagsIn(application), avp.vendor, 4);
    BigEndian.putInt(bytes, at, value);
    return this;
  }

  public MessageWriter putInt64(Avp avp, long value) {
    int at = reserve(avp.code, avp.flagsIn(application), avp.vendor, 8);
    BigEndian.putInt(bytes, at, (int) (value >>> 32));
    BigEndian.putInt(bytes, at + 4, (int) value);
    return this;
  }

  /** Three octets, such as a PLMN id, the first one highest. */
  public MessageWriter putInt24(Avp avp, int value) {
    int at = reserve(avp.code, avp.flagsIn(application), avp.vendor, 3);
    BigEndian.putInt(bytes, at, value << 8);
    return this;
  }

  public MessageWriter putOctets(Avp avp, byte[] data) {
    return putOctets(avp, data, 0, data.length);
  }

  public MessageWriter putOctets(Avp avp, byte[] data, int offset, int dataBytes) {
    return put(avp.code, avp.flagsIn(application), avp.vendor, data, offset, dataBytes);
  }

  /**
   * Adds an AVP whose data the caller then writes into {@link #array}, from the offset returned.
   */
  public int reserveOctets(Avp avp, int dataBytes) {
    return reserve(avp.code, avp.flagsIn(application), avp.vendor, dataBytes);
  }

  public MessageWriter putText(Avp avp, String text) {
    return putOctets(avp, text.getBytes(StandardCharsets.UTF_8));
  }

  public MessageWriter putTbcd(Avp avp, String digits) {
    return putOctets(avp, Tbcd.encode(digits));
  }

  /** An Address (RFC 6733 4.3.1), from the 4 octets of IPv4 or the 16 of IPv6. */
  public MessageWriter putAddress(Avp avp, byte[] address) {
    int at = reserve(avp.code, avp.flagsIn(application), avp.vendor, 2 + address.length);
    bytes[at] = 0;
    bytes[at + 1] = (byte) (address.length == 4 ? 1 : 2);
    System.arraycopy(address, 0, bytes, at + 2, address.length);
    return this;
  }

  public MessageWriter putResult(Result result) {
    if (!result.experimental()) {
      return putInt32(Avp.RESULT_CODE, result.code());
    }
    return beginGroup(Avp.EXPERIMENTAL_RESULT)
        .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
        .putInt32(Avp.EXPERIMENTAL_RESULT_CODE, result.code())
        .endGroup();
  }

  /** Vendor-Specific-Application-Id. */
  public MessageWriter putApplication(Application application) {
    return beginGroup(Avp.VENDOR_SPECIFIC_APPLICATION_ID)
        .putInt32(Avp.VENDOR_ID, Vendor.TGPP)
        .putInt32(Avp.AUTH_APPLICATION_ID, application.id())
        .endGroup();
  }

  /** The Auth-Session-State of every S6a and S6c message. */
  public MessageWriter putNoStateMaintained() {
    return putInt32(Avp.AUTH_SESSION_STATE, 1);
  }

  /** Adds whole, padded AVPs. */
  public MessageWriter putEncoded(byte[] fragment) {
    return append(fragment, 0, fragment.length);
  }

  /** Adds the AVP at which a reader stands. */
  public MessageWriter putAvp(AvpReader avps) {
    int at = grow(avps.paddedLength());
    BigEndian.putInt(bytes, length - 4, 0);
    avps.copyTo(bytes, at);
    return this;
  }

  public MessageWriter beginGroup(Avp avp) {
    openGroups[depth++] = length;
    reserve(avp.code, avp.flagsIn(application), avp.vendor, 0);
    return this;
  }

  public MessageWriter endGroup() {
    int start = openGroups[--depth];
    BigEndian.putInt(bytes, start + 4, bytes[start + 4] << 24 | length - start);
    return this;
  }

  /** The buffer, of which the first {@link #length} bytes count. */
  public byte[] array() {
    return bytes;
  }

  public int length() {
    return length;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }

  MessageWriter put(int code, int flags, int vendor, byte[] data, int offset, int dataBytes) {
    int at = reserve(code, flags, vendor, dataBytes);
    System.arraycopy(data, offset, bytes, at, dataBytes);
    return this;
  }

  MessageWriter append(byte[] from, int offset, int count) {
    int at = grow(count);
    System.arraycopy(from, offset, bytes, at, count);
    return this;
  }

  /** Writes an AVP's header and padding, and returns where its data goes. */
  private int reserve(int code, int flags, int vendor, int dataBytes) {
    int headerBytes = (flags & Avp.VENDOR_FLAG) == 0 ? 8 : 12;
    int start = grow(headerBytes + dataBytes + 3 & ~3);
    byte[] to = bytes;
    BigEndian.putInt(to, length - 4, 0);
    BigEndian.putLong(
        to, start, (long) code << 32 | (flags & 0xffL) << 24 | headerBytes + dataBytes);
    if (headerBytes == 12) {
      BigEndian.putInt(to, start + 8, vendor);
    }
    return start + headerBytes;
  }

  private int grow(int count) {
    int start = length;
    length += count;
    if (length > bytes.length) {
      enlarge();
    }
    return start;
  }

  /** It is long enough for the compiler to leave it out of every caller. */
  private void enlarge() {
    byte[] larger = new byte[Math.max(2 * length, 2 * bytes.length)];
    System.arraycopy(bytes, 0, larger, 0, bytes.length);
    bytes = larger;
  }
}
