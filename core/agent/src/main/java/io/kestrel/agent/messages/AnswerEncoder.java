package io.kestrel.agent.messages;

import io.kestrel.aka.Vector;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscription;

/** Writes the AVPs of our answers, behind their result. */
public final class AnswerEncoder {
  private static final int SEPARATION_INDICATION = 1;
  private static final int REGISTERED_FOR_SMS = 1 << 1;
  private static final int FREEZE_M_TMSI = 1;
  private static final int ODB_ALL_APN = 2;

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
    // TS 29.272 7.3.10: a message announces the features that it uses.
    if ((asked.features() && asked.command().application() == Application.S6A)
        || (answer instanceof Answer.Registered(Subscription told) && told.registeredForSms())) {
      out.putEncoded(Features.OURS);
    }
    switch (answer) {
      case Answer.Vectors vectors -> putVectors(out, vectors);
      case Answer.Registered(Subscription subscription) -> {
        out.putInt32(
            Avp.ULA_FLAGS,
            SEPARATION_INDICATION | (subscription.registeredForSms() ? REGISTERED_FOR_SMS : 0));
        subscriptions.put(out, subscription);
      }
      case Answer.SmsRoute route when asked.identityDigits() > 0 ->
          putIdentity(out, asked, route.imsi());
      case Answer.Absent absent when asked.identityDigits() > 0 ->
          putIdentity(out, asked, absent.imsi());
      case Answer.SmsRoute route -> putRoute(out, route);
      case Answer.Absent absent -> putAbsence(out, absent);
      case Answer.Refused(Refusal reason) -> putRefusal(out, asked.command(), reason);
      default -> {
        if (asked.command() == Command.PURGE_UE) {
          out.putInt32(Avp.PUA_FLAGS, FREEZE_M_TMSI);
        }
      }
    }
  }

  /** 5420 goes without a diagnostic: "no GPRS data" has the SIM give EPS up (TS 29.272 annex A). */
  private static void putRefusal(MessageWriter out, Command command, Refusal reason) {
    if (reason == Refusal.NOT_SERVING_NODE && command == Command.PURGE_UE) {
      out.putInt32(Avp.PUA_FLAGS, 0);
    } else if (reason == Refusal.BARRED && command == Command.UPDATE_LOCATION) {
      out.putInt32(Avp.ERROR_DIAGNOSTIC, ODB_ALL_APN);
    }
  }

  private static void putVectors(MessageWriter out, Answer.Vectors vectors) {
    out.beginGroup(Avp.AUTHENTICATION_INFO);
    byte[] bytes = vectors.bytes();
    int at = vectors.start();
    for (int item = 1; item <= vectors.eutranBytes() / Vector.BYTES; item++, at += Vector.BYTES) {
      beginVector(out, Avp.E_UTRAN_VECTOR, item, bytes, at)
          .putOctets(Avp.KASME, bytes, at + Vector.KEYS, 32)
          .endGroup();
    }
    for (int item = 1; item <= vectors.utranBytes() / Vector.BYTES; item++, at += Vector.BYTES) {
      beginVector(out, Avp.UTRAN_VECTOR, item, bytes, at)
          .putOctets(Avp.CONFIDENTIALITY_KEY, bytes, at + Vector.KEYS, 16)
          .putOctets(Avp.INTEGRITY_KEY, bytes, at + Vector.KEYS + 16, 16)
          .endGroup();
    }
    out.endGroup();
  }

  private static MessageWriter beginVector(
      MessageWriter out, Avp kind, int item, byte[] vectors, int at) {
    return out.beginGroup(kind)
        .putInt32(Avp.ITEM_NUMBER, item)
        .putOctets(Avp.RAND, vectors, at, 16)
        .putOctets(Avp.XRES, vectors, at + Vector.XRES, 8)
        .putOctets(Avp.AUTN, vectors, at + Vector.AUTN, 16);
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
