package io.kestrel.simulator;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.traffic.FiveGCore;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.IntFunction;

/** The part of a run that plays AMFs beside MMEs, with subscribers that it adds itself. */
public final class FiveGRun {
  public final FiveGCore core;

  private final Simulation simulation;
  private final World world;
  private boolean playing;
  private double operatorsShare;
  private long rate = 1000;

  /** Stores the subscribers. The cluster must be calm. */
  public FiveGRun(Simulation simulation) {
    this.simulation = simulation;
    world = simulation.world();
    core =
        new FiveGCore(
            world, simulation.cluster(), simulation.history(), simulation.clients().operator());
    for (int user : FiveGCore.USERS) {
      simulation.requireSuccess("storing a profile", core.setRate(user, site(), rate));
      simulation.requireSuccess("storing a 5G phone", core.put(user, site(), true, false, true));
    }
    core.forgetThePast();
    simulation.require("the 5G core connects", core::isConnected);
  }

  void play() {
    playing = true;
    operatorsShare = world.pick(List.of(0.0, 0.05, 0.2));
    long slowest = world.roughly(10 * World.MS, 3 * World.SECOND);
    core.setConditions(
        () -> world.roughly(World.MS, slowest),
        () -> world.roughly(World.MICROSECOND, Math.min(slowest, 300 * World.MS)),
        world.pick(List.of(0.0, 0.2)));
    step(world.roughly(50 * World.MS, 2 * World.SECOND));
  }

  void stop() {
    playing = false;
    core.setConditions(() -> World.MS, () -> 0, 0);
  }

  /** Checks the quiet state. At level 9, each phone then goes to every node, and is barred. */
  public void finish() {
    stop();
    simulation.awaitServing();
    simulation.require("the 5G core connects", core::isConnected);
    checkQuiet();
    for (int user : FiveGCore.USERS) {
      simulation.requireSuccess("a new SIM", core.put(user, site(), true, false, true));
    }
    checkQuiet();
    if (isAtLevel9()) {
      tour();
    }
    for (int user : FiveGCore.USERS) {
      simulation.requireSuccess("a deletion", core.delete(user, site()));
    }
    checkQuiet();
    for (int user : FiveGCore.USERS) {
      simulation.requireSuccess("deleting a profile", core.deleteProfile(user, site()));
    }
  }

  private void tour() {
    for (int user : FiveGCore.USERS) {
      simulation.requireSuccess("an attach", core.attach(0, user, site(), true));
      for (int amf = 0; amf < FiveGCore.AMFS; amf++) {
        simulation.requireSuccess("a registration", core.register(amf, user, site(), false));
      }
      simulation.requireSuccess("a new rate", core.setRate(user, site(), ++rate));
    }
    checkQuiet();
    for (int user : FiveGCore.USERS) {
      simulation.requireSuccess("a bar", core.put(user, site(), false, true, true));
    }
    checkQuiet();
  }

  /** No node but the registered ones serves a phone, and an AMF that does has its last change. */
  private void checkQuiet() {
    simulation.require("every call of 5G ends", core::isIdle);
    new Ending(simulation).settle();
    simulation.require("every purge ends", core::isIdle);
    new Ending(simulation).settle();
    var stored = new Stored(simulation);
    for (int user : FiveGCore.USERS) {
      SubscriberState record = stored.record(user);
      boolean isServed = record != null && !record.subscriber().barred();
      long amf = isServed && isAtLevel9() ? ask(core.queryAmf(user, site())) : FiveGCore.NOBODY;
      long mme = isServed ? ask(core.queryMme(user, site())) : FiveGCore.NOBODY;
      for (int each = 0; each < FiveGCore.AMFS; each++) {
        core.requireCurrent(each, user, record, stored.profile(user));
        require(each == amf || !core.amfServes(each, user), "AMF " + each, user);
      }
      for (int each = 0; each < FiveGCore.MMES; each++) {
        require(each == mme || !core.mmeServes(each, user), "MME " + each, user);
      }
    }
  }

  private long ask(Reply query) {
    return simulation.requireSuccess("a query of a 5G phone", query).value();
  }

  private static void require(boolean isRight, String node, int user) {
    if (!isRight) {
      throw new Violation("BELIEF " + node + " still serves " + user);
    }
  }

  private boolean isAtLevel9() {
    return simulation.cluster().agents().stream()
        .allMatch(agent -> agent.level().atLeast(Level.V9));
  }

  private void step(long gapNanos) {
    if (!playing) {
      return;
    }
    int user = world.pick(FiveGCore.USERS);
    int amf = world.between(0, FiveGCore.AMFS - 1);
    if (world.chance(operatorsShare)) {
      operate(user, amf);
    }
    switch (world.between(0, 13)) {
      case 0, 1, 2, 3, 4 ->
          core.register(amf, user, site(), world.chance(0.5)).then(_ -> query(user));
      case 5 -> {
        core.register(amf, user, site(), world.chance(0.5));
        IntFunction<Reply> copy = core.copyOfLast(true);
        world.after(
            world.roughly(World.MS, 5 * World.SECOND),
            () -> {
              if (playing) {
                copy.apply(site()).then(_ -> query(user));
              }
            });
      }
      case 6, 7, 8 ->
          core.attach(world.between(0, FiveGCore.MMES - 1), user, site(), world.chance(0.5))
              .then(_ -> query(user));
      case 9 -> core.purge(amf, user, site());
      case 10 -> core.restart(amf);
      default -> query(user);
    }
    world.after(world.roughly(World.MS, gapNanos), () -> step(gapNanos));
  }

  private void operate(int user, int amf) {
    switch (world.between(0, 9)) {
      case 0, 1, 2 -> core.put(user, site(), false, false, world.chance(0.5));
      case 3, 4 -> core.put(user, site(), true, false, true);
      case 5 -> core.put(user, site(), false, true, true);
      case 6 -> core.delete(user, site()).then(_ -> core.put(user, site(), true, false, true));
      case 7 -> core.restore(user, site(), amf, world.chance(0.5));
      default -> core.setRate(user, site(), ++rate);
    }
  }

  private void query(int user) {
    if (playing) {
      core.queryAmf(user, site());
      core.queryMme(user, site());
    }
  }

  private int site() {
    return world.between(0, Endpoint.SITES - 1);
  }
}
