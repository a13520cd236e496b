package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import java.util.Arrays;

/**
 * A reusable view of one whole message (RFC 6733 section 3).
 *
 * <pre>
 *  0  version | length (3)
 *  4  R P E T | command code (3)
 *  8  application id
 * 12  Hop-by-Hop id
 * 16  End-to-End id
 * 20  AVPs
 * </pre>
 */
public final class Message {
  public static final int VERSION = 1;
  public static final int HEADER_BYTES = 20;

  /** A longer message ends its connection. */
  public static final int MAX_BYTES = 64 << 10;

  static final int REQUEST = 0x80;
  static final int PROXIABLE = 0x40;
  static final int ERROR = 0x20;
  static final int RETRANSMITTED = 0x10;

  private final AvpReader avps = new AvpReader(0);
  private byte[] bytes = new byte[0];
  private int offset;

  /** Where the bytes end that were read together with this message. */
  private int readEnd;

  private Command command = Command.UNKNOWN;

  /** The flags, code and application id for which that was found. */
  private long commandKey;

  /** Views a framed message: its length field is at least a header's, and that much is there. */
  public Message wrap(byte[] bytes, int offset) {
    return wrap(bytes, offset, offset);
  }

  /**
   * The same for one that more of its stream follows. Its receiver may take further messages by
   * {@link Glance#moveOn}, so the stream goes on wherever this view then ends.
   */
  public Message wrap(byte[] bytes, int offset, int readEnd) {
    this.readEnd = readEnd;
    this.bytes = bytes;
    this.offset = offset;
    long key = BigEndian.getLong(bytes, offset + 4);
    if (key != commandKey) {
      commandKey = key;
      command = Command.find(commandCode(), applicationId());
    }
    return this;
  }

  public byte[] bytes() {
    return bytes;
  }

  public int offset() {
    return offset;
  }

  public byte[] copy() {
    return Arrays.copyOfRange(bytes, offset, offset + length());
  }

  public int version() {
    return bytes[offset] & 0xff;
  }

  public int length() {
    return lengthAt(bytes, offset);
  }

  /** The length field of a message of which four bytes have come. */
  public static int lengthAt(byte[] bytes, int offset) {
    return BigEndian.getInt(bytes, offset) & 0xffffff;
  }

  public boolean isRequest() {
    return (flags() & REQUEST) != 0;
  }

  public boolean isProxiable() {
    return (flags() & PROXIABLE) != 0;
  }

  public boolean isError() {
    return (flags() & ERROR) != 0;
  }

  public boolean isRetransmitted() {
    return (flags() & RETRANSMITTED) != 0;
  }

  /** Sets the T flag, in the bytes that this views. */
  public void markRetransmitted() {
    bytes[offset + 4] |= RETRANSMITTED;
  }

  /** UNKNOWN unless the code and the application id belong together. */
  public Command command() {
    return command;
  }

  public int commandCode() {
    return BigEndian.getInt(bytes, offset + 4) & 0xffffff;
  }

  public int applicationId() {
    return BigEndian.getInt(bytes, offset + 8);
  }

  public int hopByHopId() {
    return BigEndian.getInt(bytes, offset + 12);
  }

  public int endToEndId() {
    return BigEndian.getInt(bytes, offset + 16);
  }

  /** This view's one reader, rewound to before the first AVP. */
  public AvpReader avps() {
    return avps.over(bytes, offset + HEADER_BYTES, offset + length());
  }

  /** The same reader, at the AVP that begins there. */
  AvpReader avpAt(int start) {
    AvpReader reader = avps.over(bytes, start, offset + length());
    reader.next();
    return reader;
  }

  /** Whether as many bytes again have been read. */
  boolean hasRoomForAnother() {
    return readEnd - offset >= 2 * length();
  }

  /** How many messages of its length have been read, from its start on. */
  int timesItFits() {
    return Math.max(1, (readEnd - offset) / length());
  }

  /** Views a later message, which has the same command. */
  void advance(int distance) {
    offset += distance;
  }

  int flags() {
    return bytes[offset + 4] & 0xff;
  }
}
