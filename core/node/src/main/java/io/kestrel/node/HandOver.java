package io.kestrel.node;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbour;
import io.kestrel.raft.Generation;
import io.kestrel.raft.Replica;

/**
 * Carries a running replica to a sibling, which is the only way in which one moves. The sibling
 * gets a checkpoint and each later record, so it is this replica after a restart. It stays one of
 * the {@link Arrivals} until this disk has dropped its own. See journal/one-way-to-move.md.
 */
final class HandOver {
  private enum Stage {
    /** The replica serves, but gives up ownership. */
    COPYING,
    /** It sends its callers to the other site, and finishes its calls and notices. */
    LEAVING,
    /** It hears nothing more, so the partition commits nothing. */
    STILL
  }

  private final Partition partition;
  private final Services shard;
  private final Context context;
  private final Mirror mirror;
  private Stage stage = Stage.COPYING;
  private long wantedNanos;
  private long stillNanos;

  HandOver(Partition partition, Services shard, Neighbour target) {
    this.partition = partition;
    this.shard = shard;
    context = shard.context;
    wantedNanos = context.nowNanos();
    Mirror standby = partition.mirror;
    if (standby != null && standby.target.equals(target)) {
      mirror = standby;
    } else {
      mirror = new Mirror(partition, shard, target);
      partition.setMirror(mirror);
    }
  }

  /** A replica that is behind may be given a whole state, which no record would carry. */
  static boolean isPossible(Partition partition, Services shard, Neighbour target) {
    return Mirror.isPossible(partition, shard)
        && target.endpoint().equals(shard.placement.shardOf(partition.id()))
        && isSafe(partition, shard)
        && shard.neighbours.anotherSiteServes(partition.id());
  }

  /**
   * A crash in its last step takes a recovery, which must find the sites that it needs. That risk
   * is smaller than the certain outage of a stop.
   */
  private static boolean isSafe(Partition partition, Services shard) {
    return shard.farewell.isDraining()
        || lacksASite(partition.id(), shard)
        || shard.neighbours.otherSitesServe(partition.id());
  }

  /** Whether one other site is suspended, or is reached only through the third. */
  private static boolean lacksASite(int id, Services shard) {
    return shard.neighbours.soleSource(id) != null
        || shard.neighbours.reachesOneThroughTheOther(id);
  }

  /**
   * Whether a holder would answer a request for its replica with a hand-over. Beside two sites that
   * serve, 0.8.1 does so only for a drain or as a stand-in, and else waits for a step that we lack.
   */
  static boolean isOfferedBy(Neighbour holder, int id, Services shard) {
    if (holder.release().level().atLeast(shard.settings.release().level())) {
      return true;
    }
    boolean standsIn =
        Generation.isOfAStandIn(holder.generation(id))
            && !holder.endpoint().equals(shard.placement.homeOf(id));
    return lacksASite(id, shard)
        || (shard.neighbours.servesAt(shard.context.site(), id)
            && (standsIn || shard.neighbours.isDrained(holder.endpoint())));
  }

  boolean isLeaving() {
    return stage != Stage.COPYING;
  }

  boolean isStill() {
    return stage == Stage.STILL;
  }

  /** Whether the sibling's disk has all that this replica has ever acted on. */
  boolean isDone() {
    return mirror.isComplete();
  }

  void onWant(Neighbour sibling) {
    if (sibling.equals(mirror.target)) {
      wantedNanos = context.nowNanos();
    }
  }

  /** Returns false to call it off, which is safe at any moment before the drop. */
  boolean tick() {
    if (context.nanosSince(wantedNanos) > context.timings.callNanos()
        || (isLeaving()
            ? !shard.neighbours.anotherSiteServes(partition.id())
            : partition.replica.suspendedSites() == 0 && !isSafe(partition, shard))
        || mirror.isBroken()) {
      return false;
    } else if (isStill()) {
      return context.nanosSince(stillNanos) < context.timings.electionNanos();
    }
    boolean follows = partition.replica.owner() != Replica.NO_OWNER && !partition.log.isOwner();
    // A drained site takes ownership only from one that is leaving.
    if (stage == Stage.COPYING
        && mirror.isStored()
        && (follows || (partition.log.isOwner() && partition.otherUndrainedSites() == 0))) {
      stage = Stage.LEAVING;
    } else if (stage == Stage.LEAVING && follows && mirror.isStored() && partition.isAtRest()) {
      stage = Stage.STILL;
      stillNanos = context.nowNanos();
      mirror.end();
    }
    return true;
  }

  /** Call it once no restart can bring this replica back. */
  void onDropped() {
    mirror.onDropped(partition.downtime);
  }
}
