package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Request;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An operator who compares and rebuilds replicas at any time, and a fault that gives one replica a
 * number which nobody asks for. A node that reports a difference before that fault fails the run.
 */
final class CompareRun {
  private static final long STRAY_NUMBER = Digits.pack("999000111");

  private final Simulation simulation;
  private final World world;
  private final Cluster cluster;
  private boolean playing = true;
  private boolean followsAlarms;

  CompareRun(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world();
    cluster = simulation.cluster();
  }

  void play(boolean tampers) {
    next(world.roughly(200 * MS, 4 * SECOND));
    if (tampers) {
      followsAlarms = true;
      var claim = new Provision.ClaimNumber(STRAY_NUMBER, STRAY_NUMBER, 0);
      world.after(
          world.roughly(MS, 2 * SECOND),
          () -> cluster.tamper(anySite(), anyPartition(), state -> state.numbers.claim(claim)));
    }
  }

  void stop() {
    if (playing) {
      playing = false;
      followAlarms();
    }
  }

  /** In a healed cluster, the verdict must be what the replicas' memory shows. */
  void finish() {
    if (followsAlarms) {
      world.run(8 * SECOND); // A rebuild may still be under way.
      followsAlarms = false;
    }
    for (int partition = 0; partition < cluster.topology().partitions(); partition++) {
      int id = partition;
      if (cluster.agents().getFirst().level().atLeast(Level.V9)) {
        int odd = oddSite(id);
        requireVerdict(id, odd);
        if (odd != Likeness.NO_SITE) {
          cluster.tally().add("checked: a difference is found", 1);
          call(odd, new Maintenance.Rebuild(id, odd));
          simulation.require("the odd one is rebuilt", () -> oddSite(id) == Likeness.NO_SITE);
          simulation.awaitServing();
          requireVerdict(id, Likeness.NO_SITE);
        }
      }
    }
  }

  /** An odd replica does not serve until the operator has done what the alarm asks. */
  private void followAlarms() {
    if (!followsAlarms) {
      return;
    }
    // The alarm comes from any replica, since one that is odd is not moved to where it belongs.
    cluster.nodes().stream()
        .flatMap(node -> node.status().stream())
        .flatMap(shard -> shard.replicas().stream())
        .filter(replica -> replica.likeness().oddSite() != Likeness.NO_SITE)
        .map(replica -> new Maintenance.Rebuild(replica.partition(), replica.likeness().oddSite()))
        .distinct()
        .forEach(order -> call(order.site(), order));
    world.after(SECOND, this::followAlarms);
  }

  private void requireVerdict(int partition, int odd) {
    long before = likeness(partition).index();
    call(0, new Maintenance.Compare(partition));
    simulation.require(
        "every replica is compared",
        () ->
            likeness(partition).index() > before
                && likeness(partition).reportedSites() == Likeness.ALL_SITES);
    Likeness verdict = likeness(partition);
    if (verdict.oddSite() != odd || (odd == Likeness.NO_SITE && verdict.differingPairs() != 0)) {
      throw new Violation("VERDICT the odd site is %d, against %s".formatted(odd, verdict));
    }
    cluster.tally().add("checked: replicas are alike", 1);
  }

  private Likeness likeness(int partition) {
    return cluster.replica(0, partition).map(ReplicaStatus::likeness).orElse(Likeness.UNKNOWN);
  }

  private int oddSite(int partition) {
    List<Boolean> strays =
        IntStream.range(0, SITES)
            .mapToObj(site ->
                cluster
                    .memory(site, partition)
                    .filter(state -> state.numbers.find(STRAY_NUMBER).imsi() != Digits.NONE)
                    .isPresent())
            .toList();
    return IntStream.range(0, SITES)
        .filter(site -> strays.indexOf(strays.get(site)) == strays.lastIndexOf(strays.get(site)))
        .findFirst()
        .orElse(Likeness.NO_SITE);
  }

  private void next(long meanGapNanos) {
    if (playing) {
      int partition = anyPartition();
      call(
          anySite(),
          world.chance(0.6)
              ? new Maintenance.Compare(partition)
              : new Maintenance.Rebuild(partition, anySite()));
      world.after(world.random().nextLong(meanGapNanos), () -> next(meanGapNanos));
    }
  }

  private void call(int site, Request request) {
    cluster
        .firstAgent(site)
        .administer(
            (client, done) -> {
              if (client.level().atLeast(Level.V9)) {
                client.call(request, client.nowNanos(), done);
              } else {
                done.accept(Refusal.BUSY.answer());
              }
            },
            _ -> {});
  }

  private int anySite() {
    return world.between(0, SITES - 1);
  }

  private int anyPartition() {
    return world.between(0, cluster.topology().partitions() - 1);
  }
}
