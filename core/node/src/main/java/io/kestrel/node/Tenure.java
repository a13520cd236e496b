package io.kestrel.node;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Patience;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.protocol.Answer;
import io.kestrel.raft.Replica;

/**
 * Whether a replica can rule out that a sibling has rebuilt it. A successor starts above the
 * ceiling on the same INDs, so cards would refuse this one's vectors. None would repeat an SQN,
 * whatever the clocks do.
 */
final class Tenure {
  private final int partition;
  private final Services shard;
  private final Context context;
  private final Patience patience;
  private final Replica<Answer> replica;
  private final PartitionLog log;

  /** After a start, the replica cannot tell how long it was away. */
  private boolean lapsed = true;

  /** Nobody was counting this node's silence at that time. */
  private long renewedNanos;

  private long termNanos;

  Tenure(int partition, Services shard, Replica<Answer> replica, PartitionLog log) {
    this.partition = partition;
    this.shard = shard;
    this.replica = replica;
    this.log = log;
    context = shard.context;
    patience = shard.settings.tuning().patience();
  }

  boolean mayHaveASuccessor() {
    return hasLapsed()
        && (shard.placement.mayHaveMoved(partition)
            || (!patience.isEndless() && shard.placement.hasOtherNodes()));
  }

  void tick() {
    lapsed = hasLapsed();
    termNanos = Math.max(context.timings.callNanos(), soonestRebuildNanos() * 3 / 4);
    long stalenessNanos = log.stalenessNanos();
    renew(stalenessNanos);
    if (stalenessNanos > context.timings.keyLeaseNanos()) {
      // A majority only keeps a rebuild from beginning. It takes all to say that none has.
      if (!lapsed) {
        renew(shard.placement.nanosSinceMostAnswered());
      } else if (shard.placement.isOnNoSibling(partition)) {
        renew(shard.placement.nanosSinceAllAnswered(context.site()));
      }
      Neighbour sibling = shard.placement.siblingWith(partition);
      lapsed |= sibling != null && sibling.generation(partition) > replica.storedGeneration();
    }
  }

  private boolean hasLapsed() {
    return lapsed || context.nanosSince(renewedNanos) >= termNanos;
  }

  private void renew(long ageNanos) {
    if (ageNanos < (lapsed ? termNanos : context.nanosSince(renewedNanos))) {
      lapsed = false;
      renewedNanos = context.nowNanos() - ageNanos;
    }
  }

  /** No other site is suspended without an entry in this log. This one may be, unseen. */
  private long soonestRebuildNanos() {
    long suspendNanos = shard.pace.suspendNanos();
    if (patience.isEndless()) {
      return suspendNanos;
    }
    return Math.min(
        suspendNanos,
        replica.mayHaveASuspendedPeer() ? patience.urgentNanos() : patience.usualNanos());
  }
}
