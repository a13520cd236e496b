package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.WriteOrder;

/**
 * Puts the API's writes of one key in the order of their arrival. One that has lost a race may
 * overwrite those that arrived up to half a second after it, in which time no caller gives up.
 * Later ones wait for it, so that it need not yield to them.
 */
final class WriteTurns {
  private final Context context;
  private final PartitionLog log;
  private boolean started;
  private long tickedNanos;

  WriteTurns(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void tick() {
    long gapNanos = context.nanosSince(tickedNanos);
    if (!started) {
      // The log was replayed before the shard had a time.
      started = true;
      log.state().writeOrder.begin(context.nowNanos());
      log.state().claimOrder.begin(context.nowNanos());
    } else if (gapNanos > errorNanos()) {
      log.state().writeOrder.onPause(tickedNanos, gapNanos);
      log.state().claimOrder.onPause(tickedNanos, gapNanos);
    }
    tickedNanos = context.nowNanos();
  }

  Provision.Put place(Provision.Put put, long sentNanos) {
    return put.dated(place(put.key(), put.date(), sentNanos));
  }

  Provision.Delete place(Provision.Delete delete, long sentNanos) {
    return delete.dated(place(delete.key(), delete.date(), sentNanos));
  }

  Provision.ClaimNumber place(Provision.ClaimNumber claim, long sentNanos) {
    return claim.turn().isNone()
        ? claim
        : claim.in(place(log.state().claimOrder, claim.key(), claim.turn(), sentNanos));
  }

  private WriteDate place(long imsi, WriteDate date, long sentNanos) {
    Turn turn = date.turn();
    if (turn.isNone()) {
      return date;
    }
    tick();
    WriteOrder order = log.state().writeOrder;
    long rivalsNanos =
        turn.earliestArrival(sentNanos) - errorNanos() + (turn.has(Turn.RACED) ? youthNanos() : 0);
    return order
        .pass(imsi, date.past(log.indexAt(rivalsNanos)), rivalsNanos)
        .in(place(order, imsi, turn, sentNanos));
  }

  /** A deferred write is logged all the same, so that the other replicas learn that it waits. */
  private Turn place(WriteOrder order, long key, Turn turn, long sentNanos) {
    order.onProposed(key, turn, context.nowNanos());
    return isBehind(order, key, turn, sentNanos) ? turn.with(Turn.DEFERRED) : turn;
  }

  boolean isBehind(long imsi, Turn turn, long sentNanos) {
    return isBehind(log.state().writeOrder, imsi, turn, sentNanos);
  }

  /** Close rivals need no order. One that has not tried again for a second has gone. */
  private boolean isBehind(WriteOrder order, long key, Turn turn, long sentNanos) {
    return order.hasWaiting(
        key,
        turn.earliestArrival(sentNanos) - youthNanos() / 4,
        context.nowNanos() - 2 * youthNanos());
  }

  /** How long a deferred write rests before it shows again that it waits. */
  long restNanos() {
    return youthNanos() / 4;
  }

  /**
   * No caller has given up a write that is still young, so all that is committed came before it.
   */
  Answer date(Provision.DateWrite write, long sentNanos) {
    long arrivedNanos = sentNanos - write.ageNanos();
    if (context.nanosSince(arrivedNanos) <= youthNanos()) {
      return new Answer.Dated(log.appliedIndex());
    }
    tick();
    return write.claim() == Digits.NONE
            || log.state()
                .claimOrder
                .allArrivedBefore(write.claim(), arrivedNanos - errorNanos() + youthNanos())
        ? new Answer.Dated(log.indexAt(arrivedNanos))
        : Refusal.STRAGGLER.answer();
  }

  /** A shorter pause goes unnoticed, so a write may have arrived this much later than it seems. */
  private long errorNanos() {
    return youthNanos() / 10;
  }

  private long youthNanos() {
    return context.timings.stragglerNanos();
  }
}
