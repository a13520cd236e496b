package io.kestrel.simulator;

import io.kestrel.codec.Endpoint;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.ServingNodes;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;

/** The part of a {@link VolteRun} that plays IP-SM-GWs, AAA servers and a location centre. */
final class ServingRun {
  private final Simulation simulation;
  private final World world;
  private final Cscfs cscfs;
  private final ServingNodes nodes;

  ServingRun(Simulation simulation, Cscfs cscfs) {
    this.simulation = simulation;
    this.cscfs = cscfs;
    world = simulation.world();
    nodes = cscfs.addServingNodes();
  }

  void step(int user) {
    int node = world.between(0, ServingNodes.COUNT - 1);
    switch (world.between(0, 11)) {
      case 0, 1 ->
          nodes.registerGateway(node, user, site(), true).then(_ -> nodes.route(user, site()));
      case 2 ->
          nodes.registerGateway(node, user, site(), false).then(_ -> nodes.route(user, site()));
      case 3, 4 -> nodes.route(user, site());
      case 5 -> nodes.routeAsGateway(user, site());
      case 6 -> nodes.reportAbsent(site());
      case 7, 8 ->
          nodes
              .authenticate(node, user, site(), world.chance(0.3))
              .then(_ ->
                  nodes.assign(node, user, site(), true).then(_ -> nodes.locate(user, site())));
      case 9 -> nodes.assign(node, user, site(), false).then(_ -> nodes.locate(user, site()));
      default -> nodes.locate(user, site());
    }
  }

  /** The cluster must be calm. Each phone registers, moves, and is barred. */
  void finish() {
    simulation.require("the serving nodes connect", nodes::isConnected);
    for (int user : Cscfs.USERS) {
      requireOnlyItsServerHas(user);
      simulation.requireSuccess("lifting a bar", cscfs.put(user, site(), false));
      for (int node = 0; node < ServingNodes.COUNT; node++) {
        simulation.requireSuccess(
            "a gateway's PUR", nodes.registerGateway(node, user, site(), true));
        require("a text goes to the gateway", nodes.route(user, site()), node);
        simulation.requireSuccess("a gateway's SRR", nodes.routeAsGateway(user, site()));
        simulation.requireSuccess("a MAR of SWx", nodes.authenticate(node, user, site(), true));
        simulation.requireSuccess("a SAR of SWx", nodes.assign(node, user, site(), true));
        require("the AAA server is found", nodes.locate(user, site()), node);
        simulation.requireSuccess(
            "a gateway's update", nodes.namePdnGateway(node, user, site(), node));
        require("the profile has the PDN gateway", nodes.askForProfile(node, user, site()), node);
      }
      requireOnlyItsServerHas(user);
    }
    if (nodes.awaitsAlert()) {
      throw new Violation("ALERT the SMS centre was not told of the gateway");
    }
    for (int user : Cscfs.USERS) {
      simulation.requireSuccess("a bar", cscfs.put(user, site(), true));
      requireOnlyItsServerHas(user);
    }
  }

  private void requireOnlyItsServerHas(int user) {
    new Ending(simulation).settle();
    long stored = simulation.requireSuccess("an RIR", nodes.locate(user, site())).value();
    for (int server = 0; server < ServingNodes.COUNT; server++) {
      if (server != stored && nodes.hasSession(server, user)) {
        throw new Violation("BELIEF AAA server " + server + " still serves " + user);
      }
    }
  }

  private void require(String what, Reply reply, int value) {
    if (simulation.requireSuccess(what, reply).value() != value) {
      throw new Violation("RIGHT_ANSWER it is not so that " + what);
    }
  }

  private int site() {
    return world.between(0, Endpoint.SITES - 1);
  }
}
