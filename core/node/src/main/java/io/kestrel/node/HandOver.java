package io.kestrel.node;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbour;
import io.kestrel.raft.Replica;

/**
 * Carries a running replica to a sibling. Unlike a {@link Move}, that works beside a suspended
 * site, and leaves the site able to authenticate in a split. The sibling gets a checkpoint and each
 * later record, so it is this replica after a restart. It stays one of the {@link Arrivals} until
 * this disk has dropped its own.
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
        && isCalledFor(partition, shard)
        && shard.neighbours.anotherSiteServes(partition.id());
  }

  /**
   * With three sites, a change of the cluster file is left to a move. So is the case that both
   * others are drained, since they take ownership only for a move. That needs a link to each.
   */
  private static boolean isCalledFor(Partition partition, Services shard) {
    int drainedOthers = partition.log.state().drainedSites() & ~(1 << shard.context.site());
    return shard.neighbours.soleSource(partition.id()) != null
        || (Integer.bitCount(drainedOthers) < 2
            && (shard.neighbours.reachesOneThroughTheOther(partition.id())
                || (shard.neighbours.otherSitesServe(partition.id())
                    && (shard.placement.drained || partition.standsIn()))));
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
        || partition.log.state().movingSite() == context.site()
        || (isLeaving()
            ? !shard.neighbours.anotherSiteServes(partition.id())
            : partition.replica.suspendedSites() == 0 && !isCalledFor(partition, shard))
        || mirror.isBroken()) {
      return false;
    } else if (isStill()) {
      return context.nanosSince(stillNanos) < context.timings.electionNanos();
    }
    boolean follows = partition.replica.owner() != Replica.NO_OWNER && !partition.log.isOwner();
    if (stage == Stage.COPYING && mirror.isStored() && follows) {
      stage = Stage.LEAVING;
    } else if (stage == Stage.LEAVING && follows && partition.isAtRest()) {
      stage = Stage.STILL;
      stillNanos = context.nowNanos();
      mirror.end();
    }
    return true;
  }

  /** Call it once no restart can bring this replica back. */
  void onDropped() {
    mirror.onDropped();
  }

  void callOff() {
    partition.setMirror(null);
  }
}
