package io.kestrel.agent.messages;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;

/** Starts our answers. */
public final class AnswerEncoder {
  private final byte[] origin;

  /** {@code origin} is the HSS's Origin-Host and Origin-Realm. */
  public AnswerEncoder(byte[] origin) {
    this.origin = origin;
  }

  /** Starts an answer with the AVPs that all have. A protocol error has fewer (RFC 6733 7.2). */
  public void begin(MessageWriter out, Envelope envelope, Result result) {
    envelope.beginAnswer(out, result);
    if (!result.isProtocolError()) {
      if (envelope.isOf(Application.CX)) {
        out.putApplication(Application.CX); // S6a and S6c only allow what these demand.
      } else if (envelope.isOf(Application.SH)) {
        out.putApplication(Application.SH);
      } else if (envelope.isOf(Application.SWX)) {
        out.putApplication(Application.SWX);
      }
      out.putNoStateMaintained();
    }
    out.putEncoded(origin);
  }

  /** For an answer without its application's body. SWx demands the User-Name even there. */
  public static void putBareBody(MessageWriter out, Envelope envelope, Result result, long imsi) {
    if (envelope.isOf(Application.SWX) && !result.isProtocolError() && imsi != Digits.NONE) {
      DigitAvps.putText(out, Avp.USER_NAME, imsi);
    }
  }
}
