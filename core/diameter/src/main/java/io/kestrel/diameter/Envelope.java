package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import org.jspecify.annotations.Nullable;

/** What an answer copies from its request (RFC 6733 6.2). It outlives the request's bytes. */
public final class Envelope {
  private static final int USUAL_SESSION_BYTES = 96;
  private static final int AVP_HEADER_BYTES = 8;

  private int proxiable;
  private int commandCode;
  private int applicationId;
  private int hopByHopId;
  private int endToEndId;
  private byte[] sessionId = new byte[USUAL_SESSION_BYTES];
  private int sessionBytes;
  private boolean offersDoic;
  private @Nullable MessageWriter proxyInfo;

  /** Starts afresh with the header alone: pass the AVPs to {@link #keep} while reading them. */
  public Envelope open(Message request) {
    return open(request.bytes(), request.offset());
  }

  /** Takes all of a {@link PackedEnvelope}. */
  void openPacked(byte[] bytes, int start, int proxyInfos, int end, boolean offersDoic) {
    open(bytes, start);
    this.offersDoic = offersDoic;
    keepSession(bytes, start + Message.HEADER_BYTES, proxyInfos - start - Message.HEADER_BYTES);
    if (end > proxyInfos) {
      proxyInfo = new MessageWriter().append(bytes, proxyInfos, end - proxyInfos);
    }
  }

  private Envelope open(byte[] bytes, int header) {
    proxiable = bytes[header + 4] & Message.PROXIABLE;
    commandCode = BigEndian.getInt(bytes, header + 4) & 0xffffff;
    applicationId = BigEndian.getInt(bytes, header + 8);
    hopByHopId = BigEndian.getInt(bytes, header + 12);
    endToEndId = BigEndian.getInt(bytes, header + 16);
    sessionBytes = 0;
    sessionId =
        sessionId.length > 4 * USUAL_SESSION_BYTES ? new byte[USUAL_SESSION_BYTES] : sessionId;
    offersDoic = false;
    proxyInfo = null;
    return this;
  }

  /** Takes the header, and the AVPs as far as they can be read. */
  public static Envelope of(Message request) {
    return new Envelope().open(request).keepAll(request);
  }

  public Envelope keepAll(Message request) {
    try {
      for (AvpReader avps = request.avps(); avps.next(); ) {
        keep(avps);
      }
      return this;
    } catch (DiameterException malformed) {
      return this;
    }
  }

  /** Keeps the whole AVP, which is given without its padding. */
  private void keepSession(byte[] bytes, int offset, int length) {
    sessionBytes = length + 3 & ~3;
    if (sessionBytes > sessionId.length) {
      sessionId = new byte[sessionBytes];
    }
    BigEndian.putInt(sessionId, sessionBytes - 4, 0);
    System.arraycopy(bytes, offset, sessionId, 0, length);
  }

  /** Keeps the reader's AVP if it is the Session-Id or a Proxy-Info, and notes DOIC. */
  public void keep(AvpReader avps) {
    if (avps.avp() == Avp.SESSION_ID && sessionBytes == 0) {
      keepSession(
          avps.array(), avps.offset(), avps.dataOffset() + avps.dataLength() - avps.offset());
    } else if (avps.avp() == Avp.PROXY_INFO) {
      if (proxyInfo == null) {
        proxyInfo = new MessageWriter();
      }
      proxyInfo.putEncoded(avps.encoded());
    } else if (avps.avp() == Avp.OC_SUPPORTED_FEATURES) {
      Application application = Application.find(applicationId);
      offersDoic = application != null && application.hasDoic();
    }
  }

  /** Whether the request had OC-Supported-Features, in an application that has that. */
  public boolean offersDoic() {
    return offersDoic;
  }

  public boolean isOf(Application application) {
    return applicationId == application.id();
  }

  public int hopByHopId() {
    return hopByHopId;
  }

  public int endToEndId() {
    return endToEndId;
  }

  /** A hash of the Session-Id's text. It is stored with a ULR, so it never changes. */
  public int sessionHash() {
    return sessionHash(sessionId, 0, sessionBytes);
  }

  static int sessionHash(byte[] bytes, int avp, int end) {
    int hash = 0;
    for (int at = avp + AVP_HEADER_BYTES; at < end; at += Integer.BYTES) {
      hash = Integer.rotateLeft((hash ^ BigEndian.getInt(bytes, at)) * 0x9e3779b1, 15);
    }
    return hash;
  }

  /** Brings what is held into the processor's cache. The sum means nothing. */
  public int fetch() {
    return sessionBytes + sessionId[USUAL_SESSION_BYTES / 2] + sessionId[USUAL_SESSION_BYTES - 1];
  }

  /** How much of the request is held. */
  public int heldBytes() {
    return sessionBytes + (proxyInfo == null ? 0 : proxyInfo.length());
  }

  /** Starts the answer: the header, Session-Id (first, by RFC 6733 8.8) and the result. */
  public MessageWriter beginAnswer(MessageWriter out, Result result) {
    int flags = proxiable | (result.isProtocolError() ? Message.ERROR : 0);
    return out.begin(flags, commandCode, applicationId, hopByHopId, endToEndId)
        .append(sessionId, 0, sessionBytes)
        .putResult(result);
  }

  /** Completes the answer, with every Proxy-Info in order. */
  public MessageWriter endAnswer(MessageWriter out) {
    return (proxyInfo == null ? out : out.putEncoded(proxyInfo.toBytes())).end();
  }
}
