package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A request without what differs from one subscriber to the next. A peer's requests have few gists,
 * and two with the same one are judged alike. So one pass finds the {@linkplain Part parts} that do
 * differ, and copies the rest for a single comparison.
 *
 * <pre>
 * flags without T, command code, application id | each AVP in turn: whole, or if it is a part,
 *                                                 its header with a length of 0
 * </pre>
 */
public final class Gist {
  /** The AVPs whose data is no part of a gist. */
  public enum Part {
    SESSION_ID(Avp.SESSION_ID),
    PROXY_INFO(Avp.PROXY_INFO),
    USER_NAME(Avp.USER_NAME),
    MSISDN(Avp.MSISDN),
    TERMINAL(Avp.TERMINAL_INFORMATION),
    EUTRAN_REQUEST(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO),
    /** Nothing reads these in an AIR, a ULR or an SRR. Whoever begins to must take it out here. */
    UNREAD(
        Avp.UNKNOWN,
        Avp.ACTIVE_APN,
        Avp.SM_RP_SMEA,
        Avp.SMSMI_CORRELATION_ID,
        Avp.EVENT_TIMESTAMP,
        Avp.LOAD);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Avp[] avps;

    Part(Avp... avps) {
      this.avps = avps;
    }
  }

  private static final int MOST_BYTES = 2048;
  private static final int MOST_PROXIES = 8;
  private static final int PARTS = Part.values().length;
  private static final int SHARED = -1;
  private static final int PROXY_INFO = Part.PROXY_INFO.ordinal();

  /** The ordinal of each AVP's part, by its {@link Avp#placeOf place}. */
  private static final byte[] PART_OF = new byte[Avp.PLACES];

  static {
    for (int place = 0; place < Avp.PLACES; place++) {
      PART_OF[place] = SHARED;
      for (Part part : Part.values()) {
        if (Arrays.asList(part.avps).contains(Avp.at(place))) {
          PART_OF[place] = (byte) part.ordinal();
        }
      }
    }
  }

  private final byte[] bytes = new byte[MOST_BYTES];
  private final CRC32C checksum = new CRC32C();
  private int length;

  /** Where the last AVP of each part begins in the request's array, or 0. */
  private final int[] starts = new int[PARTS];

  private final int[] proxyStarts = new int[MOST_PROXIES];
  private int proxies;

  /** Returns false for a request that is too long, or whose AVPs are not framed as is usual. */
  public boolean read(Message request) {
    byte[] from = request.bytes();
    int end = request.offset() + request.length();
    if (request.length() > MOST_BYTES) {
      return false;
    }
    BigEndian.putLong(bytes, 0, BigEndian.getLong(from, request.offset() + 4));
    bytes[0] &= (byte) ~Message.RETRANSMITTED;
    for (int part = 0; part < PARTS; part++) {
      starts[part] = 0;
    }
    proxies = 0;
    int size = Long.BYTES;
    int at = request.offset() + Message.HEADER_BYTES;
    int uncopied = at;
    while (end - at >= Long.BYTES) {
      long head = BigEndian.getLong(from, at);
      int avpBytes = (int) head & 0xffffff;
      boolean hasVendor = (int) head < 0;
      if (avpBytes < (hasVendor ? 12 : 8) || avpBytes > end - at) {
        return false;
      }
      int vendor = hasVendor ? BigEndian.getInt(from, at + 8) : Vendor.IETF;
      int part = PART_OF[Avp.placeOf((int) (head >>> Integer.SIZE), vendor)];
      int next = at + (avpBytes + 3 & ~3);
      if (part != SHARED) {
        if ((hasVendor && vendor == Vendor.IETF) || (part == PROXY_INFO && !notesProxy(at))) {
          return false;
        }
        starts[part] = at;
        size = append(from, uncopied, at, size);
        BigEndian.putLong(bytes, size, head & ~0xffffffL);
        size += Long.BYTES;
        if (hasVendor) {
          BigEndian.putInt(bytes, size, vendor);
          size += Integer.BYTES;
        }
        uncopied = next;
      }
      at = next;
    }
    length = append(from, uncopied, end, size);
    return at == end;
  }

  public int hash() {
    checksum.reset();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }

  public boolean is(byte[] other) {
    return Arrays.equals(bytes, 0, length, other, 0, other.length);
  }

  public boolean has(Part part) {
    return starts[part.ordinal()] != 0;
  }

  /** The request's reader, at a part that it {@linkplain #has has}. */
  public AvpReader at(Part part, Message request) {
    return request.avpAt(starts[part.ordinal()]);
  }

  /** The size of the request's {@link PackedEnvelope}. It must have a Session-Id. */
  public int envelopeBytes(Message request) {
    int size = Message.HEADER_BYTES + paddedLength(request, starts[Part.SESSION_ID.ordinal()]);
    for (int i = 0; i < proxies; i++) {
      size += paddedLength(request, proxyStarts[i]);
    }
    return size;
  }

  public void packEnvelope(Message request, byte[] to, int at) {
    PackedEnvelope.begin(request, starts[Part.SESSION_ID.ordinal()], to, at);
    for (int i = 0; i < proxies; i++) {
      PackedEnvelope.addProxyInfo(request, proxyStarts[i], to, at);
    }
  }

  private static int paddedLength(Message request, int avp) {
    return Message.lengthAt(request.bytes(), avp + 4) + 3 & ~3;
  }

  private boolean notesProxy(int at) {
    proxyStarts[proxies % MOST_PROXIES] = at;
    return ++proxies <= MOST_PROXIES;
  }

  private int append(byte[] from, int start, int end, int size) {
    if (end > start) {
      System.arraycopy(from, start, bytes, size, end - start);
    }
    return size + end - start;
  }
}
