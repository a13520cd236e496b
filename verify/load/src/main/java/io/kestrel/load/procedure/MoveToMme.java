package io.kestrel.load.procedure;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;

/**
 * The ULR of a phone that may have an AMF. With N26 it ends that registration, as a second call.
 */
public final class MoveToMme extends LocationUpdate {
  private final boolean dual;
  private long displacement;

  public MoveToMme(Pool pool, Client mme, int subscriber, boolean dual) {
    super(pool, mme, subscriber, Kind.ULR);
    this.dual = dual;
  }

  @Override
  protected void transmitting(int site) {
    if (call == NO_CALL && !dual) {
      displacement = pool.begin(Procedure.DISPLACE_AMF, subscriber, client.number(), site);
    }
    super.transmitting(site);
  }

  @Override
  protected void write(MessageWriter out) {
    Bodies.putUlr(out, subscriber, pool.plmnOf(client), client.number(), dual);
  }

  @Override
  void read(Message answer, Result result, long call) {
    super.read(answer, result, call);
    endDisplacement(Outcome.SUCCESS);
  }

  @Override
  void fail(Outcome outcome, int value) {
    super.fail(outcome, value);
    endDisplacement(outcome);
  }

  private void endDisplacement(Outcome outcome) {
    if (!dual) {
      pool.end(displacement, outcome, 0);
    }
  }
}
