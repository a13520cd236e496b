package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.World;
import java.util.List;

/**
 * The order of faults that tests a suspension, which chance alone seldom deals. A site is suspended
 * and returns. A second goes away, at the moment of the Suspend or the Readmit or later. Then those
 * two change places, and the third loses a disk, so that it recovers from the one that missed
 * whatever was committed meanwhile.
 */
final class Ambush {
  private static final long WATCH_NANOS = 10 * MS;
  private static final long PATIENCE_NANOS = 3 * SECOND;

  private final World world;
  private final Cluster cluster;
  private final HostFaults hosts;
  private final DataFaults data;
  private boolean underWay;
  private boolean stopped;

  Ambush(World world, Cluster cluster, HostFaults hosts, DataFaults data) {
    this.world = world;
    this.cluster = cluster;
    this.hosts = hosts;
    this.data = data;
  }

  void begin() {
    if (underWay || cluster.shape().tuning().suspendNanos() > PATIENCE_NANOS) {
      return;
    }
    underWay = true;
    NodeHost victim = world.pick(cluster.nodes());
    int suspended = (victim.site() + world.between(1, 2)) % SITES;
    takeAway(suspended, PATIENCE_NANOS + SECOND);
    around("site_suspended_total", () -> bringBack(victim, suspended));
  }

  void stop() {
    stopped = true;
  }

  private void bringBack(NodeHost victim, int suspended) {
    List<Disk.Copy> old = victim.copyDisks();
    wake(suspended);
    if (world.chance(0.5)) {
      changePlaces(victim, suspended, old);
    } else {
      around("site_readmitted_total", () -> changePlaces(victim, suspended, old));
    }
  }

  private void changePlaces(NodeHost victim, int suspended, List<Disk.Copy> old) {
    long nanos = world.roughly(700 * MS, 2 * SECOND);
    takeAway(SITES - victim.site() - suspended, nanos);
    later(
        nanos - MS,
        () -> {
          takeAway(suspended, world.roughly(2 * SECOND, 4 * SECOND));
          data.replaceDisks(victim, world.chance(0.5) ? old : List.of());
          underWay = false;
        });
  }

  /** Goes on as soon as a counter rises, or a while after that. */
  private void around(String counter, Runnable next) {
    long delayNanos = world.chance(0.5) ? 0 : world.roughly(30 * MS, 700 * MS);
    await(counter, cluster.total(counter), PATIENCE_NANOS, () -> later(delayNanos, next));
  }

  private void await(String counter, long before, long leftNanos, Runnable next) {
    if (cluster.total(counter) > before || leftNanos <= 0) {
      next.run();
    } else {
      later(WATCH_NANOS, () -> await(counter, before, leftNanos - WATCH_NANOS, next));
    }
  }

  private void later(long nanos, Runnable step) {
    world.after(
        nanos,
        () -> {
          if (!stopped) {
            step.run();
          }
        });
  }

  private void takeAway(int site, long nanos) {
    hosts.takeDown(List.copyOf(cluster.nodes(site)), nanos, Host::kill);
  }

  private void wake(int site) {
    cluster.nodes(site).forEach(hosts::bringUp);
  }
}
