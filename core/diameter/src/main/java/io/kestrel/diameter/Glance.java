package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import io.kestrel.codec.LittleEndian;
import java.util.Arrays;

/**
 * What can be seen of a request by stepping over its AVPs: enough to make it wait, or to refuse it.
 * An overload is mostly refusals, so this decodes nothing and judges nothing.
 */
public final class Glance {
  private static final int AVP_HEADER_BYTES = 8;
  private static final int LOWEST_PRIORITY = 15;

  // An enum's fields cannot be the cases of a switch.
  private static final int USER_NAME = 1;
  private static final int SESSION_ID = 263;
  private static final int PROXY_INFO = 284;
  private static final int DESTINATION_HOST = 293;
  private static final int DRMP = 301;
  private static final int OC_SUPPORTED_FEATURES = 621;

  private static final int MOST_MARKS = 32;
  private static final int IDS_AT = 12;
  private static final int MOST_SESSION_BYTES = Long.SIZE * Long.BYTES;
  private static final int LONGEST_RUN = AnswerRun.roomFor(3);

  private byte[] bytes = new byte[0];

  /** From the request's start, where each 8 bytes lie that this glance went by. */
  private final int[] marks = new int[MOST_MARKS];

  private int markCount;

  // Where these AVPs begin, or 0.
  private int session;
  private int subscriber;

  private int priority;
  private boolean hostRouted;

  /** Whether its answer must repeat more than the Session-Id. */
  private boolean echoesMore;

  /** Returns false if the AVPs do not fill the request exactly, so that some were not seen. */
  public boolean at(Message request) {
    bytes = request.bytes();
    session = 0;
    subscriber = 0;
    priority = -1;
    hostRouted = false;
    echoesMore = false;
    markCount = 0;
    mark(0);
    mark(Integer.BYTES);
    int start = request.offset();
    int at = start + Message.HEADER_BYTES;
    int end = start + request.length();
    while (end - at >= AVP_HEADER_BYTES) {
      int code = BigEndian.getInt(bytes, at);
      int flagsAndLength = BigEndian.getInt(bytes, at + 4);
      int length = flagsAndLength & 0xffffff;
      if (length < AVP_HEADER_BYTES || length > end - at) {
        return false;
      }
      mark(at - start);
      if (flagsAndLength >= 0) {
        noteWithoutVendor(code, at, length, start);
      } else if (code == Avp.MSISDN.code || code == Avp.USER_IDENTIFIER.code) {
        subscriber = at;
      }
      at += length + 3 & ~3;
    }
    return at == end;
  }

  /** Whether the next message of the same read has the same length, flags and command. */
  public static boolean mayHaveNextAlike(Message request) {
    byte[] bytes = request.bytes();
    return request.hasRoomForAnother()
        && BigEndian.getLong(bytes, request.offset())
            == BigEndian.getLong(bytes, request.offset() + request.length());
  }

  /**
   * How many requests in a row of this read, from this one on, have the same header but for its
   * ids, the same AVPs with the same lengths, and the same priority.
   */
  public int countAlike(Message request, int most) {
    int count = markCount > MOST_MARKS ? 1 : Math.min(most, request.timesItFits());
    for (int i = 0; i < markCount && count > 1; i++) {
      count = countSame(request.offset() + marks[i], request.length(), count);
    }
    return count;
  }

  /** Moves the view and this glance on by so many of those. */
  public void moveOn(Message request, int requests) {
    int distance = requests * request.length();
    request.advance(distance);
    session += session > 0 ? distance : 0;
    subscriber += subscriber > 0 ? distance : 0;
  }

