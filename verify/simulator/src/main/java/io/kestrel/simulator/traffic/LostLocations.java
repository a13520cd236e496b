package io.kestrel.simulator.traffic;

import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import java.util.HashMap;
import java.util.Map;

/** The customers whose partition has covered a loss of changes since their last confirmed ULR. */
final class LostLocations {
  /** A waiver or two lost disks show as a step of the epoch by this much. */
  private static final long LOSS_EPOCHS = 1024;

  private final Cluster cluster;
  private final Map<Integer, Long> locatedEpochs = new HashMap<>();

  LostLocations(Cluster cluster) {
    this.cluster = cluster;
  }

  void onUlrSent(int customer, Reply reply) {
    long epoch = epochOf(customer);
    reply.then(_ -> {
      if (reply.succeeded()) {
        locatedEpochs.merge(customer, epoch, Math::max);
      }
    });
  }

  boolean isLost(int customer) {
    return epochOf(customer) - locatedEpochs.getOrDefault(customer, 0L) >= LOSS_EPOCHS;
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
