package io.kestrel.load.procedure;

import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import io.kestrel.check.NodeMessages;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;
import org.jspecify.annotations.Nullable;

/** SWx's MAR. Its vector comes from a lane, so it is checked as an AIR's is. */
public final class EapRequest extends VectorRequest {
  private final int party;
  private final boolean takesOver;
  private final byte @Nullable [] auts;
  private byte[] vector = {};

  private EapRequest(
      Pool pool,
      Client server,
      int party,
      int subscriber,
      boolean takesOver,
      byte @Nullable [] auts) {
    super(pool, server, subscriber, Kind.SWX_MAR, 1, auts);
    this.party = party;
    this.takesOver = takesOver;
    this.auts = auts;
  }

  /** Challenges the SIM, with at most one resynchronisation. All servers count as one party. */
  public static void authenticate(
      Pool pool, Client server, int party, int subscriber, boolean takesOver, Done done) {
    Done ended = done;
    if (takesOver) {
      long call =
          pool.begin(Procedure.TAKE_OVER_AAA, subscriber, server.number(), server.currentSite());
      ended =
          (success, last) -> {
            pool.end(call, Outcome.IN_DOUBT, 0);
            done.accept(success, last);
          };
    }
    new EapRequest(pool, server, party, subscriber, takesOver, null).start(pool.nowNanos(), ended);
  }

  @Override
  int party() {
    return party;
  }

  @Override
  protected Command command() {
    return Command.AAA_AUTH;
  }

  @Override
  protected void write(MessageWriter out) {
    NodeMessages.mar(out, subscriber, takesOver, auts == null ? new byte[0] : auts);
  }

  @Override
  void read(Message answer, Result result, long call) {
    vector = CxMessages.vectorIn(answer);
    pool.sqns = new long[] {pool.sims().verifyUtran(subscriber, vector, 0)};
    pool.history().endAir(sent(), new Event.Vectors(pool.nowNanos(), call, pool.sqns));
  }

  /** An earlier load may have left the subscriber with another server. */
  @Override
  Outcome outcomeOf(Message answer, Result failure) {
    return failure.equals(CxMessages.ALREADY_REGISTERED) && !takesOver
        ? Outcome.REFUSED
        : super.outcomeOf(answer, failure);
  }

  @Override
  void onEnded(boolean success) {
    if (!success || genuineSqns() == null) {
      done.accept(false, this);
      return;
    }
    Freshness verdict = pool.sims().challenge(subscriber, pool.sqns[0]);
    pool.add(
        new Event.Challenged(pool.nowNanos(), subscriber, pool.sqns[0], verdict, auts != null));
    if (verdict == Freshness.FRESH || auts != null) {
      done.accept(verdict == Freshness.FRESH, this);
    } else {
      new EapRequest(
              pool,
              client,
              party,
              subscriber,
              false,
              pool.sims().resynchronisation(subscriber, vector, 0))
          .start(pool.nowNanos(), done);
    }
  }
}
