package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;

/**
 * An {@link Envelope} that lies in another's array. It begins as the answer will.
 *
 * <pre>
 *  0  where the Proxy-Infos begin (2) | where they end (2)
 *  4  the answer's flags | command code (3)
 *  8  application id
 * 12  Hop-by-Hop id
 * 16  End-to-End id
 * 20  Session-Id, then each Proxy-Info
 * </pre>
 */
public final class PackedEnvelope {
  private PackedEnvelope() {}

  static void begin(Message request, int session, byte[] to, int at) {
    BigEndian.putLong(to, at + 4, BigEndian.getLong(request.bytes(), request.offset() + 4));
    BigEndian.putLong(to, at + 12, BigEndian.getLong(request.bytes(), request.offset() + 12));
    to[at + 4] &= (byte) Message.PROXIABLE;
    int end = copyAvp(request.bytes(), session, to, at + Message.HEADER_BYTES) - at;
    BigEndian.putInt(to, at, end << Short.SIZE | end);
  }

  static void addProxyInfo(Message request, int avp, byte[] to, int at) {
    int end = copyAvp(request.bytes(), avp, to, at + end(to, at)) - at;
    BigEndian.putInt(to, at, proxyInfos(to, at) << Short.SIZE | end);
  }

  /** As {@link Envelope#sessionHash}. */
  public static int sessionHash(byte[] bytes, int at) {
    return Envelope.sessionHash(bytes, at + Message.HEADER_BYTES, at + proxyInfos(bytes, at));
  }

  /** Writes the header and the Session-Id. */
  public static MessageWriter beginAnswer(
      MessageWriter out, Application application, byte[] bytes, int at) {
    return out.beginCopy(application, bytes, at, proxyInfos(bytes, at));
  }

  public static MessageWriter endAnswer(MessageWriter out, byte[] bytes, int at) {
    int start = proxyInfos(bytes, at);
    int end = end(bytes, at);
    return (end == start ? out : out.append(bytes, at + start, end - start)).end();
  }

  public static void unpack(byte[] bytes, int at, boolean offersDoic, Envelope envelope) {
    envelope.openPacked(bytes, at, at + proxyInfos(bytes, at), at + end(bytes, at), offersDoic);
  }

  private static int proxyInfos(byte[] bytes, int at) {
    return BigEndian.getInt(bytes, at) >>> Short.SIZE;
  }

  private static int end(byte[] bytes, int at) {
    return BigEndian.getInt(bytes, at) & 0xffff;
  }

  /** Our padding is zero, whatever the sender's was (RFC 6733 section 4). Returns the end. */
  private static int copyAvp(byte[] from, int avp, byte[] to, int at) {
    int length = Message.lengthAt(from, avp + 4);
    int end = at + (length + 3 & ~3);
    BigEndian.putInt(to, end - Integer.BYTES, 0);
    System.arraycopy(from, avp, to, at, length);
    return end;
  }
}
