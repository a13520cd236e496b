package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;

/** Reaches a subscriber by MSISDN. The local directory is a hint, which the record confirms. */
public abstract class NumberedCall extends Call {
  private final NodeClient client;
  private final long msisdn;
  private boolean fresh;
  private boolean finding;

  /** Whether the current directory was read while it may have lacked the number. */
  private boolean inDoubt;

  protected NumberedCall(NodeClient client, long msisdn) {
    this.client = client;
    this.msisdn = msisdn;
  }

  /** It must be refused as USER_UNKNOWN if this subscriber lacks the number. */
  protected abstract Request requestFor(long imsi);

  protected abstract void onResult(Answer answer);

  public final void start(long arrivedNanos) {
    finding = true;
    client.call(this, new Request.FindNumber(msisdn, fresh), arrivedNanos);
  }

  @Override
  protected final void onAnswer(Answer answer) {
    if (finding && answer instanceof Answer.Claim claim) {
      finding = false;
      inDoubt = fresh && client.doubtsNumbers();
      if (claim.imsi() == Digits.NONE) {
        onAnswer(Refusal.USER_UNKNOWN.answer());
      } else {
        client.call(this, requestFor(claim.imsi()), arrivedNanos);
      }
    } else if (!fresh && Refusal.USER_UNKNOWN.matches(answer)) {
      fresh = true;
      start(arrivedNanos);
    } else {
      onResult(inDoubt && Refusal.USER_UNKNOWN.matches(answer) ? Refusal.BUSY.answer() : answer);
    }
  }
}
