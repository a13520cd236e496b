package io.kestrel.load.procedure;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Sims;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;
import org.jspecify.annotations.Nullable;

/** An AIR (TS 29.272 clause 5.2.3.1). Every vector of its answer is verified. */
public class VectorRequest extends Exchange {
  /** A step that walks a card up has one vector on this IND, unless it is the last. */
  private static final int WALK_IND = 30;

  private final byte @Nullable [] resynchronisation;
  int count;

  public VectorRequest(
      Pool pool, Client mme, int subscriber, int count, byte @Nullable [] resynchronisation) {
    this(pool, mme, subscriber, Kind.AIR, count, resynchronisation);
  }

  VectorRequest(
      Pool pool,
      Client mme,
      int subscriber,
      Kind kind,
      int count,
      byte @Nullable [] resynchronisation) {
    super(
        pool,
        mme,
        subscriber,
        kind,
        resynchronisation == null ? Procedure.AUTHENTICATE : Procedure.RESYNCHRONISE);
    this.resynchronisation = resynchronisation;
    this.count = count;
  }

  /** Whether a ULR is likely to follow it at once. */
  boolean leadsToUpdate() {
    return false;
  }

  /** As it ends with success, the SQN of each vector. Null if any was forged. */
  long @Nullable [] genuineSqns() {
    for (long sqn : pool.sqns) {
      if (sqn == Sims.FORGED) {
        return null;
      }
    }
    return pool.sqns;
  }

  @Override
  protected final void transmitting(int site) {
    call = pool.nextAirCall();
    pool.history().beginAir(sent());
  }

  @Override
  final void fail(Outcome outcome, int value) {
    pool.history().endAir(sent(), new Event.Ended(pool.nowNanos(), call, outcome, value));
  }

  @Override
  protected Command command() {
    return Command.AUTHENTICATION_INFORMATION;
  }

  @Override
  protected void write(MessageWriter out) {
    Bodies.putAir(out, subscriber, pool.plmnOf(client), count, resynchronisation);
  }

  @Override
  void read(Message answer, Result result, long call) {
    long[] sqns = new long[pool.readings().copyVectors(answer, count, pool.vectors())];
    pool.sqns = sqns;
    pool.sims().verify(subscriber, pool.plmnOf(client), pool.vectors(), sqns);
    boolean walks = sqns.length == 1 && resynchronisation != null && Sqn.ind(sqns[0]) == WALK_IND;
    if (sqns.length < count && !walks) {
      throw DiameterException.missing(Avp.E_UTRAN_VECTOR);
    }
    pool.history().endAir(sent(), new Event.Vectors(pool.nowNanos(), call, sqns));
  }

  final Event.Sent sent() {
    return new Event.Sent(sentNanos(), call, procedure, subscriber, party(), site());
  }

  /** Who counts as the holder of the vectors' IND. */
  int party() {
    return client.number();
  }
}
