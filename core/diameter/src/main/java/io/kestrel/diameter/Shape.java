package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import io.kestrel.codec.LittleEndian;
import java.util.Arrays;

/**
 * A request with holes for the data of its {@linkplain Gist.Part parts}. Another that differs only
 * there, and in the length of its Session-Id, has the same {@link Gist} with its parts in the same
 * places. One comparison shows that.
 */
public final class Shape {
  private static final long LENGTH = 0xffffff;
  private static final int AVP_HEADER_BYTES = 8;

  /** As in {@link Gist}, from where the Session-Id's last 8 bytes begin. */
  final int[] starts;

  final int proxies;

  private final long header;
  private final long sessionHead;

  /** What follows the Session-Id. The holes have whatever was last compared. */
  private final byte[] tail;

  /** Where each four bytes of a hole begin in that. */
  private final int[] holes;

  /** The request's first AVP is its Session-Id. {@code holes} count from the end of that. */
  Shape(Message request, int[] holes, int[] starts, int proxies) {
    this.holes = holes;
    this.starts = starts;
    this.proxies = proxies;
    header = Gist.headerOf(request);
    int session = request.offset() + Message.HEADER_BYTES;
    long head = BigEndian.getLong(request.bytes(), session);
    sessionHead = head & ~LENGTH;
    tail =
        Arrays.copyOfRange(
            request.bytes(),
            session + Gist.paddedLength(head),
            request.offset() + request.length());
  }

  /** What {@link #starts} count from, in a request that fits. */
  int baseOf(Message request) {
    return request.offset() + request.length() - tail.length - Long.BYTES;
  }

  boolean fits(Message request) {
    byte[] bytes = request.bytes();
    int length = request.length();
    int sessionBytes = length - Message.HEADER_BYTES - tail.length;
    if (sessionBytes < AVP_HEADER_BYTES
        || length > Gist.MOST_BYTES
        || Gist.headerOf(request) != header) {
      return false;
    }
    long head = BigEndian.getLong(bytes, request.offset() + Message.HEADER_BYTES);
    if ((head & ~LENGTH) != sessionHead
        || (head & LENGTH) < AVP_HEADER_BYTES
        || Gist.paddedLength(head) != sessionBytes) {
      return false;
    }
    int end = request.offset() + length;
    int start = end - tail.length;
    for (int hole : holes) {
      LittleEndian.putInt(tail, hole, LittleEndian.getInt(bytes, start + hole));
    }
    return Arrays.equals(bytes, start, end, tail, 0, tail.length);
  }
}
