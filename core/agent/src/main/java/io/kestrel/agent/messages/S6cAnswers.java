package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;

/** The bodies of the answers to an SMS centre. */
final class S6cAnswers {
  private S6cAnswers() {}

  static void putSra(MessageWriter out, Asked asked, Answer answer) {
    if (answer instanceof Answer.SmsRoute route) {
      if (asked.identityDigits() > 0) {
        putIdentity(out, asked, route.imsi());
      } else {
        putRoute(out, route);
      }
    } else if (answer instanceof Answer.Absent absent) {
      if (asked.identityDigits() > 0) {
        putIdentity(out, asked, absent.imsi());
      } else {
        putAbsence(out, absent);
      }
    }
  }

  /** The digits that were not asked for become zeros. */
  private static void putIdentity(MessageWriter out, Asked asked, long imsi) {
    String digits = Digits.unpack(imsi);
    int shown = Math.min(asked.identityDigits(), digits.length());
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