  /** Finds what differs among the answers to some of those, and moves on to the last. */
  public void takeAlike(Message request, AnswerRun run) {
    int stride = request.length();
    int sessionBytes = session == 0 ? 0 : lengthAt(session);
    int last = (sessionBytes + 3 & ~3) - Long.BYTES;
    int count = sessionBytes > MOST_SESSION_BYTES ? 1 : countAlike(request, LONGEST_RUN);
    if (count == 1) {
      run.ofOne();
      return;
    }
    long differing = 0;
    for (int at = AVP_HEADER_BYTES; at < sessionBytes; at += Long.BYTES) {
      boolean differs = countSame(session + Math.min(at, last), stride, count) < count;
      differing |= differs ? 1L << at / Long.BYTES : 0;
    }
    run.begin(Math.min(count, AnswerRun.roomFor(1 + Long.bitCount(differing))));
    run.add(IDS_AT, bytes, request.offset() + IDS_AT, stride, -1);
    for (; differing != 0; differing &= differing - 1) {
      int at = Math.min(Long.numberOfTrailingZeros(differing) * Long.BYTES, last);
      // RFC 6733 section 4: our padding is zero, whatever the sender's was.
      long mask = at == last ? -1L >>> Byte.SIZE * (-sessionBytes & 3) : -1;
      run.add(Message.HEADER_BYTES + at, bytes, session + at, stride, mask);
    }
    moveOn(request, run.count() - 1);
  }

  /** For how many requests in a row the 8 bytes at this place are those of the first. */
  private int countSame(int first, int stride, int most) {
    long word = LittleEndian.getLong(bytes, first);
    int count = 1;
    while (count < most && LittleEndian.getLong(bytes, first + count * stride) == word) {
      count++;
    }
    return count;
  }

  private void mark(int at) {
    marks[markCount++ & MOST_MARKS - 1] = at;
  }

  private void noteWithoutVendor(int code, int at, int length, int start) {
    switch (code) {
      case SESSION_ID -> session = session == 0 ? at : session;
      case USER_NAME -> subscriber = at;
      case DRMP -> {
        if (length == AVP_HEADER_BYTES + Integer.BYTES) {
          priority = BigEndian.getInt(bytes, at + AVP_HEADER_BYTES);
          mark(at - start + Integer.BYTES);
        }
      }
      case DESTINATION_HOST -> hostRouted = true;
      case PROXY_INFO, OC_SUPPORTED_FEATURES -> echoesMore = true;
      default -> {}
    }
  }

  /** The DRMP (RFC 7944), or the default. */
  public int priorityOr(int defaultPriority) {
    return priority >= 0 && priority <= LOWEST_PRIORITY ? priority : defaultPriority;
  }

  public boolean isHostRouted() {
    return hostRouted;
  }

  /** The same for all requests that name one subscriber in one way; 0 if it names none. */
  public long subscriberHash(Message request) {
    return hashOf(request.bytes(), subscriber);
  }

  static long hashOf(byte[] bytes, int avp) {
    long hash = 0;
    int length = avp > 0 ? Message.lengthAt(bytes, avp + 4) : 0;
    for (int i = 0; i < length; i += Integer.BYTES) {
      hash = (hash + BigEndian.getInt(bytes, avp + i)) * 0x9e3779b97f4a7c15L;
    }
    return hash;
  }

  /** Whether its answer repeats nothing but the header and the Session-Id. */
  public boolean isPlain() {
    return !echoesMore;
  }

  /** Writes the whole answer to a plain request. {@code ending} has the result and what follows. */
  public void putAnswer(MessageWriter out, Message request, Result result, byte[] ending) {
    out.begin(
        request.flags() & Message.PROXIABLE | (result.isProtocolError() ? Message.ERROR : 0),
        request.commandCode(),
        request.applicationId(),
        request.hopByHopId(),
        request.endToEndId());
    if (session > 0) {
      int length = lengthAt(session);
      int padded = length + 3 & ~3;
      out.append(bytes, session, padded);
      Arrays.fill(out.array(), out.length() - padded + length, out.length(), (byte) 0);
    }
    out.putEncoded(ending).end();
  }

  private int lengthAt(int avp) {
    return BigEndian.getInt(bytes, avp + 4) & 0xffffff;
  }
}
