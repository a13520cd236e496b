package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.node.StoredLog;
import io.kestrel.raft.Position;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Folders;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What must hold after a waiver that came as a second loss. The waived site may have the only copy
 * of acknowledged changes, so one of its disks keeps its best log. It does not matter which of its
 * nodes serves meanwhile.
 */
record Salvage(World world, Cluster cluster, int site) {
  private static final long MEETING_NANOS = 5 * SECOND;

  /** Call it once the faults are repaired. */
  void run() {
    cluster.agents().forEach(Host::kill); // Answers are no longer promised to be right.
    cluster.network().isolate(site);
    var folders = new Folders(cluster.nodes(site));
    List<StoredLog> logs = folders.logs();
    cluster.nodes(site).forEach(Host::start);
    world.run(SECOND);
    List<StoredLog> waived =
        logs.stream().filter(log -> isBest(log, logs) && isWaived(log.partition())).toList();
    cluster.tally().add("checked: waived copies kept", waived.size());
    cluster.network().heal();
    world.run(MEETING_NANOS);
    String state = cluster.describe();
    for (StoredLog log : waived) {
      if (!folders.have(log.partition(), log.last())) {
        throw new Violation("WAIVER site %d discarded its copy %s%s".formatted(site, log, state));
      }
    }
  }

  private static boolean isBest(StoredLog log, List<StoredLog> all) {
    Position last = log.last();
    return last.index() > 0
        && all.stream()
            .noneMatch(one -> one.partition() == log.partition() && one.last().isAheadOf(last));
  }

  private boolean isWaived(int partition) {
    return IntStream.range(1, SITES)
        .mapToObj(step -> cluster.replica((site + step) % SITES, partition))
        .allMatch(other -> other.filter(r -> (r.waivedSites() & 1 << site) != 0).isPresent());
  }
}
