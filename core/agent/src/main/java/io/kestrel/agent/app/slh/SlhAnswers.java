package io.kestrel.agent.app.slh;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.Results;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The answer to one RIR (TS 29.173 5.2.1.2). */
final class SlhAnswers implements Asked {
  private static final Result ABSENT_USER = Result.tgpp(4201);

  @Nullable AgentSettings settings;
  boolean byNumber;

  @Override
  public Command command() {
    return Command.LCS_ROUTING_INFO;
  }

  @Override
  public Handler.Work work() {
    return Handler.Work.ROUTING;
  }

  /** While an IMSI is routed away, only the other HSS knows its MME. */
  @Override
  public Result resultOf(Answer answer) {
    var found = (ServingAnswer.Located) answer;
    if (Objects.requireNonNull(settings).routesAway(found.imsi())) {
      return Result.UNABLE_TO_DELIVER;
    }
    return found.mme() == null && found.aaaServer() == null ? ABSENT_USER : Result.SUCCESS;
  }

  /** A number that is not ours may be one that has yet to move. */
  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    boolean mayBeElsewhere =
        reason == Refusal.USER_UNKNOWN
            && byNumber
            && Objects.requireNonNull(settings).routes().stream().anyMatch(Route::isByImsi);
    return mayBeElsewhere ? fateUnknown : Results.of(reason, busy, fateUnknown);
  }

  @Override
  public void putBody(MessageWriter out, Answer answer) {
    if (!(answer instanceof ServingAnswer.Located found) || !resultOf(found).isSuccess()) {
      return;
    }
    DigitAvps.putText(out, Avp.USER_NAME, found.imsi());
    if (found.msisdn() != Digits.NONE) {
      DigitAvps.putTbcd(out, Avp.MSISDN, found.msisdn());
    }
    if (found.mme() != null) {
      out.beginGroup(Avp.SERVING_NODE)
          .putOctets(Avp.MME_NAME, found.mme().nameOctets())
          .putOctets(Avp.MME_REALM, found.mme().realmOctets())
          .endGroup();
    }
    if (found.aaaServer() != null) {
      out.beginGroup(found.mme() == null ? Avp.SERVING_NODE : Avp.ADDITIONAL_SERVING_NODE)
          .putOctets(Avp.AAA_SERVER_NAME, found.aaaServer().nameOctets())
          .endGroup();
    }
  }
}
