package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * Long splits in which the lone site's nodes reboot, restart, pause and get their disks put back.
 * Faults that are drawn one by one seldom meet in one split.
 */
final class LoneSite {
  private record Backup(NodeHost node, List<Disk.Copy> copies) {}

  private final World world;
  private final Cluster cluster;
  private final Outages outages;
  private final NetworkFaults network;
  private final HostFaults hosts;
  private final DataFaults data;
  private final int site;
  private final List<Backup> backups = new ArrayList<>();

  LoneSite(
      World world,
      Cluster cluster,
      Outages outages,
      NetworkFaults network,
      HostFaults hosts,
      DataFaults data) {
    this.world = world;
    this.cluster = cluster;
    this.outages = outages;
    this.network = network;
    this.hosts = hosts;
    this.data = data;
    site =
        world.between(0, SITES - 1); // Always the same, so that its copies are of earlier splits.
  }

  void begin() {
    long nanos = world.roughly(SECOND, 12 * SECOND);
    if (cluster.nodes(site).size() > 1 && network.isolateSite(site, nanos)) {
      // Some come after the heal.
      for (long at = 600 * MS; at < nanos + 200 * MS; at += world.roughly(100 * MS, 3 * SECOND)) {
        outages.injectAfter(at, this::strike);
      }
    }
  }

  private void strike() {
    NodeHost node = world.pick(cluster.nodes(site));
    backups.add(new Backup(node, node.copyDisks()));
    long downNanos = world.roughly(MS, 500 * MS);
    switch (world.between(0, 7)) {
      case 0, 1, 2 -> hosts.takeDown(node, downNanos, Host::losePower);
      case 3 -> hosts.takeDown(node, downNanos, Host::kill);
      case 4 -> hosts.pause(node);
      case 5 -> {
        Backup backup =
            world.pick(backups.subList(Math.max(0, backups.size() - 5), backups.size()));
        data.restoreDisks(backup.node, backup.copies, downNanos);
      }
      default -> {}
    }
  }
}
