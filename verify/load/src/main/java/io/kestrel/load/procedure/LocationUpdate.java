package io.kestrel.load.procedure;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;

/** A ULR for an initial attach that also registers for SMS (TS 29.272 clause 5.2.1.1). */
public final class LocationUpdate extends Exchange {
  public LocationUpdate(Pool pool, Client mme, int subscriber) {
    this(pool, mme, subscriber, Kind.ULR);
  }

  private LocationUpdate(Pool pool, Client mme, int subscriber, Kind kind) {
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
    Bodies.putUlr(out, subscriber, pool.identities().numberOfMme(client.number()));
  }

  @Override
  void read(Message answer, Result result, long call) {
    AvpReader data = answer.avps().require(Avp.SUBSCRIPTION_DATA);
    AvpReader msisdn = data.group().require(Avp.MSISDN);
    if (RoutingQuery.hasFixedNumber(subscriber)
        && !msisdn.dataEquals(pool.identities().msisdn(subscriber))) {
      throw msisdn.failure(Result.INVALID_AVP_VALUE);
    }
    data.group().require(Avp.APN_CONFIGURATION_PROFILE);
    pool.end(call, Outcome.SUCCESS, 0);
  }
}
