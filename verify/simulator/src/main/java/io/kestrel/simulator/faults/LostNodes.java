package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.node.Tuning;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;

/**
 * Nodes that are silent for about as long as their site waits for them, alive or not, and those
 * that are drained, slow or sick.
 */
final class LostNodes {
  /** About when a node finds itself sick. */
  private static final long SICK_NANOS = 4 * SECOND;

  private final World world;
  private final Cluster cluster;
  private final Outages outages;
  private final HostFaults hosts;
  private final DataFaults data;
  private final Tuning tuning;
  private boolean underWay;

  LostNodes(World world, Cluster cluster, Outages outages, HostFaults hosts, DataFaults data) {
    this.world = world;
    this.cluster = cluster;
    this.outages = outages;
    this.hosts = hosts;
    this.data = data;
    tuning = cluster.shape().tuning();
    cluster.onRebuild(this::ambush);
  }

  void begin() {
    if (underWay) {
      return;
    }
    int site = world.between(0, SITES - 1);
    boolean urgent = world.chance(0.6);
    long leadNanos = urgent ? tuning.suspendNanos() + world.roughly(100 * MS, 2 * SECOND) : 0;
    long nanos =
        (urgent ? tuning.patience().urgentNanos() : tuning.patience().usualNanos())
            + world.roughly(100 * MS, 10 * SECOND);
    if (urgent) {
      List<Host> away = List.copyOf(cluster.nodes((site + world.between(1, 2)) % SITES));
      long beyondNanos = world.random().nextLong(-SECOND, 4 * SECOND);
      hosts.takeDown(away, leadNanos + nanos + beyondNanos, Host::kill);
    }
    underWay = true;
    outages.injectAfter(leadNanos, () -> silence(pick(site), nanos));
    outages.injectAfter(
        leadNanos + world.random().nextLong(nanos / 2, 2 * nanos), () -> underWay = false);
  }

  /** Another site loses a machine before the stand-in is whole. */
  private void ambush(NodeHost standIn) {
    if (world.chance(0.3)) {
      int site = (standIn.site() + world.between(1, 2)) % SITES;
      outages.injectAfter(
          world.random().nextLong(600 * MS),
          () -> data.loseMachine(pick(site), outages.drawNanos()));
    }
  }

  private NodeHost pick(int site) {
    return world.chance(0.8) ? cluster.holder(site, 0) : world.pick(cluster.nodes(site));
  }

  private void silence(NodeHost node, long nanos) {
    switch (world.between(0, 15)) {
      case 0 -> hosts.takeDown(node, nanos, Host::kill);
      case 1 -> hosts.takeDown(node, nanos, Host::losePower);
      case 2 -> data.loseMachine(node, nanos);
      case 3 -> {
        outages.disturb(node.site(), nanos, node::resume);
        node.pause();
      }
      case 7, 8, 9 -> empty(node, 0, world.random().nextLong(nanos), node::setDrained);
      case 10, 11, 12 -> {
        long burstNanos = world.roughly(5 * MS, 100 * MS);
        long noticedNanos = Math.max(9 * tuning.settleNanos() / 2, 3 * SECOND);
        empty(node, noticedNanos, nanos, on -> node.setStalls(on ? burstNanos : 0));
      }
      case 13 -> empty(node, SICK_NANOS, nanos, node::setHung);
      case 14 -> empty(node, SICK_NANOS, nanos, on -> node.setSlow(on ? SECOND : 0));
      case 15 -> {
        long stillNanos = world.roughly(300 * MS, 3 * SECOND);
        empty(node, SICK_NANOS, nanos, on -> node.setLongStalls(on ? stillNanos : 0));
      }
      case 4 -> separate(cluster.hosts().stream().filter(_ -> world.chance(0.5)).toList(), nanos);
      default -> {
        separate(List.of(node, cluster.firstAgent(node.site())), nanos);
        // A restart on either side brings both lanes to one half of the INDs.
        outages.injectAfter(
            world.random().nextLong(nanos),
            () -> hosts.takeDown(world.pick(cluster.nodes(node.site())), MS, Host::kill));
      }
    }
  }

  /** {@code cause} begins and ends what has the node's partitions move, after about the lead. */
  private void empty(NodeHost node, long leadNanos, long nanos, Consumer<Boolean> cause) {
    if (!outages.mayRiskData()) {
      return;
    }
    cause.accept(true);
    long endNanos = world.nowNanos() + leadNanos + nanos;
    outages.repairAfter(leadNanos + nanos, () -> cause.accept(false));
    outages.moveData(
        node.site(), () -> world.nowNanos() > endNanos + SECOND && !cluster.hasProbation());
    for (int left = world.between(0, 2); left > 0; left--) {
      Consumer<Host> how = world.chance(0.5) ? Host::kill : Host::losePower;
      outages.injectAfter(
          leadNanos + world.random().nextLong(SECOND),
          () -> hosts.takeDown(world.pick(cluster.nodes(node.site())), outages.drawNanos(), how));
    }
  }

  /** The MMEs reach the agents on both sides. */
  private void separate(List<Host> group, long nanos) {
    world.trace(() -> group + " are cut off");
    List<String> names = group.stream().map(Host::toString).toList();
    List<String> rest =
        cluster.hosts().stream().filter(one -> !group.contains(one)).map(Host::toString).toList();
    for (int site = 0; site < SITES; site++) {
      outages.disturb(site, nanos, cluster.network()::rejoin);
    }
    cluster.network().separate(names, rest);
  }
}
