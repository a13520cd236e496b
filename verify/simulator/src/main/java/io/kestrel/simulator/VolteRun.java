package io.kestrel.simulator;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Item;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.Objects;

/** The part of a random run that plays Cx, with subscribers that it adds and deletes itself. */
final class VolteRun {
  private final Simulation simulation;
  private final World world;
  private final Cscfs cscfs;
  private boolean playing;
  private int edits;

  /** Stores the subscribers. The cluster must be calm, and at level 7. */
  VolteRun(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world();
    cscfs = simulation.openIms();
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
    for (int user : Cscfs.USERS) {
      int scscf = scscf();
      simulation.requireSuccess("lifting a bar", cscfs.put(user, site(), false));
      int former = (scscf + 1) % Cscfs.COUNT;
      for (int each : List.of(former, scscf)) {
        settle(); // An S-CSCF that has just been replaced is held back until its RTR has ended.
        // Its card may have fallen more than Δ behind, which only LTE mends.
        simulation.await(cscfs.challenge(each, user, site()));
        simulation.requireSuccess("a SAR", cscfs.register(each, user, site()));
      }
      simulation.require(
          "the replaced S-CSCF is told", () -> cscfs.profileAt(former, user) == null);
      simulation.requireSuccess("a query", cscfs.query(user, site()));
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

  private void settle() {
    new Ending(simulation).settle();
  }

  private void step(long gapNanos) {
    if (!playing) {
      return;
    }
    int user = world.pick(Cscfs.USERS);
    int scscf = scscf();
    switch (world.between(0, 15)) {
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
      default -> cscfs.query(user, site());
    }
    world.after(world.roughly(World.MS, gapNanos), () -> step(gapNanos));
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
