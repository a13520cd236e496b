package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.check.Fault;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.world.Network;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.Consumer;

/** Splits, and connections that stall or break. */
final class NetworkFaults {
  private static final long MAX_DELAY_TO_AGENT_NANOS = 100 * World.MS;
  private static final long MAX_HOLD_NANOS = 5 * World.SECOND;
  private static final long MAX_STALL_NANOS = 15 * World.SECOND;

  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final History history;
  private final Outages outages;
  private boolean split;

  NetworkFaults(World world, Cluster cluster, Clients clients, History history, Outages outages) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
    this.history = history;
    this.outages = outages;
  }

  /** It lasts long enough for a probation. */
  void distanceSite() {
    distanceSite(60 * MS, 150 * MS);
  }

  /** From a round trip that is late, to one that counts as cut. */
  void slowLinks() {
    distanceSite(200 * MS, 700 * MS);
  }

  private void distanceSite(long leastNanos, long mostNanos) {
    int site = world.between(0, SITES - 1);
    world.trace(() -> "site " + site + " is far");
    cluster.network().setDetour(site, world.roughly(leastNanos, mostNanos));
    outages.repairAfter(3 * outages.drawNanos(), () -> cluster.network().setDetour(site, 0));
  }

  void isolateSite() {
    isolateSite(world.between(0, SITES - 1), outages.drawNanos());
  }

  /** Returns false if another split is in force. */
  boolean isolateSite(int site, long nanos) {
    boolean begun = beginSplit("site " + site + " is cut off", nanos);
    if (begun) {
      cluster.network().isolate(site);
      // What the other sites sent before the cut has been stopped by it too.
      history.mark(Fault.ISOLATED, site);
    }
    return begun;
  }

  void cutLink() {
    int site = world.between(0, SITES - 1);
    if (beginSplit("sites " + site + " and " + (site + 1) % SITES + " are cut apart")) {
      cluster.network().cut(site, (site + 1) % SITES);
    }
  }

  /** Cuts any of the six directions, up to all of them. */
  void cutDirections() {
    if (beginSplit("some directions are cut")) {
      double share = world.pick(List.of(0.25, 0.5, 0.9));
      for (int direction = 0; direction < 2 * SITES; direction++) {
        int from = direction / 2;
        int to = (from + 1 + direction % 2) % SITES;
        if (world.chance(share)) {
          world.trace(() -> "site " + from + " cannot reach site " + to);
          cluster.network().cutOneWay(from, to);
        }
      }
    }
  }

  void stallConnection() {
    onAnySocket(this::stall);
  }

  /**
   * What an agent writes to an MME is held back, ULAs and cancels included: in the agent's own
   * kernel, or on the wire, where it outlasts the connection.
   */
  void stallMme() {
    Port port = world.pick(clients.mmes()).port();
    for (Socket socket : port.sockets(world.pick(port.sites()))) {
      if (world.chance(0.3)) {
        hold(socket.peer());
      } else if (world.chance(0.2)) {
        stall(socket.peer(), world.random().nextLong(MAX_STALL_NANOS));
      } else {
        stall(socket.peer());
      }
    }
  }

  /** A command or its answer is held up between an agent and its own nodes, and so is repeated. */
  void stallCommand() {
    clients.operator().beforeNextCommand(site -> outages.injectAfter(0, () -> stallAgent(site)));
  }

  private void stallAgent(int site) {
    boolean answers = world.chance(0.5);
    long nanos = world.roughly(300 * World.MS, 1200 * World.MS);
    for (Socket end : cluster.network().sockets()) {
      if (owns(cluster.firstAgent(site), end)
          && cluster.nodes(site).stream().anyMatch(node -> owns(node, end.peer()))) {
        stall(answers ? end.peer() : end, nanos);
      }
    }
  }

  private static boolean owns(Host host, Socket end) {
    return host.isUp() && host.process().equals(end.owner());
  }

  void resetConnection() {
    onAnySocket(this::reset);
  }

  private void stall(Socket socket) {
    stall(
        socket,
        isFromClient(socket) ? world.roughly(1, MAX_DELAY_TO_AGENT_NANOS) : outages.drawNanos());
  }

  private void stall(Socket socket, long nanos) {
    boolean fromClient = isFromClient(socket);
    disturbIfLocal(socket, nanos);
    world.trace(() -> socket + " stalls for " + nanos + " ns");
    socket.setStalled(true);
    outages.repairAfter(
        nanos,
        () -> {
          socket.setStalled(false);
          if (fromClient) {
            history.onRequestsDelayed(nanos);
          }
        });
  }

  private void hold(Socket socket) {
    long nanos = world.random().nextLong(MAX_HOLD_NANOS);
    stall(socket, nanos);
    socket.hold();
    if (world.chance(0.5)) {
      outages.repairAfter(world.random().nextLong(nanos + 1), () -> reset(socket));
    }
  }

  private boolean isFromClient(Socket socket) {
    return clients.ports().stream().anyMatch(port -> port.owns(socket));
  }

  private void reset(Socket socket) {
    disturbIfLocal(socket, 0);
    world.trace(() -> socket + " is reset");
    socket.reset();
  }

  void disconnectClient() {
    Port port = world.pick(clients.ports());
    port.sites().forEach(site -> outages.disturb(site, 0, () -> {}));
    port.setAway(true);
    outages.repairAfter(outages.drawNanos(), () -> port.setAway(false));
  }

  private boolean beginSplit(String what) {
    return beginSplit(what, outages.drawNanos());
  }

  private boolean beginSplit(String what, long nanos) {
    if (split) {
      return false;
    }
    split = true;
    world.trace(() -> what);
    history.mark(Fault.SPLIT, 0);
    Network network = cluster.network();
    outages.repairAfter(
        nanos,
        () -> {
          split = false;
          history.mark(Fault.HEALED, 0);
          network.heal();
        });
    return true;
  }

  private void disturbIfLocal(Socket socket, long nanos) {
    if (socket.owner().site() == socket.peer().owner().site()) {
      outages.disturb(socket.owner().site(), nanos, () -> {});
    }
  }

  private void onAnySocket(Consumer<Socket> fault) {
    List<Socket> sockets = cluster.network().sockets();
    if (!sockets.isEmpty()) {
      fault.accept(world.pick(sockets));
    }
  }
}
