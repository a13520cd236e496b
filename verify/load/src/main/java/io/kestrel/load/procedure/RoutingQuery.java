package io.kestrel.load.procedure;

import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Tbcd;
import io.kestrel.load.measure.Kind;

/** An SRR (TS 29.338 clause 5.2.1). To hear that the user is absent is a success. */
public final class RoutingQuery extends Exchange {
  /** The test subscribers from here on are made by the load itself, and their numbers move. */
  public static final int FIRST_MOVING = 900_000_000;

  private static final byte[] CENTRE_ADDRESS = Tbcd.encode("997000000001");

  private final boolean ofNumber;

  private RoutingQuery(Pool pool, int site, int subject, boolean ofNumber) {
    super(
        pool,
        pool.centre(site),
        subject,
        Kind.SRR,
        ofNumber ? Procedure.QUERY_NUMBER : Procedure.QUERY);
    this.ofNumber = ofNumber;
  }

  /** Asks where a subscriber is: by its MSISDN, unless that moves. */
  public static RoutingQuery ofSubscriber(Pool pool, int site, int subscriber) {
    return new RoutingQuery(pool, site, subscriber, false);
  }

  /** Asks whose a moving MSISDN is. */
  public static RoutingQuery ofNumber(Pool pool, int site, int number) {
    return new RoutingQuery(pool, site, number, true);
  }

  static boolean hasFixedNumber(int subscriber) {
    return subscriber < FIRST_MOVING;
  }

  @Override
  protected Command command() {
    return Command.SEND_ROUTING_INFO_FOR_SM;
  }

  @Override
  protected void write(MessageWriter out) {
    if (ofNumber || hasFixedNumber(subscriber)) {
      Identities.putNumber(out, Avp.MSISDN, Identities.msisdn(subscriber));
    } else {
      Bodies.putUserName(out, subscriber);
    }
    out.putOctets(Avp.SC_ADDRESS, CENTRE_ADDRESS);
  }

  @Override
  boolean isSuccess(Result result) {
    return result.equals(Result.SUCCESS) || result.equals(Result.ABSENT_USER);
  }

  @Override
  void read(Message answer, Result result, long call) {
    boolean absent = result.equals(Result.ABSENT_USER);
    AvpReader name = answer.avps();
    if (absent && !name.find(Avp.USER_NAME)) {
      pool.end(call, ofNumber ? Outcome.IN_DOUBT : Outcome.SUCCESS, Event.ABSENT);
      return;
    }
    int holder = Identities.subscriberOf(absent ? name : name.require(Avp.USER_NAME));
    if (ofNumber ? holder < 0 : holder != subscriber) {
      throw name.failure(Result.INVALID_AVP_VALUE);
    }
    int mme = absent ? Event.ABSENT : Identities.mmeOf(mmeName(answer));
    pool.end(call, Outcome.SUCCESS, ofNumber ? holder : mme);
  }

  private static AvpReader mmeName(Message answer) {
    return answer.avps().require(Avp.SERVING_NODE).group().require(Avp.MME_NAME);
  }
}
