package io.kestrel.simulator.traffic;

import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;

/**
 * The customers whose last confirmed ULR the run's faults may have lost. The product's epoch
 * excuses nothing by itself: it only withdraws the excuse where it shows that no loss was covered.
 */
final class LostLocations {
  /** A waiver or two lost disks show as a step of the epoch by this much. */
  private static final long LOSS_EPOCHS = 1024;

  /** As of the sending of a ULR. */
  private record Located(long nanos, long epoch) {
    Located max(Located other) {
      return new Located(Math.max(nanos, other.nanos), Math.max(epoch, other.epoch));
    }
  }

  private final World world;
  private final Cluster cluster;
  private final History history;
  private final Map<Integer, Located> located = new HashMap<>();

  LostLocations(World world, Cluster cluster, History history) {
    this.world = world;
    this.history = history;
    this.cluster = cluster;
  }

  void onUlrSent(int customer, Reply reply) {
    var sent = new Located(world.nowNanos(), epochOf(customer));
    reply.then(_ -> {
      if (reply.succeeded()) {
        located.merge(customer, sent, Located::max);
      }
    });
  }

  boolean isLost(int customer) {
    Located last = located.getOrDefault(customer, new Located(0, 0));
    return history.mayHaveLostChangesSince(last.nanos)
        && epochOf(customer) - last.epoch >= LOSS_EPOCHS;
  }

  private long epochOf(int customer) {
    int partition = cluster.topology().partitionOf(TestSubscribers.packedImsi(customer));
    return cluster.nodes().stream()
        .filter(Host::isUp)
        .flatMap(node -> node.status().stream())
        .flatMap(shard -> shard.replicas().stream())
        .filter(replica -> replica.partition() == partition)
        .mapToLong(ReplicaStatus::epoch)
        .max()
        .orElse(0);
  }
}
