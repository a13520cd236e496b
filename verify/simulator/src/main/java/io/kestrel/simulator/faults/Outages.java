package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.check.Fault;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The faults in force: when each ends, which sites must be serving, and whether a site may lose its
 * data. Two copies of everything exist, so only one site at a time may.
 */
final class Outages {
  private static final long WATCH_NANOS = 100 * MS;

  /** Time for a site's processes to find each other again. */
  private static final long GRACE_NANOS = 600 * MS;

  final LogWatch logs;

  private final World world;
  private final Cluster cluster;
  private final History history;
  private final List<Runnable> repairs = new ArrayList<>();
  private final int[] disturbances = new int[SITES];
  private final long[] calmSinceNanos = new long[SITES];
  private final boolean[] serving = {true, true, true};
  private final int[] losses = new int[SITES];

  /** Rebuilds and moves under way, by site. They lose nothing. */
  private final int[] displacements = new int[SITES];

  /** When each site was last seen with all its replicas recovered. That ends a reboot's excuse. */
  private final long[] recoveredNanos = new long[SITES];

  private boolean waived;
  private boolean healed;
  private long healedNanos;

  Outages(World world, Cluster cluster, History history) {
    this.world = world;
    this.cluster = cluster;
    this.history = history;
    Arrays.fill(recoveredNanos, world.nowNanos());
    cluster.onRebuild(
        node -> await(displacements, node.site(), () -> isAtHome(node.site()), () -> {}));
    logs = new LogWatch(world, cluster, site -> losses[site] > 0);
    logs.watch();
    watch();
  }

  /** Short faults race with the protocol, and long ones outlast its timers. */
  long drawNanos() {
    return world.chance(0.3) ? world.roughly(MS, 300 * MS) : world.roughly(300 * MS, 4000 * MS);
  }

  /** A fault of this length ends just as the others act on it. */
  long drawNearATimer() {
    Timings timings = Timings.DEFAULT;
    Tuning tuning = cluster.shape().tuning();
    List<Long> timers =
        Stream.of(
                timings.lostNanos(),
                timings.suspectNanos(),
                timings.electionNanos(),
                timings.keyLeaseNanos(),
                timings.callNanos(),
                timings.relinkNanos(),
                tuning.suspendNanos(),
                tuning.patience().urgentNanos(),
                tuning.patience().usualNanos())
            .filter(nanos -> nanos <= 5000 * MS)
            .toList();
    return world.pick(timers) + world.random().nextLong(-50 * MS, 400 * MS);
  }

  /** Runs the repair after a time, or when everything is healed. */
  void repairAfter(long nanos, Runnable repair) {
    Runnable once = () -> repair.run();
    repairs.add(once);
    world.after(
        nanos,
        () -> {
          if (repairs.remove(once)) {
            repair.run();
          }
        });
  }

  /** Call it before a fault that may keep the site from serving. */
  void disturb(int site, long nanos, Runnable repair) {
    history.mark(Fault.DISTURBED, site);
    serving[site] = false;
    disturbances[site]++;
    repairAfter(
        nanos,
        () -> {
          repair.run();
          disturbances[site]--;
          calmSinceNanos[site] = world.nowNanos();
        });
  }

  boolean mayLoseADisk() {
    return IntStream.of(losses).sum() == 0;
  }

  /** An operator waives, moves or removes nothing while a site is short of a replica. */
  boolean mayRiskData() {
    return mayLoseADisk() && IntStream.of(displacements).sum() == 0;
  }

  /** The alarm asks for that only once every node that may hold more has been heard. */
  boolean mayWaiveALostDisk() {
    return IntStream.of(displacements).sum() == 0
        || (healed && world.nowNanos() - healedNanos > 5 * GRACE_NANOS);
  }

  /** Lets a stopped node lose data, and no other site until this one has recovered. */
  void spoilData(int site, boolean emptied) {
    history.slots().onDiskLost(site, emptied);
    await(losses, site, () -> displacements[site] == 0, () -> {});
  }

  /** Lets a running site drop replicas and copy them afresh, at any time until it is safe. */
  void dropData(int site, boolean waived, BooleanSupplier safe, Runnable afterwards) {
    Runnable end = history.slots().beginRebuild(site, waived);
    await(
        waived ? losses : displacements,
        site,
        safe,
        () -> {
          end.run();
          afterwards.run();
        });
  }

  /** The same for partitions that move away and back. */
  void moveData(int site, BooleanSupplier safe) {
    dropData(
        site,
        false,
        () -> safe.getAsBoolean() && isAtHome(site),
        history.slots().beginRebuild(site, false));
  }

  /** The operator gives up a site, or the lost disks of one. */
  void onWaiver() {
    waived = true;
    noteLosses();
  }

  /** Injects a fault later, unless everything has been healed by then. */
  void injectAfter(long nanos, Runnable fault) {
    world.after(
        nanos,
        () -> {
          if (!healed) {
            fault.run();
          }
        });
  }

  void repairAll() {
    healed = true;
    healedNanos = world.nowNanos();
    while (!repairs.isEmpty()) {
      repairs.removeFirst().run();
    }
  }

  private void await(int[] counts, int site, BooleanSupplier safe, Runnable afterwards) {
    counts[site]++;
    noteLosses();
    history.mark(Fault.DISTURBED, site);
    serving[site] = false;
    disturbances[site]++;
    when(
        () -> safe.getAsBoolean() && cluster.hasRecovered(site),
        () -> {
          afterwards.run();
          disturbances[site]--;
          counts[site]--;
          noteLosses();
        });
  }

  /**
   * A replica that is being rebuilt or moved begins as empty as one whose disk is lost. Beside one
   * of those, a rebooted disk may be an old one.
   */
  private void noteLosses() {
    IntStream.range(0, SITES)
        .filter(cluster::hasRecovered)
        .forEach(site -> recoveredNanos[site] = world.nowNanos());
    long empty = IntStream.range(0, SITES).filter(at -> losses[at] + displacements[at] > 0).count();
    waived &= empty > 0;
    boolean besideAReboot =
        empty > 0
            && IntStream.range(0, SITES)
                .filter(at -> losses[at] + displacements[at] == 0)
                .anyMatch(this::isRecoveringFromAReboot);
    history.setLosingChanges(waived || empty > 1 || besideAReboot);
  }

  private boolean isRecoveringFromAReboot(int site) {
    return cluster.nodes(site).stream()
        .anyMatch(
            node -> node.isUp() && node.process().absences().bootedNanos() > recoveredNanos[site]);
  }

  private boolean isAtHome(int site) {
    return cluster.nodes(site).stream().allMatch(Host::isWorking)
        && cluster.serves(site)
        && cluster.nodes(site).stream()
                .flatMap(node -> node.status().stream())
                .mapToInt(shard -> shard.replicas().size())
                .sum()
            == cluster.topology().partitions();
  }

  private void when(BooleanSupplier condition, Runnable action) {
    world.after(
        WATCH_NANOS,
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
          } else {
            when(condition, action);
          }
        });
  }

  private void watch() {
    noteLosses();
    for (int site = 0; site < SITES; site++) {
      if (serving[site]) {
        continue;
      }
      boolean calm =
          disturbances[site] == 0
              && cluster.hosts(site).stream().allMatch(Host::isWorking)
              && cluster.hasRecovered(site);
      if (!calm) {
        calmSinceNanos[site] = world.nowNanos();
      } else if (world.nowNanos() - calmSinceNanos[site] >= GRACE_NANOS) {
        serving[site] = true;
        history.mark(Fault.SERVING, site);
      }
    }
    world.after(WATCH_NANOS, this::watch);
  }
}
