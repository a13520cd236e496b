package io.kestrel.load.procedure;

import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Refusals;
import io.kestrel.check.Sims;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;
import java.util.function.Consumer;

/** A UAR, MAR, SAR or LIR. */
public final class CxRequest extends Exchange {
  private final Command command;
  private final Consumer<MessageWriter> body;
  private boolean hasAuts;
  private byte[] vector = {};
  private long sqn = Sims.FORGED;

  private CxRequest(
      Pool pool,
      Client cscf,
      int subscriber,
      Kind kind,
      Procedure procedure,
      Command command,
      Consumer<MessageWriter> body) {
    super(pool, cscf, subscriber, kind, procedure);
    this.command = command;
    this.body = body;
  }

  /** Makes the requests of one pool, whose S-CSCFs may store data for their restoration. */
  public record Maker(Pool pool, CxMessages cx, boolean restores) {
    public CxRequest uar(Client icscf, int subscriber) {
      return new CxRequest(
          pool,
          icscf,
          subscriber,
          Kind.UAR,
          Procedure.QUERY_SCSCF,
          Command.USER_AUTHORIZATION,
          out -> cx.uar(out, subscriber));
    }

    public CxRequest lir(Client icscf, int subscriber) {
      return new CxRequest(
          pool,
          icscf,
          subscriber,
          Kind.LIR,
          Procedure.QUERY_SCSCF,
          Command.LOCATION_INFO,
          out -> cx.lir(out, subscriber));
    }

    public CxRequest mar(Client scscf, int subscriber, byte[] auts) {
      var mar =
          new CxRequest(
              pool,
              scscf,
              subscriber,
              Kind.MAR,
              Procedure.CHALLENGE_IN_IMS,
              Command.MULTIMEDIA_AUTH,
              out -> cx.mar(out, subscriber, scscf.number(), auts));
      mar.hasAuts = auts.length > 0;
      return mar;
    }

    public CxRequest sar(Client scscf, int subscriber, int type) {
      Procedure procedure =
          type == CxMessages.USER_DEREGISTRATION ? Procedure.LEAVE_IMS : Procedure.REGISTER_IN_IMS;
      // The second SAR of a registration changes the restoration data, and refreshes repeat that.
      int mark = type == CxMessages.REGISTRATION ? subscriber : subscriber + 1;
      return new CxRequest(
          pool,
          scscf,
          subscriber,
          Kind.SAR,
          procedure,
          Command.SERVER_ASSIGNMENT,
          out -> {
            cx.sar(out, subscriber, scscf.number(), type);
            if (restores) {
              CxMessages.putRestorationInfo(out, mark);
            }
          });
    }
  }

  /** Presents a MAR's vector to the card, and returns whether that takes it. */
  public boolean challenge(boolean afterResynchronisation) {
    if (sqn == Sims.FORGED) {
      return false;
    }
    Freshness verdict = pool.sims().challenge(subscriber, sqn);
    pool.add(
        new Event.Challenged(pool.nowNanos(), subscriber, sqn, verdict, afterResynchronisation));
    return verdict == Freshness.FRESH;
  }

  /** The RAND and AUTS with which the card refuses that vector. */
  public byte[] refusal() {
    return pool.sims().resynchronisation(subscriber, vector, 0);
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
  boolean isSuccess(Result result) {
    return result.isSuccess()
        || (command == Command.LOCATION_INFO && result.equals(CxMessages.NOT_REGISTERED));
  }

  @Override
  void read(Message answer, Result result, long call) {
    if (procedure == Procedure.CHALLENGE_IN_IMS) {
      vector = CxMessages.vectorIn(answer);
      sqn = pool.sims().verifyUtran(subscriber, vector, 0);
      pool.add(new Event.Vectors(pool.nowNanos(), call, new long[] {sqn}));
    } else if (procedure == Procedure.REGISTER_IN_IMS
        && CxMessages.subscriberIn(answer) != subscriber) {
      throw new DiameterException(Result.INVALID_AVP_VALUE);
    } else {
      pool.end(call, Outcome.SUCCESS, CxMessages.scscfIn(answer));
    }
  }

  /** A CSCF gets 5012 both when nothing has happened and when that is not known. */
  @Override
  Outcome outcomeOf(Message answer, Result failure) {
    if (failure.equals(CxMessages.ALREADY_REGISTERED)) {
      return isInDoubt() ? Outcome.IN_DOUBT : Outcome.REFUSED;
    }
    return failure.equals(Result.UNABLE_TO_COMPLY)
            && (Refusals.isPassing(answer) || (hasAuts && Refusals.namesOtherScscf(answer)))
        ? Outcome.IN_DOUBT
        : Outcome.WRONG;
  }
}
