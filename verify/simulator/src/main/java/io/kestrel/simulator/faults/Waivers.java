package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.Operator;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An operator who waives sites, rightly and by mistake. The orders go straight to the nodes, past
 * the API's own checks. A node that stops as waived is given an empty disk, as its message asks.
 */
final class Waivers {
  private static final long WATCH_NANOS = 20 * MS;
  private static final long ORDER_NANOS = Timings.DEFAULT.callNanos() + 500 * MS;

  private record Order(
      int site, boolean secondLoss, long nanos, List<Reply> replies, Set<Integer> seen) {}

  private final World world;
  private final Cluster cluster;
  private final Operator operator;
  private final History history;
  private final Outages outages;
  private final HostFaults hosts;
  private final DataFaults data;

  /** They hold data that the other two sites have given up, and have yet to stop. */
  private final List<NodeHost> givenUp = new ArrayList<>();

  private boolean ordering;
  private boolean forfeited;
  private long explained;

  Waivers(
      World world,
      Cluster cluster,
      Operator operator,
      History history,
      Outages outages,
      HostFaults hosts,
      DataFaults data) {
    this.world = world;
    this.cluster = cluster;
    this.operator = operator;
    this.history = history;
    this.outages = outages;
    this.hosts = hosts;
    this.data = data;
    emptyStoppedNodes();
    waiveLostDisks();
  }

  /** A site dies, another reboots, and the operator lets that one recover without the dead one. */
  void waiveDeadSite() {
    NodeHost rebooted = world.pick(cluster.nodes());
    int lost = (rebooted.site() + world.between(1, 2)) % SITES;
    if (mayLose()) {
      lose(lost, world.roughly(500 * MS, 4000 * MS));
      hosts.reboot(rebooted);
    }
  }

  /** A site is away for long enough to be suspended. It returns as a second one dies. */
  void waiveBesideSuspendedSite() {
    int away = site();
    int lost = (away + world.between(1, 2)) % SITES;
    long nanos = world.roughly(1500 * MS, 3000 * MS);
    hosts.takeDown(List.copyOf(cluster.nodes(away)), nanos, Host::kill);
    outages.repairAfter(
        nanos - 100 * MS,
        () -> {
          if (mayLose()) {
            lose(lost, world.roughly(800 * MS, 2000 * MS));
          }
        });
  }

  /** A site is away for long enough to be suspended. A second loses its power, and a disk. */
  void loseMachineBesideSuspendedSite() {
    NodeHost lost = world.pick(cluster.nodes());
    int away = (lost.site() + world.between(1, 2)) % SITES;
    long nanos = world.roughly(1500 * MS, 3000 * MS);
    hosts.takeDown(List.copyOf(cluster.nodes(away)), nanos + outages.drawNanos(), Host::kill);
    outages.injectAfter(
        nanos,
        () -> {
          cluster.nodes(lost.site()).forEach(hosts::reboot);
          data.replaceDisks(lost, List.of());
        });
  }

  /** Any site is waived at any time, through any agent. */
  void waiveByMistake() {
    int site = site();
    if (mayLose()) {
      risk(site);
      order(site, false);
    } else if (!ordering) {
      order(site, true);
    }
  }

  /**
   * One site's nodes alone are told, of one other site and then of the next. Nothing may happen.
   */
  void waiveAtOneSite() {
    int at = site();
    int first = world.between(1, 2);
    world.trace(() -> "site " + at + " alone is told to waive the others");
    operator.waive(at, (at + first) % SITES, shard -> shard.site() == at);
    world.after(
        world.roughly(MS, 500 * MS),
        () -> operator.waive(at, (at + SITES - first) % SITES, shard -> shard.site() == at));
  }

  boolean isOver() {
    if (!ordering) {
      requireExplained();
    }
    return !ordering;
  }

  private boolean mayLose() {
    return outages.mayRiskData() && !data.isPublishing() && !ordering;
  }

  private void lose(int site, long untilOrderNanos) {
    risk(site);
    hosts.takeDown(
        List.copyOf(cluster.nodes(site)),
        untilOrderNanos + world.roughly(100 * MS, 3000 * MS),
        Host::kill);
    world.after(untilOrderNanos, () -> order(site, false));
  }

