package io.kestrel.simulator.faults;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Faults and moves after which a site must get its data back from the other two. */
final class DataFaults {
  private static final int MAX_NODES_PER_SITE = 3;

  private record Backup(NodeHost node, List<Disk.Copy> copies) {}

  private final World world;
  private final Cluster cluster;
  private final Outages outages;
  private final HostFaults hosts;
  private final List<Backup> backups = new ArrayList<>();
  private int unaware;

  DataFaults(World world, Cluster cluster, Outages outages, HostFaults hosts) {
    this.world = world;
    this.cluster = cluster;
    this.outages = outages;
    this.hosts = hosts;
  }

  /** Keeps a copy of some node's files for a later fault. */
  void copyDisks() {
    NodeHost node = world.pick(cluster.nodes());
    backups.add(new Backup(node, node.copyDisks()));
  }

  void wipeNode() {
    spoil(true, backup -> backup.node.wipe());
  }

  /** A new machine takes its place after this time. */
  void loseMachine(NodeHost node, long downNanos) {
    spoil(
        new Backup(node, List.of()),
        true,
        downNanos,
        _ -> {
          node.losePower();
          node.wipe();
        });
  }

  void restoreOldDisks() {
    spoil(false, backup -> backup.node.restoreDisks(backup.copies));
  }

  void restoreDisks(NodeHost node, List<Disk.Copy> copies, long downNanos) {
    spoil(new Backup(node, copies), false, downNanos, _ -> node.restoreDisks(copies));
  }

  void damageFile() {
    spoil(
        false,
        backup -> {
          int shard = world.between(0, backup.copies.size() - 1);
          backup.node.kill();
          world.trace(() -> backup.node + " has a file damaged");
          backup.node.disks().get(shard).damageOneFile(backup.copies.get(shard));
        });
  }

  void damageLogEnd() {
    spoil(
        new Backup(world.pick(backups).node, List.of()),
        false,
        outages.drawNanos(),
        backup -> {
          backup.node.losePower();
          world.trace(() -> backup.node + " has the end of a log damaged");
          world.pick(backup.node.disks()).damageLogEnd();
        });
  }

  /** Gives a node these files, or none, and starts it again at once. */
  void replaceDisks(NodeHost node, List<Disk.Copy> copies) {
    spoil(
        new Backup(node, copies),
        copies.isEmpty(),
        MS,
        copies.isEmpty() ? _ -> node.wipe() : _ -> node.restoreDisks(copies));
  }

  void addOrRemoveNode() {
    if (!outages.mayRiskData() || unaware > 0) {
      return;
    }
    NodeHost node = world.pick(cluster.nodes());
    int site = node.site();
    int count = cluster.nodes(site).size();
    if (count == 1 || (count < MAX_NODES_PER_SITE && world.chance(0.5))) {
      outages.dropData(site, false, () -> unaware == 0, () -> {});
      NodeHost added = cluster.addNode(site);
      world.trace(() -> added + " is added");
      outages.repairAfter(world.roughly(MS, 500 * MS), added::start);
    } else {
      outages.dropData(site, false, () -> unaware == 0, () -> retire(node));
      world.trace(() -> node + " is to leave");
      cluster.markLeaving(node);
    }
    publish();
  }

  boolean isPublishing() {
    return unaware > 0;
  }

  private void retire(NodeHost node) {
    cluster.remove(node);
    node.kill();
    publish();
  }

  /** Each host reads the cluster file in its own time. */
  private void publish() {
    for (Host host : cluster.hosts()) {
      unaware++;
      outages.repairAfter(
          world.roughly(MS, 1000 * MS),
          () -> {
            unaware--;
            host.reconfigure(cluster.topology());
          });
    }
  }

  private void spoil(boolean emptied, Consumer<Backup> how) {
    spoil(world.pick(backups), emptied, outages.drawNanos(), how);
  }

  private void spoil(Backup backup, boolean emptied, long downNanos, Consumer<Backup> how) {
    NodeHost node = backup.node;
    boolean mayBeOlder = !emptied && !backup.copies.isEmpty();
    if (mayBeOlder && cluster.shape().tuning().trustsDisks()) {
      hosts.takeDown(node, downNanos, Host::losePower);
    } else if (outages.mayLoseADisk() && cluster.nodes().contains(node)) {
      outages.spoilData(node.site(), emptied);
      outages.disturb(node.site(), downNanos, () -> hosts.bringUp(node));
      if (world.chance(0.3)) {
        node.losePower();
      }
      how.accept(backup);
    }
  }
}
