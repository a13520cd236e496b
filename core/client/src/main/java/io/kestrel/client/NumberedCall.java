package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Fate;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Reaches a subscriber by MSISDN. The local directory is a hint, which the record confirms.
 *
 * <p>In a swap, the new SIM serves before the claim passes to it. So the old SIM's answer holds
 * only if the new one, which is asked afterwards, lacks the number.
 */
public abstract class NumberedCall extends Call {
  private final NodeClient client;
  private final long msisdn;
  private boolean fresh;
  private boolean finding;

  /** The last claim whose subscriber was asked. */
  private Answer.@Nullable Claim followed;

  private long holder;
  private long oldSim;

  /** The answer of a swap's old SIM, while its new one is asked. */
  private @Nullable Answer ofOldSim;

  private boolean oldSimMayHaveWritten;

  protected NumberedCall(NodeClient client, long msisdn) {
    this.client = client;
    this.msisdn = msisdn;
  }

  /** It must be refused as USER_UNKNOWN if this subscriber lacks the number. */
  protected abstract Request requestFor(long imsi);

  protected abstract void onResult(Answer answer);

  /** The subscriber whose answer the result is, if any was asked. */
  protected final long holder() {
    return holder;
  }

  public final void start(long arrivedNanos) {
    finding = true;
    client.call(this, new Request.FindNumber(msisdn, fresh), arrivedNanos);
  }

  /**
   * Stands for a {@linkplain FlatCalls flat call} that has asked the local directory.
   *
   * @param hint what that said, if its subscriber is being asked
   */
  public final Call resume(Answer.@Nullable Claim hint) {
    finding = hint == null;
    followed = hint;
    holder = hint == null ? Digits.NONE : hint.imsi();
    return this;
  }

  @Override
  protected final void onAnswer(Request answered, Answer answer) {
    if (finding && answer instanceof Answer.Claim claim) {
      finding = false;
      if (claim.imsi() != Digits.NONE && !claim.equals(followed)) {
        followed = claim;
        ask(claim.imsi());
      } else if (fresh) {
        // A claim that has not changed stood while its subscriber lacked the number.
        onResult((client.doubtsNumbers() ? Refusal.BUSY : Refusal.USER_UNKNOWN).answer());
      } else {
        findAfresh();
      }
    } else if (finding) {
      onResult(answer);
    } else if (Refusal.USER_UNKNOWN.matches(answer)) {
      onLacksTheNumber();
    } else if (successor != Digits.NONE) {
      oldSim = holder;
      ofOldSim = answer;
      oldSimMayHaveWritten |= Fate.mayHaveWritten(answered, answer);
      ask(successor);
    } else {
      conclude(answer);
    }
  }

  private void ask(long imsi) {
    holder = imsi;
    client.call(this, requestFor(imsi), arrivedNanos);
  }

  private void onLacksTheNumber() {
    if (ofOldSim == null) {
      findAfresh();
    } else {
      holder = oldSim;
      conclude(ofOldSim);
    }
  }

  private void conclude(Answer answer) {
    onResult(oldSimMayHaveWritten ? Fate.afterAWrite(answer) : answer);
  }

  private void findAfresh() {
    fresh = true;
    start(arrivedNanos);
  }
}