  private void risk(int site) {
    ordering = true;
    outages.dropData(
        site,
        true,
        () -> !ordering && cluster.isServing() && partitions().noneMatch(p -> knowers(site, p) > 0),
        () -> {
          if (!givenUp.isEmpty()) {
            throw new Violation("WAIVER " + givenUp + " gave up their data and did not stop");
          }
        });
  }

  private void order(int site, boolean secondLoss) {
    requireExplained();
    world.trace(() -> "site " + site + " is to be waived");
    ordering = true;
    outages.onWaiver();
    cluster.nodes(site).forEach(NodeHost::expectWaiver);
    var order =
        new Order(
            site,
            secondLoss,
            world.nowNanos(),
            operator.waive(site(), site, _ -> true),
            new HashSet<>());
    watch(order, ORDER_NANOS);
  }

  /** An order's time runs from when its agent takes it, and that agent may be paused. */
  private void watch(Order order, long leftNanos) {
    if (!order.secondLoss) {
      partitions()
          .filter(partition -> knowers(order.site, partition) == SITES - 1)
          .filter(order.seen::add)
          .mapToObj(partition -> keeper(order.site, partition))
          .filter(node -> !node.wasWaivedSince(order.nanos) && !givenUp.contains(node))
          .forEach(givenUp::add);
    } else if (agreed() > explained) {
      world.trace(() -> "two sites have lost data");
      cluster.tally().add("fault: waiver as a second loss", 1);
      forfeited = true;
      outages.logs.stop();
      throw new Forfeit(order.site);
    }
    if (leftNanos > 0) {
      long spentNanos = order.replies.stream().allMatch(Reply::hasEnded) ? WATCH_NANOS : 0;
      world.after(WATCH_NANOS, () -> watch(order, leftNanos - spentNanos));
    } else {
      explained = agreed();
      ordering = false;
    }
  }

  /** The partition's own node, unless that has no log of it and a stand-in has. */
  private NodeHost keeper(int site, int partition) {
    NodeHost home = cluster.holder(site, partition);
    return Stream.concat(Stream.of(home), cluster.nodes(site).stream())
        .filter(node -> node.storedLogs().stream().anyMatch(log -> log.partition() == partition))
        .findFirst()
        .orElse(home);
  }

  private void emptyStoppedNodes() {
    if (forfeited) {
      return; // Their disks may be the only copy.
    }
    for (NodeHost node : cluster.nodes()) {
      if (node.hasStoppedAsWaived()) {
        givenUp.remove(node);
        history.slots().onDiskLost(node.site(), true);
        node.wipe();
        node.start();
      }
    }
    world.after(5 * WATCH_NANOS, this::emptyStoppedNodes);
  }

  /** The alarm asks for this when nothing vouches for the one site that a lost disk can copy. */
  private void waiveLostDisks() {
    IntStream.range(0, SITES)
        .filter(
            site -> !forfeited && outages.mayWaiveALostDisk() && cluster.awaitsItsLostDisk(site))
        .forEach(site -> {
          world.trace(() -> "the lost disks of site " + site + " are to be waived");
          outages.onWaiver();
          cluster.nodes(site).forEach(NodeHost::expectWaiver);
          operator.waive(site, site, shard -> shard.site() == site);
        });
    world.after(10 * WATCH_NANOS, this::waiveLostDisks);
  }

  private void requireExplained() {
    if (agreed() != explained) {
      throw new Violation("WAIVER a site was waived by an order that only one other site had");
    }
  }

  private long agreed() {
    return cluster.total("site_waived_total");
  }

  /** How many replicas of a partition take the site as waived. */
  private long knowers(int site, int partition) {
    return IntStream.range(0, SITES)
        .mapToObj(at -> cluster.replica(at, partition))
        .filter(replica -> replica.filter(r -> (r.waivedSites() & 1 << site) != 0).isPresent())
        .count();
  }

  private IntStream partitions() {
    return IntStream.range(0, cluster.topology().partitions());
  }

  private int site() {
    return world.between(0, SITES - 1);
  }
}
