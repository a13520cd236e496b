package io.kestrel.simulator.faults;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.Stream;

/**
 * Takes a cluster that an earlier release founded to this one, during the other faults. The
 * operator upgrades hosts, rolls some back, and in most runs finalizes. He may do that too early,
 * past the API's checks, which shuts the other hosts out until they are upgraded.
 */
final class Upgrade {
  private static final long WATCH_NANOS = 100 * MS;
  private static final long PATIENCE_NANOS = 15_000 * MS;

  private final World world;
  private final Cluster cluster;
  private final Outages outages;
  private final HostFaults hosts;
  private final Release earlier;
  private final long meanGapNanos;
  private final boolean finalizes;
  private boolean ordered;

  Upgrade(World world, Cluster cluster, Outages outages, HostFaults hosts) {
    this.world = world;
    this.cluster = cluster;
    this.outages = outages;
    this.hosts = hosts;
    earlier = cluster.nodes().getFirst().release();
    meanGapNanos = world.roughly(100 * MS, 1000 * MS);
    finalizes = world.chance(0.7);
    next();
    watch();
  }

  /** Whether an order to finalize has reached every replica. */
  boolean isOver() {
    return !ordered
        || cluster.nodes().stream()
            .allMatch(
                node -> node.isUp() && levelsOf(node).stream().allMatch(Level.LATEST::equals));
  }

  /** A move from the earlier release to this one waits, so he upgrades the rest of that site. */
  void onHealed() {
    world.after(
        PATIENCE_NANOS,
        () ->
            cluster.nodes().stream()
                .filter(node -> !outages.mayRiskData() && hasAnUpgradedSibling(node))
                .toList()
                .forEach(node -> outages.disturb(node.site(), MS, () -> letIn(node))));
  }

  private boolean hasAnUpgradedSibling(NodeHost node) {
    return !node.release().equals(Release.CURRENT)
        && cluster.nodes(node.site()).stream()
            .anyMatch(one -> one.release().equals(Release.CURRENT));
  }

  private void next() {
    outages.injectAfter(world.random().nextLong(2 * meanGapNanos), this::step);
  }

  private void step() {
    List<Host> behind = cluster.hosts().stream().filter(Upgrade::isBehind).toList();
    if (finalizes && world.chance(behind.isEmpty() ? 0.7 : 0.04 * (behind.size() < 4 ? 4 : 1))) {
      beginFinalizing();
      return;
    }
    if (behind.isEmpty() || world.chance(0.2)) {
      install(earlier, world.pick(cluster.hosts()), "rolled back");
    } else if (world.chance(0.4)) {
      cluster
          .hosts(world.pick(behind).site())
          .forEach(host -> install(Release.CURRENT, host, "upgraded"));
    } else {
      install(Release.CURRENT, world.pick(behind), "upgraded");
    }
    next();
  }

  private void install(Release release, Host host, String what) {
    if (!host.installed().equals(release)) {
      cluster.tally().add("upgrade: host " + what, 1);
      host.install(release);
      hosts.takeDown(
          host, world.roughly(MS, 1000 * MS), world.chance(0.7) ? Host::stop : Host::kill);
    }
  }

  private void beginFinalizing() {
    ordered = true;
    cluster.tally().add("upgrade: finalized", 1);
    for (Host host : cluster.hosts()) {
      if (host.release().equals(Release.CURRENT)) {
        host.install(Release.CURRENT); // It has yet to stop for a rollback, and now cannot go back.
      } else {
        cluster.tally().add("upgrade: host shut out", 1);
        outages.disturb(host.site(), outages.drawNanos(), () -> letIn(host));
      }
    }
    order();
  }

  private void letIn(Host host) {
    host.install(Release.CURRENT);
    if (host.isUp() && !host.release().equals(Release.CURRENT)) {
      host.restart();
    }
  }

  /** He repeats it until it has worked, since an agent may die with the order. */
  private void order() {
    AgentHost agent = cluster.firstAgent(world.between(0, Endpoint.SITES - 1));
    if (agent.release().equals(Release.CURRENT)) {
      agent.administer(
          (client, done) -> {
            client.raiseLevel(Level.LATEST);
            done.accept(Answer.DONE);
          },
          _ -> {});
    }
    if (!isOver()) {
      world.after(world.roughly(MS, 2000 * MS), this::order);
    }
  }

  private void watch() {
    for (NodeHost node : cluster.nodes()) {
      if ((!ordered || !node.release().equals(Release.CURRENT))
          && !levelsOf(node).stream().allMatch(earlier.level()::atLeast)) {
        throw new Violation(
            "LEVEL " + node + " has something that " + earlier.version() + " cannot read");
      }
    }
    world.after(WATCH_NANOS, this::watch);
  }

  private static boolean isBehind(Host host) {
    return !host.installed().equals(Release.CURRENT);
  }

  /** Those of its shards, and of the entries that their replicas have applied. */
  private static List<Level> levelsOf(NodeHost node) {
    return node.status().stream()
        .flatMap(shard ->
            Stream.concat(
                Stream.of(shard.level()), shard.replicas().stream().map(ReplicaStatus::level)))
        .toList();
  }
}
