package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.Results;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscription;

/**
 * The answers to one kind of request from an MME.
 *
 * @param features whether the request had Supported-Features
 */
record S6aAnswers(S6aCommand kind, boolean features, S6a app) implements Asked {
  private static final int SEPARATION_INDICATION = 1;
  private static final int REGISTERED_FOR_SMS = 1 << 1;
  private static final int FREEZE_M_TMSI = 1;
  private static final int ODB_ALL_APN = 2;
  private static final byte[] PLAIN_ULA = ulaBeginning(new byte[0], 0);
  private static final byte[] FEATURED_ULA = ulaBeginning(Features.OURS, 0);

  /** TS 29.272 7.3.10: a message announces the features that it uses. */
  private static final byte[] SMS_ULA = ulaBeginning(Features.OURS, REGISTERED_FOR_SMS);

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
    return Result.SUCCESS;
  }

  @Override
  public Result resultOf(Refusal reason, Result busy, Result fateUnknown) {
    return switch (kind) {
      case AIR ->
          Results.of(
              reason,
              Result.AUTHENTICATION_DATA_UNAVAILABLE,
              Result.AUTHENTICATION_DATA_UNAVAILABLE);
      case ULR ->
          reason == Refusal.BARRED
              ? Result.ROAMING_NOT_ALLOWED
              : Results.of(reason, busy, fateUnknown);
      // TS 29.272 5.2.1.3.3: another node's purge succeeds, with nothing frozen.
      case PUR ->
          reason == Refusal.NOT_SERVING_NODE
              ? Result.SUCCESS
              : Results.of(reason, busy, fateUnknown);
      case NOR -> Results.of(reason, busy, fateUnknown);
    };
  }

  @Override
  public void putBody(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.Vectors vectors) {
      putAia(out, vectors.bytes(), vectors.start(), vectors.eutranBytes(), vectors.utranBytes());
    } else if (answer instanceof Answer.Registered(Subscription subscription)) {
      beginUla(out, subscription.registeredForSms());
      app.subscriptions.put(out, subscription);
    } else {
      putFeatures(out);
      // 5420 goes without a diagnostic: "no GPRS data" has the SIM give EPS up (TS 29.272 annex A).
      if (kind == S6aCommand.ULR && Refusal.BARRED.matches(answer)) {
        out.putInt32(Avp.ERROR_DIAGNOSTIC, ODB_ALL_APN);
      } else if (kind == S6aCommand.PUR) {
        putPua(out, answer);
      }
    }
  }

  void putAia(MessageWriter out, byte[] vectors, int start, int eutranBytes, int utranBytes) {
    putFeatures(out);
    out.beginGroup(Avp.AUTHENTICATION_INFO);
    VectorTemplate.E_UTRAN.put(out, vectors, start, eutranBytes);
    if (utranBytes > 0) {
      VectorTemplate.UTRAN.put(out, vectors, start + eutranBytes, utranBytes);
    }
    out.endGroup();
  }

  /** Writes all that comes before the Subscription-Data. */
  void beginUla(MessageWriter out, boolean registeredForSms) {
    out.putEncoded(registeredForSms ? SMS_ULA : features ? FEATURED_ULA : PLAIN_ULA);
  }

  private static byte[] ulaBeginning(byte[] features, int flags) {
    return new MessageWriter(Application.S6A)
        .putEncoded(features)
        .putInt32(Avp.ULA_FLAGS, SEPARATION_INDICATION | flags)
        .toBytes();
  }

  private void putFeatures(MessageWriter out) {
    if (features) {
      out.putEncoded(Features.OURS);
    }
  }

  private static void putPua(MessageWriter out, Answer answer) {
    if (answer instanceof Answer.Done) {
      out.putInt32(Avp.PUA_FLAGS, FREEZE_M_TMSI);
    } else if (Refusal.NOT_SERVING_NODE.matches(answer)) {
      out.putInt32(Avp.PUA_FLAGS, 0);
    }
  }
}
