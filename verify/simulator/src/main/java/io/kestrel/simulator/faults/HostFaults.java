package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.ClockJumps;
import io.kestrel.simulator.traffic.LostSlots;
import io.kestrel.simulator.traffic.Operator;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;

/** Faults of processes and machines that destroy nothing that was synced. */
final class HostFaults {
  private final World world;
  private final Cluster cluster;
  private final Operator operator;
  private final Outages outages;
  private final ClockJumps jumps;

  HostFaults(World world, Cluster cluster, Operator operator, Outages outages, ClockJumps jumps) {
    this.world = world;
    this.cluster = cluster;
    this.operator = operator;
    this.outages = outages;
    this.jumps = jumps;
  }

  void killNode() {
    takeDown(List.of(node()), Host::kill);
  }

  void killAgent() {
    takeDown(List.of(world.pick(cluster.agents())), Host::kill);
  }

  void killSite() {
    takeDown(cluster.hosts(site()), Host::kill);
  }

  void rebootHost() {
    reboot(world.chance(0.8) ? node() : host());
  }

  void rebootEverything() {
    for (Host host : cluster.hosts()) {
      outages.repairAfter(world.roughly(1, 50 * MS), () -> reboot(host));
    }
  }

  /** One site stays away for long, and the others lose their power within moments of it. */
  void rebootBesideAnAbsentSite() {
    int absent = site();
    for (NodeHost node : cluster.nodes()) {
      if (node.site() == absent) {
        takeDown(node, world.roughly(3 * SECOND, 8 * SECOND), Host::losePower);
      } else if (world.chance(0.7)) {
        outages.injectAfter(
            world.roughly(1, 300 * MS),
            () -> takeDown(node, world.roughly(MS, SECOND), Host::losePower));
      }
    }
  }

  /** The nodes of a site stay away for long enough to be suspended, while other faults go on. */
  void loseSiteForLong() {
    takeDown(
        List.copyOf(cluster.nodes(site())), world.roughly(2 * SECOND, 10 * SECOND), Host::kill);
  }

  /** A site's nodes come and go. The operator may ask for their suspension, at any moment. */
  void flap(Operator operator) {
    int site = site();
    long atNanos = 0;
    for (int left = world.between(1, 3); left > 0; left--) {
      long downNanos = world.roughly(2 * SECOND, 10 * SECOND);
      outages.injectAfter(
          atNanos, () -> takeDown(List.copyOf(cluster.nodes(site)), downNanos, Host::kill));
      atNanos += downNanos + world.roughly(100 * MS, 2 * SECOND);
    }
    outages.injectAfter(world.random().nextLong(atNanos), () -> operator.suspend(site(), site));
  }

  void stopGracefully() {
    takeDown(List.of(host()), Host::stop);
  }

  /** The node dies while it is opening its store. */
  void killWhileStarting() {
    NodeHost node = node();
    takeDown(List.of(node), Host::kill);
    node.startAndDie(world.between(0, 12));
  }

  void pause() {
    pause(host());
  }

  void pause(Host host) {
    long nanos = world.chance(0.3) ? outages.drawNearATimer() : outages.drawNanos();
    outages.disturb(host.site(), nanos, host::resume);
    host.pause();
  }

  void jumpClock() {
    Host host = host();
    outages.disturb(host.site(), 0, () -> {});
    long nanos = world.roughly(10 * MS, 100 * SECOND);
    host.jumpClock(nanos);
    reportJump(host, nanos);
  }

  void slowDisk() {
    NodeHost node = node();
    node.setSlow(world.roughly(5 * MS, SECOND));
    outages.repairAfter(outages.drawNanos(), () -> node.setSlow(0));
  }

  /** It disturbs nothing: the site must go on authenticating, in a split too. */
  void fillDisk(LostSlots slots) {
    NodeHost node = node();
    Runnable end = slots.beginDropping(node.site());
    node.setFull(true);
    outages.repairAfter(
        outages.drawNanos(),
        () -> {
          node.setFull(false);
          end.run();
        });
  }

  void failDisk() {
    NodeHost node = node();
    outages.disturb(
        node.site(),
        outages.drawNanos(),
        () -> {
          node.setFailing(false);
          node.kill(); // It may have met the fault and not yet stopped.
          bringUp(node);
        });
    node.setFailing(true);
  }

  void rotateKey() {
    node().rotateKey();
  }

  void drainSite() {
    int site = site();
    long nanos = outages.drawNanos();
    world.trace(() -> "site " + site + " is drained");
    for (int each = 0; each < cluster.topology().partitions(); each++) {
      int partition = each;
      operator
          .call(site(), new Maintenance.Drain(partition, site, true))
          .then(_ -> world.after(nanos, () -> undrain(partition, site)));
    }
  }

  /** Starts a host that is still part of the cluster, as soon as it has stopped. */
  void bringUp(Host host) {
    if (host.isStopping()) {
      world.after(20 * MS, () -> bringUp(host));
    } else if (cluster.hosts().contains(host)) {
      host.start();
    }
  }

  void reboot(Host host) {
    takeDown(List.of(host), Host::losePower);
  }

  /** A paused process meets the jump when it resumes. */
  private void reportJump(Host host, long nanos) {
    jumps.onJump(nanos);
    if (host.isUp() && host.process().isPaused()) {
      world.after(200 * MS, () -> reportJump(host, nanos));
    }
  }

  private void takeDown(List<Host> hosts, Consumer<Host> how) {
    takeDown(hosts, outages.drawNanos(), how);
  }

  void takeDown(List<Host> hosts, long nanos, Consumer<Host> how) {
    hosts.forEach(host -> takeDown(host, nanos, how));
  }

  void takeDown(Host host, long nanos, Consumer<Host> how) {
    outages.disturb(host.site(), nanos, () -> bringUp(host));
    how.accept(host);
  }

  private void undrain(int partition, int site) {
    operator
        .call(site(), new Maintenance.Drain(partition, site, false))
        .then(reply -> {
          if (!reply.succeeded()) {
            world.after(100 * MS, () -> undrain(partition, site));
          }
        });
  }

  private NodeHost node() {
    return world.pick(cluster.nodes());
  }

  private Host host() {
    return world.pick(cluster.hosts());
  }

  private int site() {
    return world.between(0, SITES - 1);
  }
}
