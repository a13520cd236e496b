package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.link.Neighbour;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Mirror} from each of this shard's replicas to the sibling that would stand in for
 * it. See journal/standbys.md.
 */
final class Standbys {
  /** How many checkpoints a shard sends at once. */
  private static final int MAX_COPYING = 2;

  private final Services shard;

  // In listening time.
  private long dueNanos;
  private final long[] retryNanos;

  Standbys(Services shard) {
    this.shard = shard;
    retryNanos = new long[shard.settings.topology().partitions()];
  }

  void tick() {
    if (areWanted() && shard.absentees.isAnyGivenUp()) {
      shard.neighbours.siblings().stream()
          .filter(this::holdsUpAStandby)
          .toList()
          .forEach(Neighbour::closeIfSilent);
    }
    long nowNanos = shard.context.listenedNanos();
    if (!areWanted() || nowNanos < dueNanos) {
      return;
    }
    dueNanos = nowNanos + shard.context.timings.suspectNanos();
    long copying = shard.hosted.stream().filter(one -> one.mirror != null && lacksOne(one)).count();
    for (Partition partition : shard.hosted) {
      if (partition.handOver != null) {
        continue;
      }
      Neighbour target = targetOf(partition.id());
      if (partition.mirror != null) {
        if (partition.mirror.isBroken() || !partition.mirror.target.equals(target)) {
          partition.setMirror(null);
          retryNanos[partition.id()] = nowNanos + shard.pace.settleNanos();
        }
      } else if (target != null
          && target.canWrite()
          && nowNanos >= retryNanos[partition.id()]
          && Mirror.isPossible(partition, shard)
          && copying++ < MAX_COPYING) {
        partition.setMirror(new Mirror(partition, shard, target));
      }
    }
  }

  /** The replicas that should have a standby, and have none. */
  long missing() {
    return areWanted() ? shard.hosted.stream().filter(Standbys::lacksOne).count() : 0;
  }

  /** A host that has lost its power closes no link, and would seem to have its replicas still. */
  private boolean holdsUpAStandby(Neighbour sibling) {
    return IntStream.range(0, retryNanos.length)
        .anyMatch(
            id -> sibling.generation(id) >= 0 && shard.placement.isGivenUp(sibling.endpoint(), id));
  }

  private boolean areWanted() {
    return shard.settings.tuning().patience().standbys();
  }

  private @Nullable Neighbour targetOf(int partition) {
    Endpoint wanted = shard.placement.standbyFor(partition);
    return shard.neighbours.all().stream()
        .filter(one -> one.endpoint().equals(wanted))
        .findAny()
        .orElse(null);
  }

  private static boolean lacksOne(Partition partition) {
    return partition.mirror == null || !partition.mirror.isStored();
  }
}
