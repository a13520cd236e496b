package io.kestrel.agent.messages;

import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscription;

/** The bodies of the answers to an MME. */
final class S6aAnswers {
  private static final int SEPARATION_INDICATION = 1;
  private static final int REGISTERED_FOR_SMS = 1 << 1;
  private static final int FREEZE_M_TMSI = 1;
  private static final int ODB_ALL_APN = 2;

  private S6aAnswers() {}

  static void putAia(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.Vectors vectors) {
      putVectors(out, vectors);
    }
  }

  /** 5420 goes without a diagnostic: "no GPRS data" has the SIM give EPS up (TS 29.272 annex A). */
  static void putUla(MessageWriter out, Answer answer, SubscriptionEncoder subscriptions) {
    if (answer instanceof Answer.Registered(Subscription subscription)) {
      out.putInt32(
          Avp.ULA_FLAGS,
          SEPARATION_INDICATION | (subscription.registeredForSms() ? REGISTERED_FOR_SMS : 0));
      subscriptions.put(out, subscription);
    } else if (Refusal.BARRED.matches(answer)) {
      out.putInt32(Avp.ERROR_DIAGNOSTIC, ODB_ALL_APN);
    }
  }

  static void putPua(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.Done) {
      out.putInt32(Avp.PUA_FLAGS, FREEZE_M_TMSI);
    } else if (Refusal.NOT_SERVING_NODE.matches(answer)) {
      out.putInt32(Avp.PUA_FLAGS, 0);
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
}
