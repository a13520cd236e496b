package io.kestrel.agent.app.s6c;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.FeatureLists;
import io.kestrel.agent.messages.Results;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RouteReply;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import org.jspecify.annotations.Nullable;

/**
 * The answers to one kind of request from an SMS centre.
 *
 * @param identityDigits for an SRR that intends no delivery, how much of the IMSI it wants; else 0
 */
record S6cAnswers(S6cCommand kind, int identityDigits, boolean knowsSmsfs) implements Asked {
  private static final int ONLY_MCC_MNC = 1;
  private static final int MCC_MNC_DIGITS = 6;
  private static final int MPS_FOR_MESSAGING = 1 << 2; // TS 29.272 7.3.131
  private static final S6cAnswers ROUTE = new S6cAnswers(S6cCommand.SRR, 0, false);
  private static final S6cAnswers ROUTE_ON_5G = new S6cAnswers(S6cCommand.SRR, 0, true);
  private static final S6cAnswers REPORT = new S6cAnswers(S6cCommand.RDR, 0, false);

  static S6cAnswers of(S6cCommand kind, S6cFields fields) {
    return switch (kind) {
      case SRR ->
          fields.has(Avp.SM_DELIVERY_NOT_INTENDED)
              ? new S6cAnswers(
                  kind,
                  fields.deliveryNotIntended == ONLY_MCC_MNC ? MCC_MNC_DIGITS : Digits.MAX_DIGITS,
                  false)
              : fields.knowsSmsfs ? ROUTE_ON_5G : ROUTE;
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
      case RDR -> putRda(out, answer);
    }
  }

  void putSra(MessageWriter out, RouteReply route) {
    putSra(out, route.imsi, route.msisdn, route.mme, null, route.mwdStatus, route.absence);
    putPriority(out, route.mpsPriority);
  }

  /** TS 29.338 table 5.2.1.1-2, in the order of 5.3.2.4. */
  private void putSra(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.SmsRoute route) {
      putSra(
          out, route.imsi(), route.msisdn(), route.mme(), null, route.mwdStatus(), route.absence());
      putPriority(out, route.mpsPriority());
    } else if (answer instanceof Answer.Absent absent) {
      putSra(out, absent.imsi(), absent.msisdn(), null, null, absent.mwdStatus(), absent.absence());
      putPriority(out, absent.mpsPriority());
    } else if (answer instanceof ServingAnswer.ViaGateway route) {
      putSra(
          out,
          route.imsi(),
          route.msisdn(),
          null,
          route.gateway(),
          route.mwdStatus(),
          Absence.UNEXPLAINED);
      putPriority(out, route.mpsPriority());
    } else if (answer instanceof ServingAnswer.ViaSmsf route) {
      putSra(out, route);
    }
  }

  /** For a centre that knows of no SMSFs, one stands in the place of a missing MME. */
  private void putSra(MessageWriter out, ServingAnswer.ViaSmsf route) {
    NodeRegistration smsf = route.smsf();
    ServingNode mme =
        route.mme() == null && !knowsSmsfs ? smsf.host().asMme(smsf.number()) : route.mme();
    if (knowsSmsfs) {
      FeatureLists.put(out, 1, S6cFields.SMSF_SUPPORT);
    }
    putSra(out, route.imsi(), route.msisdn(), mme, null, route.mwdStatus(), Absence.UNEXPLAINED);
    if (knowsSmsfs) {
      out.beginGroup(Avp.SMSF_3GPP_ADDRESS);
      if (smsf.number() != Digits.NONE) {
        DigitAvps.putTbcd(out, Avp.SMSF_3GPP_NUMBER, smsf.number());
      }
      out.putOctets(Avp.SMSF_3GPP_NAME, smsf.host().nameOctets())
          .putOctets(Avp.SMSF_3GPP_REALM, smsf.host().realmOctets())
          .endGroup();
    }
    putPriority(out, route.mpsPriority());
  }

  /** TS 29.338 5.2.1.3: for a subscriber whose texts have priority. */
  private void putPriority(MessageWriter out, int mpsPriority) {
    if (identityDigits == 0 && (mpsPriority & MPS_FOR_MESSAGING) != 0) {
      out.putInt32(Avp.MPS_PRIORITY, mpsPriority);
    }
  }

  private void putSra(
      MessageWriter out,
      long imsi,
      long msisdn,
      @Nullable ServingNode mme,
      @Nullable NodeRegistration gateway,
      int mwdStatus,
      int absence) {
    if (identityDigits > 0) {
      putIdentity(out, imsi);
      putNumber(out, msisdn);
      return;
    }
    DigitAvps.putText(out, Avp.USER_NAME, imsi);
    if (gateway != null) {
      DigitAvps.putTbcd(out.beginGroup(Avp.SERVING_NODE), Avp.IP_SM_GW_NUMBER, gateway.number())
          .putOctets(Avp.IP_SM_GW_NAME, gateway.host().nameOctets())
          .putOctets(Avp.IP_SM_GW_REALM, gateway.host().realmOctets())
          .endGroup();
    }
    putServingNode(out, mme);
    putNumber(out, msisdn);
    out.putInt32(Avp.MWD_STATUS, mwdStatus);
    if (absence != Absence.UNEXPLAINED) {
      out.putInt32(Avp.MME_ABSENT_USER_DIAGNOSTIC_SM, absence);
    }
  }

  /** TS 29.338 table 5.2.3.1-2. */
  private static void putRda(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.Reported reported) {
      putNumber(out, reported.msisdn());
      putServingNode(out, reported.otherMme());
    }
  }

  /** The digits that were not asked for become zeros. */
  private void putIdentity(MessageWriter out, long imsi) {
    String digits = Digits.unpack(imsi);
    int shown = Math.min(identityDigits, digits.length());
    out.putText(Avp.USER_NAME, digits.substring(0, shown) + "0".repeat(digits.length() - shown));
  }

  private static void putServingNode(MessageWriter out, @Nullable ServingNode mme) {
    if (mme != null) {
      out.beginGroup(Avp.SERVING_NODE)
          .putOctets(Avp.MME_NAME, mme.host().nameOctets())
          .putOctets(Avp.MME_REALM, mme.host().realmOctets());
      if (mme.smsNumber() != Digits.NONE) {
        DigitAvps.putTbcd(out, Avp.MME_NUMBER_FOR_MT_SMS, mme.smsNumber());
      }
      out.endGroup();
    }
  }

  /** A centre matches our alerts by this number. */
  private static void putNumber(MessageWriter out, long msisdn) {
    if (msisdn != Digits.NONE) {
      DigitAvps.putTbcd(out.beginGroup(Avp.USER_IDENTIFIER), Avp.MSISDN, msisdn).endGroup();
    }
  }
}
