package io.kestrel.agent.app.s6c;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.Results;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;

/**
 * The answers to one kind of request from an SMS centre.
 *
 * @param identityDigits for an SRR that intends no delivery, how much of the IMSI it wants; else 0
 */
record S6cAnswers(S6cCommand kind, int identityDigits) implements Asked {
  private static final int ONLY_MCC_MNC = 1;
  private static final int MCC_MNC_DIGITS = 6;
  private static final S6cAnswers ROUTE = new S6cAnswers(S6cCommand.SRR, 0);
  private static final S6cAnswers REPORT = new S6cAnswers(S6cCommand.RDR, 0);

  static S6cAnswers of(S6cCommand kind, S6cFields fields) {
    return switch (kind) {
      case SRR ->
          fields.has(Avp.SM_DELIVERY_NOT_INTENDED)
              ? new S6cAnswers(
                  kind,
                  fields.deliveryNotIntended == ONLY_MCC_MNC ? MCC_MNC_DIGITS : Digits.MAX_DIGITS)
              : ROUTE;
      case RDR -> REPORT;
    };
  }

  @Override
  public Command command() {
    return kind.command;
  }

  @Override
  public Handler.Work work() {
    return kind.work;
  }

  @Override
  public Result resultOf(Answer answer) {
    return answer instanceof Answer.Absent && identityDigits == 0
        ? Result.ABSENT_USER
        : Result.SUCCESS;
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    return Results.of(reason, busy, fateUnknown);
  }

  @Override
  public void putBody(MessageWriter out, Answer answer) {
    switch (kind) {
      case SRR -> putSra(out, answer);
      case RDR -> {}
    }
  }

  private void putSra(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.SmsRoute route) {
      if (identityDigits > 0) {
        putIdentity(out, route.imsi());
      } else {
        putRoute(out, route);
      }
    } else if (answer instanceof Answer.Absent absent) {
      if (identityDigits > 0) {
        putIdentity(out, absent.imsi());
      } else {
        putAbsence(out, absent);
      }
    }
  }

  /** The digits that were not asked for become zeros. */
  private void putIdentity(MessageWriter out, long imsi) {
    String digits = Digits.unpack(imsi);
    int shown = Math.min(identityDigits, digits.length());
    out.putText(Avp.USER_NAME, digits.substring(0, shown) + "0".repeat(digits.length() - shown));
  }

  private static void putRoute(MessageWriter out, Answer.SmsRoute route) {
    DigitAvps.putText(out, Avp.USER_NAME, route.imsi())
        .beginGroup(Avp.SERVING_NODE)
        .putOctets(Avp.MME_NAME, route.mme().host().nameOctets())
        .putOctets(Avp.MME_REALM, route.mme().host().realmOctets());
    DigitAvps.putTbcd(out, Avp.MME_NUMBER_FOR_MT_SMS, route.mme().smsNumber())
        .endGroup()
        .putInt32(Avp.MWD_STATUS, route.mwdStatus());
  }

  private static void putAbsence(MessageWriter out, Answer.Absent absent) {
    DigitAvps.putText(out, Avp.USER_NAME, absent.imsi())
        .putInt32(Avp.MWD_STATUS, absent.mwdStatus());
    if (absent.absence() != Absence.UNEXPLAINED) {
      out.putInt32(Avp.MME_ABSENT_USER_DIAGNOSTIC_SM, absent.absence());
    }
  }
}
