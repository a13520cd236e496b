package io.kestrel.load.procedure;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestTariffs;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;

/** A ULR for an initial attach that also registers for SMS (TS 29.272 clause 5.2.1.1). */
public class LocationUpdate extends Exchange {
  public LocationUpdate(Pool pool, Client mme, int subscriber) {
    this(pool, mme, subscriber, Kind.ULR);
  }

  LocationUpdate(Pool pool, Client mme, int subscriber, Kind kind) {
    super(pool, mme, subscriber, kind, Procedure.REGISTER);
  }

  /** The same request, timed apart. */
  public static LocationUpdate racing(Pool pool, Client mme, int subscriber) {
    return new LocationUpdate(pool, mme, subscriber, Kind.RACING_ULR);
  }

  @Override
  protected Command command() {
    return Command.UPDATE_LOCATION;
  }

  @Override
  protected void write(MessageWriter out) {
    Bodies.putUlr(out, subscriber, pool.plmnOf(client), client.number(), false);
  }

  @Override
  void read(Message answer, Result result, long call) {
    long msisdn = pool.readings().msisdn(answer);
    if (RoutingQuery.hasFixedNumber(subscriber) && msisdn != Identities.msisdn(subscriber)) {
      throw new DiameterException(Result.INVALID_AVP_VALUE);
    }
    if (pool.isMixed()
        && pool.readings().downlink(answer)
            != TestTariffs.downlink(subscriber, pool.plmnOf(client))) {
      throw new DiameterException(Result.INVALID_AVP_VALUE);
    }
    pool.end(call, Outcome.SUCCESS, 0);
  }
}
