package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.Optional;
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
    List<Long> before = readDisks();
    List<Integer> waived =
        partitions().filter(p -> before.get(p) > 0 && isWaived(p)).boxed().toList();
    cluster.tally().add("checked: waived copies kept", waived.size());
    cluster.network().heal();
    for (long nanos = 0; nanos < MEETING_NANOS; nanos += STEP_NANOS) {
      world.run(STEP_NANOS);
      for (int partition : waived) {
        require(
            partition,
            replica(partition).filter(r -> r.readiness() == Readiness.SERVING).isEmpty());
      }
    }
    List<Long> after = readDisks();
    waived.forEach(partition -> require(partition, after.get(partition) >= before.get(partition)));
  }

  /**
   * How far each partition gets from the site's own disks, even if a sibling has had its node stop.
   */
  private List<Long> readDisks() {
    cluster.network().isolate(site);
    cluster.nodes(site).forEach(Host::restart);
    world.run(SECOND);
    return partitions()
        .mapToObj(p ->
            cluster.holder(site, p).storedLogs().stream()
                .filter(log -> log.partition() == p)
                .mapToLong(log -> log.committed().index())
                .max()
                .orElse(0))
        .toList();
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

  private Optional<ReplicaStatus> replica(int partition) {
    return cluster.replica(site, partition);
  }

  private IntStream partitions() {
    return IntStream.range(0, cluster.topology().partitions());
  }
}
