package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What must hold after a waiver that came as a second loss. The waived site may have the only copy
 * of acknowledged changes, so it keeps its entries, and never trades them for the others' log.
 */
record Salvage(World world, Cluster cluster, int site) {
  private static final long MEETING_NANOS = 5 * SECOND;
  private static final long STEP_NANOS = 20 * MS;

  /** Call it once the faults are repaired. */
  void run() {
    cluster.agents().forEach(Host::kill); // Answers are no longer promised to be right.
    readDisks();
    List<NodeHost> keepers = partitions().mapToObj(this::keeperOf).toList();
    List<Long> before = partitions().mapToObj(p -> storedIndex(keepers.get(p), p)).toList();
    List<Integer> waived =
        partitions()
            .filter(p -> storedIndex(cluster.holder(site, p), p) > 0 && isWaived(p))
            .boxed()
            .toList();
    cluster.tally().add("checked: waived copies kept", waived.size());
    // A sibling that never had the partition may stand in, which takes nothing from any disk.
    List<List<NodeHost>> holders = partitions().mapToObj(this::holdersOf).toList();
    cluster.network().heal();
    for (long nanos = 0; nanos < MEETING_NANOS; nanos += STEP_NANOS) {
      world.run(STEP_NANOS);
      waived.forEach(p -> require(p, holders.get(p).stream().noneMatch(n -> serves(n, p))));
    }
    readDisks();
    waived.forEach(p -> require(p, storedIndex(keepers.get(p), p) >= before.get(p)));
  }

  /** Each node reads its own disks, even if a sibling has had it stop. */
  private void readDisks() {
    cluster.network().isolate(site);
    cluster.nodes(site).forEach(Host::restart);
    world.run(SECOND);
  }

  private List<NodeHost> holdersOf(int partition) {
    return cluster.nodes(site).stream().filter(node -> storedIndex(node, partition) > 0).toList();
  }

  /** The partition's home, unless a stand-in has more of it. */
  private NodeHost keeperOf(int partition) {
    return cluster.nodes(site).stream()
        .reduce(
            cluster.holder(site, partition),
            (best, node) ->
                storedIndex(node, partition) > storedIndex(best, partition) ? node : best);
  }

  private static long storedIndex(NodeHost node, int partition) {
    return node.storedLogs().stream()
        .filter(log -> log.partition() == partition)
        .mapToLong(log -> log.committed().index())
        .max()
        .orElse(0);
  }

  private static boolean serves(NodeHost node, int partition) {
    return node.status().stream()
        .flatMap(shard -> shard.replicas().stream())
        .anyMatch(one -> one.partition() == partition && one.readiness() == Readiness.SERVING);
  }

  private boolean isWaived(int partition) {
    return IntStream.range(1, SITES)
        .mapToObj(step -> cluster.replica((site + step) % SITES, partition))
        .allMatch(other -> other.filter(r -> (r.waivedSites() & 1 << site) != 0).isPresent());
  }

  private void require(int partition, boolean kept) {
    if (!kept) {
      throw new Violation(
          "WAIVER site %d discarded its copy of partition %d%s"
              .formatted(site, partition, cluster.describe()));
    }
  }

  private IntStream partitions() {
    return IntStream.range(0, cluster.topology().partitions());
  }
}
