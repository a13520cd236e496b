package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/** Reaches a subscriber by MSISDN. The local directory is a hint, which the record confirms. */
public abstract class NumberedCall extends Call {
  private final NodeClient client;
  private final long msisdn;
  private boolean fresh;
  private boolean finding;

  /** The last claim whose subscriber was asked. */
  private Answer.@Nullable Claim followed;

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
      if (claim.imsi() != Digits.NONE && !claim.equals(followed)) {
        followed = claim;
        client.call(this, requestFor(claim.imsi()), arrivedNanos);
      } else if (fresh) {
        // A claim that has not changed stood while its subscriber lacked the number.
        onResult((client.doubtsNumbers() ? Refusal.BUSY : Refusal.USER_UNKNOWN).answer());
      } else {
        findAfresh();
      }
    } else if (!finding && Refusal.USER_UNKNOWN.matches(answer)) {
      findAfresh();
    } else {
      onResult(answer);
    }
  }

  private void findAfresh() {
    fresh = true;
    start(arrivedNanos);
  }
}
