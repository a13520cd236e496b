package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.Customers;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.Port;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.world.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A cluster with its clients and their history. Random runs and scripted ones both start here. */
public record Simulation(
    World world, Cluster cluster, History history, Clients clients, Customers customers) {
  /** With nothing wrong, whatever is awaited must have happened after this long. */
  private static final long PATIENCE_NANOS = 30 * SECOND;

  public Simulation(World world, Cluster cluster, History history, Clients clients) {
    this(world, cluster, history, clients, new Customers(world, cluster, history, clients));
  }

  /** Founds the cluster, loads each subscriber at the SEQ given, and waits until all is calm. */
  public void start(IntToLongFunction seq) {
    for (Host host : cluster.hosts()) {
      world.after(world.roughly(MS, 300 * MS), host::start);
    }
    awaitServing();
    List<Reply> loads =
        IntStream.range(0, clients.subscribers())
            .mapToObj(each -> clients.operator().load(each, each % SITES, seq.applyAsLong(each)))
            .toList();
    loads.forEach(load -> requireSuccess("loading a subscriber", load));
    world.run(100 * MS);
    history.watch(cluster);
  }

  /** Gives each customer a plain line, once these profiles are stored. */
  public void restoreCustomers(List<Reply> profiles) {
    profiles.forEach(reply -> requireSuccess("storing a profile", reply));
    List<Reply> lines = customers.followed().stream().map(customers::restoreLine).toList();
    lines.forEach(reply -> requireSuccess("storing a customer", reply));
  }

  /** Connects the CSCFs, and stores their subscribers. */
  public Cscfs openIms() {
    var cscfs = new Cscfs(world, cluster, history, clients.operator());
    for (int user : Cscfs.USERS) {
      requireSuccess("storing an IMS service", cscfs.putService(user, 0, "aaa://cdf"));
      requireSuccess("storing a VoLTE subscriber", cscfs.put(user, 0, false));
    }
    require("the CSCFs connect", cscfs::isConnected);
    return cscfs;
  }

  public void awaitServing() {
    require("every site serves", cluster::isServing);
    require("every client connects", () -> clients.ports().stream().allMatch(Port::isConnected));
  }

  /** Runs until the very event that ends the call. */
  public Reply await(Reply reply) {
    if (!world.runUntil(reply::hasEnded, PATIENCE_NANOS)) {
      throw new Violation("PROGRESS a call never ended");
    }
    return reply;
  }

  public Reply requireSuccess(String what, Reply reply) {
    if (!await(reply).succeeded()) {
      throw new Violation("PROGRESS " + what + " ended as " + reply.outcome() + cluster.describe());
    }
    return reply;
  }

  public void require(String what, BooleanSupplier condition) {
    if (!world.poll(condition, PATIENCE_NANOS)) {
      throw new Violation("PROGRESS it never happens that " + what + cluster.describe());
    }
  }

  /** Once the faults are over: demands agreement, settled beliefs and service at every site. */
  public void finish() {
    new Ending(this).run();
  }
}
