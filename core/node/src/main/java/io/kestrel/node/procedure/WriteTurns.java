package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.RecentStamps;
import io.kestrel.state.WriteOrder;

/**
 * Puts the API's writes of one key in the order of their stamps. A write waits for the earlier ones
 * that this replica has heard of, and yields to a later one that has taken effect.
 *
 * <p>Stamps mislead while an agent has yet to hear the cluster's time. So a write also yields to
 * those that may have arrived over half a second after it, by this replica's own clock.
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
    log.state().writeOrder.stamps.forgetOld(tickedNanos);
  }

  Provision.Put place(Provision.Put put, long sentNanos) {
    return put.dated(place(put.key(), put.date(), sentNanos));
  }

  Provision.Delete place(Provision.Delete delete, long sentNanos) {
    return delete.dated(place(delete.key(), delete.date(), sentNanos));
  }

  Provision.Swap place(Provision.Swap step, long sentNanos) {
    return step.dated(place(step.key(), step.date(), sentNanos));
  }

  Provision.ClaimNumber place(Provision.ClaimNumber claim) {
    return claim.turn().isNone()
        ? claim
        : claim.in(place(log.state().claimOrder, claim.key(), claim.turn()));
  }

  private WriteDate place(long imsi, WriteDate date, long sentNanos) {
    Turn turn = date.turn();
    if (turn.isNone()) {
      return turn.isStamped() ? follow(imsi, date, sentNanos) : date;
    }
    tick();
    WriteOrder order = log.state().writeOrder;
    long rivalsNanos =
        turn.earliestArrival(sentNanos) - errorNanos() + (turn.has(Turn.RACED) ? youthNanos() : 0);
    long overtakenAfter =
        overtakenAfter(
            order,
            imsi,
            turn.stamp(),
            turn.earliestArrival(sentNanos),
            date.isPrompt() ? 0 : date.index());
    // Its version may have been read at a replica that is ahead of this one.
    WriteDate placed =
        overtakenAfter == RecentStamps.NOT_OVERTAKEN
            ? order
                .pass(imsi, date.past(log.indexAt(rivalsNanos)), rivalsNanos)
                .promptUpTo(log.appliedIndex())
            : date.yieldingAfter(overtakenAfter);
    return placed.in(place(order, imsi, turn));
  }

  /** A load's row or a swap's step waits for the earlier single writes, and then passes them. */
  private WriteDate follow(long imsi, WriteDate date, long sentNanos) {
    tick();
    Turn turn = date.turn();
    WriteOrder order = log.state().writeOrder;
    long arrivedNanos = turn.earliestArrival(sentNanos);
    WriteDate passed = order.pass(imsi, date, arrivedNanos - errorNanos() + youthNanos());
    // Few rows have anything to pass, so the others are spared the search of the stamps.
    boolean passes =
        passed.index() != date.index()
            && overtakenAfter(order, imsi, turn.stamp(), arrivedNanos, date.index())
                == RecentStamps.NOT_OVERTAKEN;
    return (passes ? passed : date).in(isBehind(imsi, turn) ? turn.with(Turn.DEFERRED) : turn);
  }

  Answer hear(Provision.Announce write) {
    WriteOrder order = write.ofClaim() ? log.state().claimOrder : log.state().writeOrder;
    order.onWaiting(write.key(), write.turn(), context.nowNanos());
    return isBehind(order, write.key(), write.turn()) ? Refusal.CONFLICT.answer() : Answer.DONE;
  }

  private long overtakenAfter(
      WriteOrder order, long key, long stamp, long arrivedNanos, long earlierIndex) {
    return order.stamps.overtakenAfter(
        key, stamp, arrivedNanos, Math.max(earlierIndex, log.indexAt(arrivedNanos)));
  }

  /** A deferred write is logged all the same, so that the other replicas learn that it waits. */
  private Turn place(WriteOrder order, long key, Turn turn) {
    order.onProposed(key, turn, context.nowNanos());
    return isBehind(order, key, turn) ? turn.with(Turn.DEFERRED) : turn;
  }

  boolean isBehind(long imsi, Turn turn) {
    return isBehind(log.state().writeOrder, imsi, turn);
  }

  /** One that has not been heard of for a second has gone. */
  private boolean isBehind(WriteOrder order, long key, Turn turn) {
    return order.hasWaiting(key, turn, context.nowNanos() - 2 * youthNanos());
  }

  /** How long a deferred write rests before it shows again that it waits. */
  long restNanos() {
    return youthNanos() / 4;
  }

  /** If a write is still young, all that is committed came before it, but for later stamps. */
  Answer date(Provision.DateWrite write, long sentNanos) {
    tick();
    long arrivedNanos = sentNanos - write.ageNanos();
    boolean ofClaim = write.claim() != Digits.NONE;
    WriteOrder order = ofClaim ? log.state().claimOrder : log.state().writeOrder;
    long overtakenAfter = overtakenAfter(order, write.claim(), write.stamp(), arrivedNanos, 0);
    if (ofClaim && overtakenAfter != RecentStamps.NOT_OVERTAKEN) {
      return Refusal.STRAGGLER.answer();
    }
    if (context.nanosSince(arrivedNanos) <= youthNanos()) {
      return new Answer.Dated(Math.min(log.appliedIndex(), overtakenAfter));
    }
    return !ofClaim
            || order.allArrivedBefore(write.claim(), arrivedNanos - errorNanos() + youthNanos())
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
