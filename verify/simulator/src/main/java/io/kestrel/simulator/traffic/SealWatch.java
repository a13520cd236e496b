package io.kestrel.simulator.traffic;

import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Demands that a disk which opens by its seal lacks nothing that its node had applied. */
final class SealWatch {
  private record Place(NodeHost node, int partition) {}

  private final LostSlots slots;
  private final Map<Place, Long> applied = new HashMap<>();
  private final Map<NodeHost, Long> halvesKept = new HashMap<>();

  SealWatch(LostSlots slots) {
    this.slots = slots;
  }

  void onNodeEnd(NodeHost node) {
    look(node);
    halvesKept.remove(node);
    replicas(node)
        .filter(replica -> replica.readiness().compareTo(Readiness.ISOLATED) >= 0)
        .forEach(
            replica -> applied.put(new Place(node, replica.partition()), replica.appliedIndex()));
  }

  /** Call it before any vector from this node is judged. */
  void look(NodeHost node) {
    long kept =
        node.lastStatus().stream()
            .flatMap(shard -> shard.counters().stream())
            .filter(counter -> counter.name().equals("halves_kept_total"))
            .mapToLong(Counter::value)
            .sum();
    if (kept > halvesKept.getOrDefault(node, 0L)) {
      halvesKept.put(node, kept);
      slots.onHalfKept(node.site());
    }
    List<Integer> open = node.openBySeal();
    replicas(node)
        .filter(replica -> open.contains(replica.partition()))
        .forEach(replica -> {
          long before = applied.getOrDefault(new Place(node, replica.partition()), 0L);
          if (replica.appliedIndex() < before) {
            throw new Violation(
                "OLD_DISK %s opens partition %d at entry %d, and had applied %d"
                    .formatted(node, replica.partition(), replica.appliedIndex(), before));
          }
        });
  }

  private static Stream<ReplicaStatus> replicas(NodeHost node) {
    return node.lastStatus().stream().flatMap(shard -> shard.replicas().stream());
  }
}
