package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A request without what differs from one subscriber to the next. A peer's requests have few gists,
 * and two with the same one are judged alike. So one pass finds the {@linkplain Part parts} that do
 * differ, and copies the rest for a single comparison.
 *
 * <pre>
 * flags without T, command code, application id | run | part | run | ... | part | run
 *
 * run:   length (4) | that many bytes of other AVPs, perhaps none
 * part:  AVP code (4) | AVP flags (1) | its length if it is in a group, or 0 (3) | vendor id (4)
 * </pre>
 */
public final class Gist {
  /** The AVPs whose data is no part of a gist. */
  public enum Part {
    SESSION_ID(null, Avp.SESSION_ID),
    PROXY_INFO(null, Avp.PROXY_INFO),
    USER_NAME(null, Avp.USER_NAME),
    MSISDN(null, Avp.MSISDN),
    IMEI(Avp.TERMINAL_INFORMATION, Avp.IMEI),
    SOFTWARE_VERSION(Avp.TERMINAL_INFORMATION, Avp.SOFTWARE_VERSION),
    EUTRAN_VECTORS(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO, Avp.NUMBER_OF_REQUESTED_VECTORS),

    /**
     * Nothing reads these in an AIR, a ULR or an SRR, nor the other members of a
     * Terminal-Information. Whoever begins to must take it out here.
     */
    UNREAD(
        null,
        Avp.UNKNOWN,
        Avp.ACTIVE_APN,
        Avp.SM_RP_SMEA,
        Avp.SMSMI_CORRELATION_ID,
        Avp.EVENT_TIMESTAMP,
        Avp.LOAD);

    private final @Nullable Avp group;

    @SuppressWarnings("ImmutableEnumChecker")
    private final Avp[] avps;

    Part(@Nullable Avp group, Avp... avps) {
      this.group = group;
      this.avps = avps;
    }
  }

  /** A longer request has no gist. */
  public static final int MOST_BYTES = 2048;

  private static final int MOST_PROXIES = 8;
  private static final int PARTS = Part.values().length;
  private static final int PART_BYTES = 12;
  private static final long LENGTH = 0xffffff;
  private static final long MALFORMED = 0;
  private static final int SESSION_ID = Part.SESSION_ID.ordinal();
  private static final int PROXY_INFO = Part.PROXY_INFO.ordinal();

  // What an AVP is, unless it is a part.
  private static final int SHARED = -1;
  private static final int TERMINAL = -2;
  private static final int EUTRAN_REQUEST = -3;

  // The ordinal of each AVP's part, by its place (Avp.placeOf).
  private static final byte[] AT_THE_TOP = partsIn(null, SHARED);
  private static final byte[] IN_TERMINAL =
      partsIn(Avp.TERMINAL_INFORMATION, Part.UNREAD.ordinal());
  private static final byte[] IN_EUTRAN_REQUEST =
      partsIn(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO, SHARED);

  private final byte[] bytes = new byte[2 * (MOST_BYTES + PART_BYTES)];
  private final CRC32C checksum = new CRC32C();
  private final int[] found = new int[PARTS + MOST_PROXIES];
  private int length;

  /**
   * Where the last AVP of each part begins, or 0, and then each Proxy-Info. They count from {@link
   * #base} in the request's array, and are either those that were found or a shape's.
   */
  private int[] starts = found;

  private int base;
  private int session;
  private int proxies;

  /** Returns false for a request that is too long, or whose AVPs are not framed as is usual. */
  public boolean read(Message request) {
    Arrays.fill(found, 0, PARTS, 0);
    starts = found;
    base = 0;
    proxies = 0;
    boolean usual =
        request.length() <= MOST_BYTES && request.length() % Integer.BYTES == 0 && copy(request);
    session = found[SESSION_ID];
    return usual;
  }

  /**
   * Whether a request has a known shape, and so its gist. If so, this has its parts as after {@link
   * #read}, without a look at each AVP and without a copy.
   */
  public boolean readLike(Message request, Shape known) {
    if (!known.fits(request)) {
      return false;
    }
    starts = known.starts;
    base = known.baseOf(request);
    proxies = known.proxies;
    session = request.offset() + Message.HEADER_BYTES;
    return true;
  }

  /** This and the next three are about the last {@link #read}. */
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

  /** Null unless the request begins with its Session-Id (RFC 6733 8.8). */
  public @Nullable Shape shapeOf(Message request) {
    byte[] from = request.bytes();
    int offset = request.offset();
    if (session != offset + Message.HEADER_BYTES || hasVendor(BigEndian.getLong(from, session))) {
      return null;
    }
    int tail = session + paddedLength(request, session);
    IntStream.Builder holes = IntStream.builder();
    int at = session;
    for (int place = Long.BYTES; ; place += PART_BYTES) {
      int run = BigEndian.getInt(bytes, place);
      at += run;
      place += Integer.BYTES + run;
      if (place == length) {
        break;
      }
      int data = at + headerBytes(BigEndian.getLong(from, at));
      at += paddedLength(request, at);
      for (int hole = Math.max(data, tail); hole < at; hole += Integer.BYTES) {
        holes.add(hole - tail);
      }
    }
    int origin = tail - Long.BYTES;
    int[] places = Arrays.stream(found).map(start -> start == 0 ? 0 : start - origin).toArray();
    return new Shape(request, holes.build().toArray(), places, proxies);
  }

  public boolean has(Part part) {
    return part == Part.SESSION_ID ? session != 0 : starts[part.ordinal()] != 0;
  }

