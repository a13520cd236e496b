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
 * flags without T, command code, application id | run | part | run | ... | part | run
 *
 * run:   length (4) | that many bytes of other AVPs, perhaps none
 * part:  AVP code (4) | AVP flags (1) | the part's ordinal (3) | vendor id (4)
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

  /** A longer request has no gist. */
  public static final int MOST_BYTES = 2048;

  private static final int MOST_PROXIES = 8;
  private static final int PARTS = Part.values().length;
  private static final int SHARED = -1;
  private static final int PART_BYTES = 12;
  private static final long LENGTH = 0xffffff;
  private static final long MALFORMED = 0;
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

  private final byte[] bytes = new byte[2 * (MOST_BYTES + PART_BYTES)];
  private final CRC32C checksum = new CRC32C();
  private int length;

  /** Where the last AVP of each part begins in the request's array, or 0. */
  private final int[] starts = new int[PARTS];

  private final int[] proxyStarts = new int[MOST_PROXIES];
  private int proxies;

  /** Returns false for a request that is too long, or whose AVPs are not framed as is usual. */
  public boolean read(Message request) {
    if (!begin(request)) {
      return false;
    }
    byte[] from = request.bytes();
    int end = request.offset() + request.length();
    BigEndian.putLong(bytes, 0, headerOf(request));
    int size = Long.BYTES;
    int at = request.offset() + Message.HEADER_BYTES;
    int run = at;
    while (at < end) {
      long head = headAt(from, at, end);
      if (head == MALFORMED) {
        return false;
      }
      int vendor = vendorAt(from, at, head);
      int part = PART_OF[Avp.placeOf((int) (head >>> Integer.SIZE), vendor)];
      int next = at + paddedLength(head);
      if (part != SHARED) {
        size = putRun(from, run, at, size);
        if (size > MOST_BYTES || !notes(part, at)) {
          return false;
        }
        BigEndian.putLong(bytes, size, head & ~LENGTH | part);
        BigEndian.putInt(bytes, size + Long.BYTES, vendor);
        size += PART_BYTES;
        run = next;
      }
      at = next;
    }
    length = putRun(from, run, end, size);
    return true;
  }

  /**
   * Whether a request has a gist that is known. If so, this finds its parts as {@link #read} would,
   * without a look at each other AVP and without a copy.
   */
  public boolean readLike(Message request, byte[] known) {
    if (!begin(request) || headerOf(request) != BigEndian.getLong(known, 0)) {
      return false;
    }
    byte[] from = request.bytes();
    int end = request.offset() + request.length();
    int at = request.offset() + Message.HEADER_BYTES;
    for (int place = Long.BYTES; ; place += PART_BYTES) {
      int run = BigEndian.getInt(known, place);
      place += Integer.BYTES + run;
      if (run > end - at
          || (run > 0 && !Arrays.equals(from, at, at + run, known, place - run, place))) {
        return false;
      }
      at += run;
      if (place == known.length) {
        return at == end;
      }
      long head = headAt(from, at, end);
      long part = BigEndian.getLong(known, place);
      if (head == MALFORMED
          || ((head ^ part) & ~LENGTH) != 0
          || vendorAt(from, at, head) != BigEndian.getInt(known, place + Long.BYTES)
          || !notes((int) (part & LENGTH), at)) {
        return false;
      }
      at += paddedLength(head);
    }
  }

  /** This and the next two are about the last {@link #read}. */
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

  /** As {@link Glance#subscriberHash}. */
  public long subscriberHash(Message request) {
    int last = Math.max(starts[Part.USER_NAME.ordinal()], starts[Part.MSISDN.ordinal()]);
    return Glance.hashOf(request.bytes(), last);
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

  private boolean begin(Message request) {
    for (int part = 0; part < PARTS; part++) {
      starts[part] = 0;
    }
    proxies = 0;
    return request.length() <= MOST_BYTES && request.length() % Integer.BYTES == 0;
  }

  private static long headerOf(Message request) {
    return BigEndian.getLong(request.bytes(), request.offset() + 4)
        & ~((long) Message.RETRANSMITTED << Long.SIZE - Byte.SIZE);
  }

  /** An AVP's code, flags and length. */
  private static long headAt(byte[] from, int at, int end) {
    if (end - at < Long.BYTES) {
      return MALFORMED;
    }
    long head = BigEndian.getLong(from, at);
    long length = head & LENGTH;
    return length < (hasVendor(head) ? 12 : 8) || length > end - at ? MALFORMED : head;
  }

  private static int vendorAt(byte[] from, int at, long head) {
    return hasVendor(head) ? BigEndian.getInt(from, at + Long.BYTES) : Vendor.IETF;
  }

  private static boolean hasVendor(long head) {
    return (int) head < 0;
  }

  private static int paddedLength(long head) {
    return (int) (head & LENGTH) + 3 & ~3;
  }

  private static int paddedLength(Message request, int avp) {
    return paddedLength(BigEndian.getLong(request.bytes(), avp));
  }

  private boolean notes(int part, int at) {
    starts[part] = at;
    if (part == PROXY_INFO) {
      proxyStarts[proxies++ % MOST_PROXIES] = at;
    }
    return proxies <= MOST_PROXIES;
  }

  private int putRun(byte[] from, int start, int end, int size) {
    BigEndian.putInt(bytes, size, end - start);
    if (end > start) {
      System.arraycopy(from, start, bytes, size + Integer.BYTES, end - start);
    }
    return size + Integer.BYTES + end - start;
  }
}
