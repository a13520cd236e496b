package io.kestrel.agent.messages;

import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;

/** Writes the AVPs of our answers, behind their result. */
public final class AnswerEncoder {
  private final byte[] origin;
  private final SubscriptionEncoder subscriptions;

  /** {@code origin} is the HSS's Origin-Host and Origin-Realm. */
  public AnswerEncoder(byte[] origin, SubscriptionEncoder subscriptions) {
    this.origin = origin;
    this.subscriptions = subscriptions;
  }

  /** Starts an answer with the AVPs that all have. A protocol error has fewer (RFC 6733 7.2). */
  public void begin(MessageWriter out, Envelope envelope, Result result) {
    envelope.beginAnswer(out, result);
    if (!result.isProtocolError()) {
      out.putNoStateMaintained();
    }
    out.putEncoded(origin);
  }

  public void putBody(MessageWriter out, Asked asked, Answer answer) {
    asked.handler().putBody(out, asked, answer, subscriptions);
  }
}
