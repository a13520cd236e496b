package io.kestrel.state.eps;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.MwdStatus;
import io.kestrel.protocol.RouteReply;
import io.kestrel.protocol.ServingNode;
import org.jspecify.annotations.Nullable;

/** The answer to an SRR. It is reused, and lasts until the next SRR of its partition. */
public final class TextRoute implements Encodable {
  long imsi;
  long msisdn;
  int status;
  int mpsPriority;
  boolean namesCentre;

  /** An answer that names no MME and no absence. */
  private @Nullable Answer other;

  /** Null if the phone is absent. */
  private @Nullable ServingNode mme;

  private int absence;

  TextRoute() {}

  /** Whether the SRR must go through the log, to store its SMS centre. */
  public boolean mustStore() {
    return other == null
        && mme == null
        && namesCentre
        && (status & MwdStatus.SC_ADDRESS_NOT_INCLUDED) != 0;
  }

  public Answer toAnswer() {
    if (other != null) {
      return other;
    }
    return mme == null
        ? new Answer.Absent(imsi, msisdn, absence, status, mpsPriority)
        : new Answer.SmsRoute(imsi, msisdn, mme, absence, status, mpsPriority);
  }

  @Override
  public void encode(Encoder out) {
    if (mme != null) {
      RouteReply.put(out, imsi, msisdn, mme, absence, status, mpsPriority);
    } else {
      toAnswer().encode(out);
    }
  }

  TextRoute to(ServingNode serving, int storedAbsence) {
    return is(null, serving, storedAbsence);
  }

  TextRoute absent(int reason) {
    return is(null, null, reason);
  }

  TextRoute is(Answer answer) {
    return is(answer, null, 0);
  }

  private TextRoute is(@Nullable Answer answer, @Nullable ServingNode serving, int reason) {
    other = answer;
    mme = serving;
    absence = reason;
    return this;
  }
}
