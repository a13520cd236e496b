package io.kestrel.simulator;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Verdict;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.Shape;
import io.kestrel.simulator.faults.Forfeit;
import io.kestrel.simulator.faults.Nemesis;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.CreditControl;
import io.kestrel.simulator.traffic.CustomerWorkload;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.MistakenOperator;
import io.kestrel.simulator.traffic.Mix;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Workload;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What one seed did. The seed picks the cluster, the traffic and the faults.
 *
 * @param fingerprint equal in any two runs of one seed
 * @param counts how often each fault, check and rare path ran
 */
public record RandomRun(
    long seed,
    long simulatedNanos,
    long fingerprint,
    Map<String, Long> counts,
    Optional<RuntimeException> failure) {

  /** From here on the cluster trusts its disks, and none is ever put back to an earlier state. */
  public static final long FIRST_TRUSTING_SEED = 1_000_000_000;

  /** One seed in so many begins with an earlier release, and upgrades during its faults. */
  private static final int UPGRADE_EVERY = 4;

  private static final Release BEFORE_PREVIOUS = Release.of("0.8.1", 8);

  /** One in so many also relays another application between its sites. */
  private static final int RELAY_EVERY = 3;

  /** One in so many has several nodes at each site, and loses some for long. */
  private static final int HEALING_EVERY = 5;

  /** One in so many plays Cx too, unless it upgrades. */
  private static final int IMS_EVERY = 7;

  /** Two in so many play AMFs too, unless their clocks jump. */
  private static final int FIVE_G_EVERY = 13;

  /** One in so many has two readers of the change feed. */
  private static final int FEED_EVERY = 6;

  /** Half of those have pages of about two events, and rings of eight. */
  private static final int SMALL_FEED_BYTES = 192;

  /** One in so many creates, shows and revokes tokens of the admin API. */
  private static final int TOKENS_EVERY = 11;

  /** One in so many has node ids 32 apart, slow links, and damage at the ends of logs. */
  private static final int ROUGH_EVERY = 4;

  /** In one in so many, one replica's memory changes. */
  private static final int TAMPER_EVERY = 9;

  /** One in so many first deletes subscribers, and waits until their requests are forgotten. */
  private static final int ABSENCE_EVERY = 29;

  /** In one of so many, entries and requests throw, unless it tampers. */
  private static final int BUGS_EVERY = 13;

  /** In three of so many, a shard counts as busy at the little that a run writes. */
  private static final int BUSY_EVERY = 17;

  public static RandomRun of(long seed, World.@Nullable Trace trace) {
    World world = new World(seed, trace);
    Cluster cluster =
        new Cluster(
            world,
            shape(
                world,
                seed % HEALING_EVERY == 0,
                seed % ROUGH_EVERY == 1,
                seed % BUSY_EVERY < 3,
                seed / FEED_EVERY % 2 == 1,
                seed >= FIRST_TRUSTING_SEED));
    if (seed % UPGRADE_EVERY == 0 || seed % (2 * UPGRADE_EVERY) == 2) {
      Release earlier = seed / 40 % 2 == 0 ? BEFORE_PREVIOUS : Release.PREVIOUS;
      cluster.hosts().forEach(host -> host.install(earlier));
    }
    int subscribers = world.chance(0.5) ? world.between(4, 8) : 16;
    History history = new History(world, subscribers, cluster.shape().tuning());
    Clients clients =
        Clients.create(world, cluster, history, subscribers, world.between(2, 9), true);
    world.trace(() -> cluster.shape() + ", " + subscribers + " subscribers");
    Optional<RuntimeException> failure = Optional.empty();
    try {
      play(
          new Simulation(world, cluster, history, clients),
          seed % RELAY_EVERY == 0,
          seed % IMS_EVERY == 0 && seed % UPGRADE_EVERY != 0,
          seed % FIVE_G_EVERY < 2,
          seed % TOKENS_EVERY == 0,
          seed % TAMPER_EVERY == 7,
          seed % ABSENCE_EVERY == 3,
          seed % BUGS_EVERY == 3 && seed % TAMPER_EVERY != 7,
          seed % FEED_EVERY == 0
              ? List.of(Feed.Scope.REGISTRATIONS, Feed.Scope.BACKUP)
              : List.of());
    } catch (RuntimeException e) {
      failure = Optional.of(e);
    }
    for (Verdict verdict : history.verdicts()) {
      cluster.tally().add("checked: " + verdict.promise(), verdict.checks());
    }
    return new RandomRun(
        seed, world.nowNanos(), world.fingerprint(), cluster.tally().counts(), failure);
  }

  private static void play(
      Simulation simulation,
      boolean relays,
      boolean ims,
      boolean amfs,
      boolean rights,
      boolean tampers,
      boolean deletesFirst,
      boolean hasBugs,
      List<Feed.Scope> feeds) {
    World world = simulation.world();
    Clients clients = simulation.clients();
    long farAhead = world.chance(0.2) ? world.roughly(Sqn.DELTA, 3 * Sqn.DELTA) : 0;
    simulation.start(subscriber -> subscriber == clients.subscribers() - 2 ? farAhead : 0);
    if (deletesFirst) {
      useAndDelete(simulation);
    }
    Optional<VolteRun> volte = ims ? Optional.of(new VolteRun(simulation)) : Optional.empty();
    List<Mix> traffic = new ArrayList<>();
    // The model lets a change in doubt expire, which takes steady clocks.
    boolean jumps = world.chance(0.1);
    Optional<FiveGRun> fiveG =
        amfs && !jumps ? Optional.of(new FiveGRun(simulation)) : Optional.empty();
    if (jumps) {
      simulation.history().jumps().expect();
    } else if (world.chance(0.5)) {
      simulation.restoreCustomers(simulation.customers().open());
      traffic.add(new CustomerWorkload(world, clients, simulation.customers()));
    }
    traffic.add(new Workload(world, clients, simulation.cluster().topology().partitions()));
    var mistaken =
        new MistakenOperator(
            world,
            simulation.cluster(),
            clients,
            simulation.customers(),
            fiveG.map(run -> run.core));
    traffic.add(mistaken);
    var nemesis = new Nemesis(world, simulation.cluster(), clients, simulation.history());
    if (hasBugs) {
      nemesis.addBugs(clients, simulation.history());
    }
    Optional<CreditControl> relayed =
        relays
            ? Optional.of(new CreditControl(world, simulation.cluster(), world.between(0, 2)))
            : Optional.empty();
    relayed.ifPresent(CreditControl::play);
    volte.ifPresent(VolteRun::play);
    fiveG.ifPresent(FiveGRun::play);
    List<FeedRun> readers =
        feeds.stream().map(scope -> new FeedRun(simulation, scope).play()).toList();
    Optional<TokenRun> tokens = rights ? Optional.of(new TokenRun(simulation)) : Optional.empty();
    tokens.ifPresent(TokenRun::play);
    var comparing = new CompareRun(simulation);
    comparing.play(tampers);
    Runnable stop =
        () -> {
          traffic.forEach(Mix::stop);
          tokens.ifPresent(TokenRun::stop);
          fiveG.ifPresent(FiveGRun::stop);
          comparing.stop();
        };
    try {
      endure(simulation, nemesis, stop);
      if (tampers) {
        comparing.finish(); // An odd replica does not serve.
      }
      volte.ifPresent(VolteRun::stop); // Only now, so that recoveries have to end under traffic.
      relayed.ifPresent(gx -> finish(simulation, gx));
      simulation.require("every command ends", mistaken::isIdle);
      tokens.ifPresent(TokenRun::finish);
      readers.forEach(FeedRun::finish);
      fiveG.ifPresent(FiveGRun::finish);
      volte.ifPresent(VolteRun::finish);
      simulation.finish();
    } catch (Forfeit forfeit) {
      stop.run();
      volte.ifPresent(VolteRun::stop);
      nemesis.heal();
      new Salvage(world, simulation.cluster(), forfeit.site()).run();
    }
    simulation.cluster().nodes().forEach(Host::kill); // Its counters are added up as it ends.
  }

  /** The traffic creates them again, while MMEs may still hold their vectors. */
  private static void useAndDelete(Simulation simulation) {
    World world = simulation.world();
    Clients clients = simulation.clients();
    for (int each = 0; each < Workload.DELETABLE; each++) {
      for (Mme mme : clients.mmes().subList(0, world.between(0, 2))) {
        int site = world.pick(mme.port().sites());
        simulation.await(mme.authenticate(each, site, world.between(1, 5)));
        simulation.await(mme.register(each, site));
      }
      simulation.await(clients.operator().delete(each, 0));
    }
    world.run(Timings.DEFAULT.duplicateNanos() + world.between(8, 14) * SECOND);
  }

  private static void endure(Simulation simulation, Nemesis nemesis, Runnable stopTraffic) {
    World world = simulation.world();
    // A few runs outlast the protocol's longest memory, that of retransmissions.
    world.run(world.chance(0.02) ? 85 * SECOND : world.roughly(2 * SECOND, 12 * SECOND));

    if (simulation.cluster().shape().losesNodes()) {
      world.run(8 * SECOND);
    }
    // Traffic that stops first leaves its cancels to be settled through the faults.
    if (world.chance(0.5)) {
      stopTraffic.run();
      world.run(world.roughly(MS, SECOND));
    }
    nemesis.heal();
    world.run(world.roughly(MS, SECOND));
    stopTraffic.run();
    if (simulation.cluster().shape().losesNodes()) {
      world.run(2 * SECOND); // A node's last stall counts only once its window has ended.
    }
    world.poll(() -> !simulation.cluster().hasProbation(), 600 * SECOND);
    simulation.require("every site has its data back", nemesis::isOver);
  }

  /** Every request ends. Where the agents are linked, they then reach each other again. */
  private static void finish(Simulation simulation, CreditControl gx) {
    gx.stop();
    simulation.awaitServing();
    simulation.require("every relayed request ends", () -> gx.isIdle() && gx.isConnected());
    if (simulation.cluster().agents().stream().allMatch(agent -> agent.level().atLeast(Level.V7))) {
      simulation.world().run(3 * SECOND);
      for (String server : AgentHost.GX_SERVERS) {
        var calls =
            List.of(gx.send(CreditControl.GATEWAY, server), gx.send(server, CreditControl.GATEWAY));
        simulation.require(
            "the gateway and " + server + " reach each other",
            () -> calls.stream().allMatch(call -> call.result().isSuccess()));
      }
    }
  }

  private static Shape shape(
      World world,
      boolean healing,
      boolean rough,
      boolean busy,
      boolean smallFeed,
      boolean trusting) {
    return new Shape(
        world.pick(List.of(1, 1, 2, 2, 3, 4)),
        healing ? world.between(2, 4) : world.chance(0.3) ? 2 : 1,
        world.chance(0.1) ? 2 : 1,
        world.chance(0.25) ? 2 : 1,
        world.chance(0.7) ? 28 * MS : world.roughly(MS / 2, 28 * MS),
        world.roughly(1, 2 * MS),
        (healing ? Tunings.drawImpatient(world) : Tunings.draw(world))
            .trustingDisks(trusting)
            .feedingIn(smallFeed ? SMALL_FEED_BYTES : Tuning.DEFAULT.feedBytes())
            .busyFrom(busy ? (int) world.roughly(2, 64) : Tuning.DEFAULT.busyBytes()),
        world.roughly(300, 1 << 16),
        world.chance(0.2) ? Shape.NARROW_LINK_BYTES : 1 << 20,
        rough ? 32 : 1);
  }
}
