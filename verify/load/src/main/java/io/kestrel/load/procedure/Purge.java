package io.kestrel.load.procedure;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;

/** A PUR (TS 29.272 clause 5.2.1.3). */
public final class Purge extends Exchange {
  public Purge(Pool pool, Client mme, int subscriber) {
    super(pool, mme, subscriber, Kind.PUR, Procedure.PURGE);
  }

  @Override
  protected Command command() {
    return Command.PURGE_UE;
  }

  @Override
  protected void write(MessageWriter out) {
    Bodies.putUserName(out, subscriber);
  }

  @Override
  void read(Message answer, Result result, long call) {
    pool.end(call, Outcome.SUCCESS, 0);
  }
}
