package io.kestrel.simulator;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Item;
import io.kestrel.simulator.traffic.ApplicationServers;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The part of a random run that plays Cx and Sh, with subscribers that it adds and deletes itself.
 */
final class VolteRun {
  private final Simulation simulation;
  private final World world;
  private final Cscfs cscfs;
  private final ApplicationServers servers;
  private final @Nullable ServingRun serving;
  private boolean playing;
  private int edits;

  /** Stores the subscribers. The cluster must be calm, and at level 7. */
  VolteRun(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world();
    cscfs = simulation.openIms();
    servers = cscfs.servers;
    serving =
        simulation.cluster().agents().stream().allMatch(agent -> agent.level().atLeast(Level.V9))
            ? new ServingRun(simulation, cscfs)
            : null;
  }

  void play() {
    playing = true;
    step(world.roughly(20 * World.MS, 400 * World.MS));
  }

  void stop() {
    playing = false;
  }

  /** Each phone registers, moves, hears of a changed service, and is told of its deletion. */
  void finish() {
    simulation.awaitServing();
    simulation.require("the S-CSCFs connect", cscfs::isConnected);

    settle();
    if (serving != null) {
      serving.finish();
    }
    for (int user : Cscfs.USERS) {
      int scscf = scscf();
      simulation.requireSuccess("lifting a bar", cscfs.put(user, site(), false));
      int former = (scscf + 1) % Cscfs.COUNT;
      for (int each : List.of(former, scscf)) {
        // Its card may have fallen more than Δ behind, which only LTE mends.
        simulation.await(cscfs.challenge(each, user, site()));
        simulation.requireSuccess("a SAR", cscfs.register(each, user, site()));
      }
      simulation.require(
          "the replaced S-CSCF is told", () -> cscfs.profileAt(former, user) == null);
      simulation.requireSuccess("a query", cscfs.query(user, site()));
      updateRepositoryData(user);
      String address = nextAddress();
      simulation.requireSuccess("a new service", cscfs.putService(user, site(), address));
      simulation.require(
          "the profile is pushed", () -> address.equals(cscfs.profileAt(scscf, user)));
    }
    settle();
    var stored = new Stored(simulation);
    for (int user : Cscfs.USERS) {
      if (Objects.requireNonNull(stored.record(user)).subscriber().seq() < cscfs.highestSeq(user)) {
        throw new Violation("IMS_SQN a backup would record a SEQ below one that was issued");
      }
      simulation.requireSuccess("a deletion", cscfs.delete(user, site()));
    }
    for (Item.Kind kind : List.of(Item.Kind.PROFILE, Item.Kind.IMS)) {
      Cscfs.USERS.forEach(
          user -> simulation.requireSuccess("deleting an item", cscfs.deleteItem(user, kind)));
    }
  }

  private void updateRepositoryData(int user) {
    Reply read = servers.read(user, site());
    simulation.requireSuccess("a UDR", read);
    Reply first = servers.write(user, site(), read.value());
    simulation.requireSuccess("a PUR", first);
    simulation.requireSuccess("an SNR", servers.subscribe(user, site()));
    Reply second = servers.write(user, site(), first.value());
    simulation.requireSuccess("a PUR", second);
    simulation.require("the update is notified", () -> servers.wasTold(user, second.value()));
  }

  private void settle() {
    new Ending(simulation).settle();
  }

  private void step(long gapNanos) {
    if (!playing) {
      return;
    }
    int user = world.pick(Cscfs.USERS);
    int scscf = scscf();
    if (serving != null) {
      serving.step(user);
    }
    switch (world.between(0, 21)) {
      case 0, 1, 2 ->
          cscfs
              .challenge(scscf, user, site())
              .then(_ -> {
                cscfs.query(user, site());
                cscfs.register(scscf, user, site()).then(_ -> cscfs.query(user, site()));
              });
      case 3 -> cscfs.challenge(scscf, user, site());
      case 4 -> cscfs.register(scscf, user, site());
      case 5, 6 -> cscfs.deregister(scscf, user, site()).then(_ -> cscfs.query(user, site()));
      case 7, 8 -> cscfs.put(user, site(), world.chance(0.2));
      case 9 -> cscfs.putService(user, site(), nextAddress());
      case 10 -> cscfs.sims().advance(user, world.roughly(1, 1 << 20));
      case 11, 12, 13 -> servers.read(user, site()).then(read -> rewrite(user, read));
      case 14 -> servers.subscribe(user, site());
      case 15 -> servers.read(user, site());
      case 16 -> cscfs.reportDead(user, site()).then(_ -> cscfs.inherit(scscf, user, site()));
      default -> cscfs.query(user, site());
    }
    world.after(world.roughly(World.MS, gapNanos), () -> step(gapNanos));
  }

  /** Now and then two writes race for the next sequence number. */
  private void rewrite(int user, Reply read) {
    for (int left = world.between(1, 2); left > 0 && read.succeeded(); left--) {
      servers.write(user, site(), read.value()).then(_ -> servers.read(user, site()));
    }
  }

  private String nextAddress() {
    return "aaa://cdf" + ++edits;
  }

  private int scscf() {
    return world.between(0, Cscfs.COUNT - 1);
  }

  private int site() {
    return world.between(0, Endpoint.SITES - 1);
  }
}
