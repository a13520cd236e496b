package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.Bugs;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;

/** Makes entries and requests throw for a while. Afterwards the operator follows the manual. */
final class Poisonings {
  private static final long LOOK_NANOS = 500 * MS;

  /** Looks after which he restarts a node whose replica is still halted. */
  private static final int PATIENT_LOOKS = 8;

  /** Looks without a fault after which he believes that all is well. */
  private static final int CALM_LOOKS = 4;

  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final History history;
  private final Outages outages;
  private final NetworkFaults network;
  private int bugs;
  private int looks;
  private int calmLooks = CALM_LOOKS;

  Poisonings(
      World world,
      Cluster cluster,
      Clients clients,
      History history,
      Outages outages,
      NetworkFaults network) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
    this.history = history;
    this.outages = outages;
    this.network = network;
    look();
  }

  void poisonEntries() {
    long key =
        world.chance(0.2)
            ? Digits.NONE
            : TestSubscribers.packedImsi(world.between(0, clients.subscribers() - 1));
    int sites = world.chance(0.5) ? Bugs.EVERYWHERE : world.between(1, Bugs.EVERYWHERE);
    world.trace(
        () -> "entries for " + key + " throw at the sites " + Integer.toBinaryString(sites));
    last(cluster.bugs().plant(key, _ -> true, sites, world.chance(0.5)));
    if (world.chance(0.6)) {
      int sound = Integer.numberOfTrailingZeros(~sites);
      cutOffAtTheThrow(key, sound < SITES ? sound : world.between(0, SITES - 1));
    }
  }

  /** The site falls silent just as it may have applied the entry, and acknowledged it. */
  private void cutOffAtTheThrow(long key, int site) {
    cluster
        .bugs()
        .onThrow(thrown -> {
          if (thrown == key) {
            cluster.bugs().onThrow(_ -> {});
            world.after(world.roughly(MS, 100 * MS), () -> cutOff(site));
          }
        });
  }

  private void cutOff(int site) {
    if (bugs > 0) {
      network.isolateSite(site, world.roughly(500 * MS, 5 * SECOND));
    }
  }

  void poisonRequests() {
    world.trace(() -> "requests throw");
    cluster.bugs().setMessageChance(world.pick(List.of(0.02, 0.3)));
    last(() -> cluster.bugs().setMessageChance(0));
  }

  void poisonReads() {
    long imsi = TestSubscribers.packedImsi(world.between(0, clients.subscribers() - 1));
    world.trace(() -> "reads of many throw at " + imsi);
    last(cluster.bugs().plantInReads(imsi));
  }

  boolean isOver() {
    return bugs == 0 && calmLooks >= CALM_LOOKS && cluster.faultyReplicas().isEmpty();
  }

  private void last(Runnable cure) {
    bugs++;
    calmLooks = 0;
    outages.repairAfter(
        world.roughly(100 * MS, 6 * SECOND),
        () -> {
          cure.run();
          bugs--;
        });
  }

  private void look() {
    List<ReplicaStatus> faulty = cluster.faultyReplicas();
    faulty.forEach(replica -> replica.faults().forEach(this::check));
    boolean allRun = cluster.nodes().stream().allMatch(NodeHost::isWorking);
    if (!faulty.isEmpty() || bugs > 0) {
      calmLooks = 0;
    } else if (allRun) {
      calmLooks++;
    }
    looks = faulty.isEmpty() || bugs > 0 ? 0 : looks + 1;
    if (!faulty.isEmpty() && (bugs == 0 || world.chance(0.2))) {
      ReplicaStatus replica = world.pick(faulty);
      replica.faults().forEach(fault -> act(replica.partition(), fault));
    }
    if (looks > 0 && looks % PATIENT_LOOKS == 0) {
      cluster.nodes().stream().filter(Poisonings::hasHalted).forEach(NodeHost::restart);
    }
    world.after(LOOK_NANOS, this::look);
  }

  /** Only lost history can give one index to two entries, or excuse a verdict. */
  private void check(EntryFault fault) {
    if (fault.stage() == EntryFault.Stage.SET_ASIDE
        && cluster.bugs().wasApplied(fault.index(), fault.key())
        && !history.mayHaveLostChangesSince(0)) {
      throw new Violation("VERDICT " + fault + " is set aside, although a site has applied it");
    }
  }

  /** He also gives his order where a site may have applied the entry, which must change nothing. */
  private void act(int partition, EntryFault fault) {
    int site = world.between(0, SITES - 1);
    if (!cluster.firstAgent(site).isUp() || !cluster.firstAgent(site).level().atLeast(Level.V9)) {
      return;
    }
    if (!fault.stage().isOfAHalt()) {
      cluster.tally().add("command: resume", 1);
      // A kept write that is refused stays until he discards it.
      boolean discards = looks > PATIENT_LOOKS || world.chance(0.1);
      clients.operator().call(site, new Maintenance.Resume(partition, fault.index(), discards));
    } else if (world.chance(0.3)) {
      clients.operator().setAside(site, partition, fault.index());
    }
  }

  private static boolean hasHalted(NodeHost node) {
    return node.isWorking()
        && node.status().stream()
            .flatMap(shard -> shard.replicas().stream())
            .anyMatch(ReplicaStatus::isHalted);
  }
}
