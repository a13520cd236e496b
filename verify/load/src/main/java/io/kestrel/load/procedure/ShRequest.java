package io.kestrel.load.procedure;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Refusals;
import io.kestrel.check.ShMessages;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;
import java.util.function.Consumer;

/** A UDR, PUR or SNR. */
public final class ShRequest extends Exchange {
  private static final int VOICE_SUPPORTED = 1;
  private static final int VOICE_UNKNOWN = 2;

  private final Command command;
  private final Consumer<MessageWriter> body;

  /** The document that it writes, or has read. */
  private int value;

  private ShRequest(
      Pool pool,
      Client server,
      int subscriber,
      Kind kind,
      Procedure procedure,
      Consumer<MessageWriter> body) {
    super(pool, server, subscriber, kind, procedure);
    this.body = body;
    command =
        switch (kind) {
          case SH_PUR -> Command.PROFILE_UPDATE;
          case SNR -> Command.SUBSCRIBE_NOTIFICATIONS;
          default -> Command.USER_DATA;
        };
  }

  /** Asks how a call can be delivered. The MME that the answer names is checked as an SRR's is. */
  public static ShRequest tads(Pool pool, Client server, int subscriber) {
    return new ShRequest(
        pool,
        server,
        subscriber,
        Kind.TADS,
        Procedure.QUERY,
        out ->
            ShMessages.udr(out, subscriber, ShMessages.T_ADS)
                .putInt32(Avp.DATA_REFERENCE, ShMessages.LOCATION));
  }

  /** Asks for the number, the STN-SR and the serving MME, all of which the HSS has itself. */
  public static ShRequest profile(Pool pool, Client server, int subscriber) {
    return new ShRequest(
        pool,
        server,
        subscriber,
        Kind.UDR,
        Procedure.QUERY,
        out ->
            ShMessages.udr(out, subscriber, ShMessages.MSISDN)
                .putInt32(Avp.DATA_REFERENCE, ShMessages.STN_SR)
                .putInt32(Avp.DATA_REFERENCE, ShMessages.LOCATION)
                .putInt32(Avp.SERVING_NODE_INDICATION, 0));
  }

  public static ShRequest pull(Pool pool, Client server, int subscriber) {
    return new ShRequest(
        pool,
        server,
        subscriber,
        Kind.UDR,
        Procedure.READ_REPOSITORY,
        out -> ShMessages.udr(out, subscriber));
  }

  public static ShRequest subscribe(Pool pool, Client server, int subscriber) {
    return new ShRequest(
        pool,
        server,
        subscriber,
        Kind.SNR,
        Procedure.SUBSCRIBE,
        out -> ShMessages.snr(out, subscriber));
  }

  /** A PUR that replaces the document which this request has read. */
  public ShRequest update(Client server) {
    int next = ShMessages.value(pool.random().nextInt(), ShMessages.sequenceNumber(value) + 1);
    var pur =
        new ShRequest(
            pool,
            server,
            subscriber,
            Kind.SH_PUR,
            Procedure.WRITE_REPOSITORY,
            out -> ShMessages.pur(out, subscriber, next));
    pur.value = next;
    return pur;
  }

  public boolean foundDocument() {
    return value != Event.ABSENT;
  }

  @Override
  protected Command command() {
    return command;
  }

  @Override
  protected void write(MessageWriter out) {
    body.accept(out);
  }

  @Override
  protected void transmitting(int site) {
    if (call == NO_CALL) {
      call = pool.begin(procedure, subscriber, value, site);
    }
  }

  @Override
  void read(Message answer, Result result, long call) {
    if (procedure == Procedure.READ_REPOSITORY) {
      value = ShMessages.valueIn(answer);
    }
    pool.end(call, Outcome.SUCCESS, procedure == Procedure.QUERY ? mmeIn(answer) : value);
  }

  /** The lab's servers are also CSCFs, and so get 5012 whether or not anything has happened. */
  @Override
  Outcome outcomeOf(Message answer, Result failure) {
    if (failure.equals(ShMessages.OUT_OF_SYNC)) {
      return Outcome.REFUSED;
    }
    return failure.equals(Result.UNABLE_TO_COMPLY) && Refusals.isPassing(answer)
        ? Outcome.IN_DOUBT
        : super.outcomeOf(answer, failure);
  }

  /** Every simulated MME supports voice. */
  private int mmeIn(Message answer) {
    String xml = ShMessages.dataIn(answer);
    boolean attached = xml.contains("<MMEName>");
    int voice = ShMessages.numberAfter("<IMSVoiceOverPSSessionSupport>", xml);
    if (attached && voice == VOICE_UNKNOWN) {
      pool.meter().ledger().count("T-ADS unknown");
    } else if (voice != Event.ABSENT && attached != (voice == VOICE_SUPPORTED)) {
      throw new DiameterException(Result.INVALID_AVP_VALUE);
    }
    int mme = ShMessages.numberAfter("<MMEName>" + Identities.MME_PREFIX, xml);
    return attached && mme == Event.ABSENT ? Event.MAX_MME : mme;
  }
}
