package io.kestrel.agent.messages;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;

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
}