  /** The request's reader, at a part that it {@linkplain #has has}. */
  public AvpReader at(Part part, Message request) {
    return request.avpAt(startOf(part));
  }

  /** As {@link Decimal#read}, for a part that it has. A count of 0 stands for all of its data. */
  public long digits(Part part, Message request, int count) {
    int start = startOf(part);
    long head = BigEndian.getLong(request.bytes(), start);
    int dataBytes = (int) (head & LENGTH) - headerBytes(head);
    return Decimal.read(
        request.bytes(), start + headerBytes(head), dataBytes, count == 0 ? dataBytes : count);
  }

  /** A group's member that it has. Its length is in the gist, and so has been checked. */
  public int int32(Part member, Message request) {
    int start = startOf(member);
    return BigEndian.getInt(
        request.bytes(), start + headerBytes(BigEndian.getLong(request.bytes(), start)));
  }

  /** As {@link Glance#subscriberHash}. */
  public long subscriberHash(Message request) {
    int last = Math.max(starts[Part.USER_NAME.ordinal()], starts[Part.MSISDN.ordinal()]);
    return Glance.hashOf(request.bytes(), last == 0 ? 0 : base + last);
  }

  /** The size of the request's {@link PackedEnvelope}. It must have a Session-Id. */
  public int envelopeBytes(Message request) {
    int size = Message.HEADER_BYTES + paddedLength(request, session);
    for (int i = 0; i < proxies; i++) {
      size += paddedLength(request, base + starts[PARTS + i]);
    }
    return size;
  }

  public void packEnvelope(Message request, byte[] to, int at) {
    PackedEnvelope.begin(request, session, to, at);
    for (int i = 0; i < proxies; i++) {
      PackedEnvelope.addProxyInfo(request, base + starts[PARTS + i], to, at);
    }
  }

  static long headerOf(Message request) {
    return BigEndian.getLong(request.bytes(), request.offset() + 4)
        & ~((long) Message.RETRANSMITTED << Long.SIZE - Byte.SIZE);
  }

  static int paddedLength(long head) {
    return (int) (head & LENGTH) + 3 & ~3;
  }

  private int startOf(Part part) {
    return part == Part.SESSION_ID ? session : base + starts[part.ordinal()];
  }

  /** It steps into the two groups that have parts. Their members' lengths stay in the gist. */
  private boolean copy(Message request) {
    byte[] from = request.bytes();
    int end = request.offset() + request.length();
    BigEndian.putLong(bytes, 0, headerOf(request));
    int size = Long.BYTES;
    int at = request.offset() + Message.HEADER_BYTES;
    int run = at;
    int groupEnd = 0;
    int groups = 0;
    byte[] members = AT_THE_TOP;
    while (at < end) {
      boolean isMember = at < groupEnd;
      long head = headAt(from, at, isMember ? groupEnd : end);
      if (head == MALFORMED) {
        return false;
      }
      int vendor = hasVendor(head) ? BigEndian.getInt(from, at + Long.BYTES) : Vendor.IETF;
      int place = Avp.placeOf((int) (head >>> Integer.SIZE), vendor);
      int part = (isMember ? members : AT_THE_TOP)[place];
      int next = at + paddedLength(head);
      if (part < SHARED) {
        if ((groups & 1 << -part) != 0) {
          return false;
        }
        groups |= 1 << -part;
        members = part == TERMINAL ? IN_TERMINAL : IN_EUTRAN_REQUEST;
        groupEnd = at + (int) (head & LENGTH);
        next = at + headerBytes(head);
      } else if (part != SHARED) {
        size = putRun(from, run, at, size);
        if (size > MOST_BYTES || !notes(part, at)) {
          return false;
        }
        BigEndian.putLong(bytes, size, isMember ? head : head & ~LENGTH);
        BigEndian.putInt(bytes, size + Long.BYTES, vendor);
        size += PART_BYTES;
        run = next;
      }
      at = next;
    }
    length = putRun(from, run, end, size);
    return true;
  }

  private static byte[] partsIn(@Nullable Avp group, int others) {
    byte[] parts = new byte[Avp.PLACES];
    for (int place = 0; place < Avp.PLACES; place++) {
      Avp avp = Avp.at(place);
      parts[place] = (byte) others;
      if (group == null && avp == Avp.TERMINAL_INFORMATION) {
        parts[place] = TERMINAL;
      } else if (group == null && avp == Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO) {
        parts[place] = EUTRAN_REQUEST;
      }
      for (Part part : Part.values()) {
        if (part.group == group && Arrays.asList(part.avps).contains(avp)) {
          parts[place] = (byte) part.ordinal();
        }
      }
    }
    return parts;
  }

  /** An AVP's code, flags and length. */
  private static long headAt(byte[] from, int at, int end) {
    if (end - at < Long.BYTES) {
      return MALFORMED;
    }
    long head = BigEndian.getLong(from, at);
    long length = head & LENGTH;
    return length < headerBytes(head) || length > end - at ? MALFORMED : head;
  }

  private static boolean hasVendor(long head) {
    return (int) head < 0;
  }

  private static int headerBytes(long head) {
    return hasVendor(head) ? 12 : 8;
  }

  private static int paddedLength(Message request, int avp) {
    return paddedLength(BigEndian.getLong(request.bytes(), avp));
  }

  private boolean notes(int part, int at) {
    found[part] = at;
    if (part == PROXY_INFO) {
      found[PARTS + proxies++ % MOST_PROXIES] = at;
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
