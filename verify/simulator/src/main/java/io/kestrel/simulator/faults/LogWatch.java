package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Level;
import io.kestrel.node.StoredLog;
import io.kestrel.raft.Position;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Checks the logs on all disks, so that no second fault is needed to show a loss. A site keeps each
 * committed entry that it has stored, and no log goes on from before such an entry.
 */
final class LogWatch {
  private static final long WATCH_NANOS = 10 * MS;
  private static final Position NOTHING = new Position(0, 0);

  private final World world;
  private final Cluster cluster;
  private final IntPredicate hasLostData;

  /** By partition, the last entry that each site has stored as committed. */
  private final Position[][] committed;

  private boolean stopped;

  LogWatch(World world, Cluster cluster, IntPredicate hasLostData) {
    this.world = world;
    this.cluster = cluster;
    this.hasLostData = hasLostData;
    committed = new Position[cluster.topology().partitions()][SITES];
    Arrays.stream(committed).forEach(sites -> Arrays.fill(sites, NOTHING));
  }

  void stop() {
    stopped = true;
  }

  void watch() {
    if (stopped) {
      return;
    }
    for (int site = 0; site < SITES; site++) {
      List<StoredLog> logs =
          cluster.nodes(site).stream().flatMap(node -> node.storedLogs().stream()).toList();
      for (int partition = 0; partition < committed.length; partition++) {
        checkKept(site, partition, logs);
      }
      for (StoredLog log : logs) {
        checkFollows(site, log);
        if (log.level().atLeast(Level.V8)
            && log.committed().isAheadOf(committed[log.partition()][site])) {
          committed[log.partition()][site] = log.committed();
        }
      }
    }
    world.after(WATCH_NANOS, this::watch);
  }

  private void checkKept(int site, int partition, List<StoredLog> logs) {
    Position kept = committed[partition][site];
    if (kept.index() > 0
        && !hasLostData.test(site)
        && logs.stream()
            .noneMatch(log -> log.partition() == partition && !kept.isAheadOf(log.last()))) {
      if (!hasSetAsideForAWaiver(site)) {
        throw new Violation(
            "KEPT_LOG site %d has dropped %s of partition %d".formatted(site, kept, partition));
      }
      committed[partition][site] = NOTHING;
    }
  }

  /** A dormant copy does that if it wakes after one. */
  private boolean hasSetAsideForAWaiver(int site) {
    return cluster.total("site_waived_total") + cluster.total("lost_disk_waived_total") > 0
        && cluster.nodes(site).stream().anyMatch(NodeHost::hasFilesAside);
  }

  private void checkFollows(int site, StoredLog log) {
    for (Position kept : committed[log.partition()]) {
      if (log.last().term() > kept.term() && log.last().index() <= kept.index()) {
        throw new Violation(
            "OLD_LOG site %d has gone on to %s without %s".formatted(site, log, kept));
      }
    }
  }
}
