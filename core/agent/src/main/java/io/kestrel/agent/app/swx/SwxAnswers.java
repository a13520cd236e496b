package io.kestrel.agent.app.swx;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.AuthDataItem;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.Results;
import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.Subscription;

/**
 * The answer to one request from an AAA server.
 *
 * @param scheme a MAR's, as it is spelt in the answer; empty if we lack it
 */
record SwxAnswers(Command command, long imsi, String scheme) implements Asked {
  private static final Result ALREADY_REGISTERED = Result.tgpp(5005);
  private static final Result SCHEME_NOT_SUPPORTED = Result.tgpp(5006);
  private static final Result NO_NON_3GPP_SUBSCRIPTION = Result.tgpp(5450);

  @Override
  public Handler.Work work() {
    return Swx.workOf(command);
  }

  @Override
  public Result resultOf(Answer answer) {
    return answer instanceof ImsAnswer other && other.outcome().isFailure()
        ? ALREADY_REGISTERED
        : Result.SUCCESS;
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    if (command == Command.AAA_AUTH && scheme.isEmpty()) {
      return SCHEME_NOT_SUPPORTED;
    }
    return reason == Refusal.BARRED || reason == Refusal.NO_EPS_SUBSCRIPTION
        ? NO_NON_3GPP_SUBSCRIPTION
        : Results.of(reason, busy, fateUnknown);
  }

  /** The grammar demands the User-Name of a refusal too. */
  @Override
  public void putBody(MessageWriter out, Answer answer) {
    DigitAvps.putText(out, Avp.USER_NAME, imsi);
    switch (answer) {
      case Answer.Vectors vectors -> putVectors(out, vectors);
      case ServingAnswer.AaaProfile(Subscription profile) -> Non3gppUserData.put(out, profile);
      case ImsAnswer other when !other.serverName().isEmpty() ->
          out.putText(Avp.AAA_SERVER_NAME, other.serverName());
      default -> {}
    }
  }

  private void putVectors(MessageWriter out, Answer.Vectors vectors) {
    int count = vectors.utranBytes() / Vector.BYTES;
    out.putInt32(Avp.SIP_NUMBER_AUTH_ITEMS, count);
    for (int i = 0; i < count; i++) {
      out.beginGroup(Avp.SIP_AUTH_DATA_ITEM).putInt32(Avp.SIP_ITEM_NUMBER, i + 1);
      AuthDataItem.putMembers(out, scheme, vectors.bytes(), vectors.start() + i * Vector.BYTES)
          .endGroup();
    }
  }
}
