package io.kestrel.simulator.traps;

import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.FeedRun;
import io.kestrel.simulator.FiveGRun;
import io.kestrel.simulator.Simulation;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.cluster.Shape;
import io.kestrel.simulator.traffic.Ausf;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.Cscfs;
import io.kestrel.simulator.traffic.Customers;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Operator;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.world.Disk;
import io.kestrel.simulator.world.Network;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A scripted run: one partition that site A owns, sites 58 ms apart by round trip, and MMEs that
 * reach every site. The checker watches throughout, and every story ends as a random run does.
 */
final class Story {
  static final int A = 0;
  static final int B = 1;
  static final int C = 2;
  static final int ALICE = 2;

  /** Each telling has other clocks, disk times and moments. */
  private static final int TELLINGS = 12;

  /** It is no AssertionError, so only {@link FailsOnlyWith} can make it an expected failure. */
  static final class Failed extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Failed(List<Throwable> tellings) {
      super(tellings.getFirst().getMessage());
      tellings.forEach(this::addSuppressed);
    }
  }

  final World world;
  final Cluster cluster;
  final Network network;
  final Clients clients;
  final Operator operator;
  final Mme first;
  final Mme second;
  private final Simulation simulation;

  private Story(long seed, Shape shape, int subscribers) {
    world = new World(seed, null);
    cluster = new Cluster(world, shape);
    History history = new History(world, subscribers, shape.tuning());
    clients = Clients.create(world, cluster, history, subscribers, 3, false);
    simulation = new Simulation(world, cluster, history, clients);
    network = cluster.network();
    operator = clients.operator();
    first = clients.mmes().get(1);
    second = clients.mmes().get(2);
  }

  static void tell(Consumer<Story> plot) {
    tell(1, Tuning.DEFAULT, plot);
  }

  static void tell(int nodesPerSite, Tuning tuning, Consumer<Story> plot) {
    tell(nodesPerSite, tuning, ALICE + 1, plot);
  }

  static void tell(int nodesPerSite, Tuning tuning, int subscribers, Consumer<Story> plot) {
    tell(shape(1, nodesPerSite, tuning), subscribers, plot);
  }

  /** Two nodes at each site share them. {@link #node} and {@link #replica} are the first's. */
  static void tellOfPartitions(int partitions, Tuning tuning, Consumer<Story> plot) {
    tellOfPartitions(partitions, 2, tuning, plot);
  }

  static void tellOfPartitions(
      int partitions, int nodesPerSite, Tuning tuning, Consumer<Story> plot) {
    tell(shape(partitions, nodesPerSite, tuning), ALICE + 1, plot);
  }

  /** Each site has the nodes 1 and 33. */
  static void tellOfDistantIds(Tuning tuning, Consumer<Story> plot) {
    tell(new Shape(1, 2, 1, 1, 28 * MS, MS, tuning, 1 << 16, 1 << 20, 32), ALICE + 1, plot);
  }

  /** One shard at each site has them all. */
  static void tellOfOneDisk(int partitions, Consumer<Story> plot) {
    tell(shape(partitions, 1, Tuning.DEFAULT), ALICE + 1, plot);
  }

  /** Each node has two shards and an agent of its own, which makes a telling long. */
  static void tellOfHosts(int perSite, Tuning tuning, Consumer<Story> plot) {
    var shape = new Shape(1, perSite, 2, perSite, 28 * MS, MS, tuning, 1 << 16, 1 << 20);
    tell(shape, ALICE + 1, TELLINGS / 4, Release.CURRENT, plot);
  }

  private static Shape shape(int partitions, int nodesPerSite, Tuning tuning) {
    return new Shape(partitions, nodesPerSite, 1, 1, 28 * MS, MS, tuning, 1 << 16, 1 << 20);
  }

  /** For a story that takes most of a simulated minute. */
  static void tellThrice(int partitions, int nodesPerSite, Tuning tuning, Consumer<Story> plot) {
    tell(shape(partitions, nodesPerSite, tuning), ALICE + 1, 3, Release.CURRENT, plot);
  }

  /** For a story that is too long to tell often. */
  static void tellOnce(int nodesPerSite, Tuning tuning, Consumer<Story> plot) {
    tellOnce(nodesPerSite, tuning, ALICE + 1, plot);
  }

  static void tellOnce(int nodesPerSite, Tuning tuning, int subscribers, Consumer<Story> plot) {
    tell(shape(1, nodesPerSite, tuning), subscribers, 1, Release.CURRENT, plot);
  }

  static void tellOnceAt(Release release, Consumer<Story> plot) {
    tell(shape(1, 1, Tuning.DEFAULT), ALICE + 1, 1, release, plot);
  }

  static final Release AT_LEVEL_7 = Release.of("0.8.0", 7);
  static final Release AT_LEVEL_8 = Release.of("0.8.1", 8);

  /** The cluster begins on the last release. */
  static void tellOfAnUpgrade(int nodesPerSite, Tuning tuning, Consumer<Story> plot) {
    tell(shape(1, nodesPerSite, tuning), ALICE + 1, TELLINGS, Release.OLDEST, plot);
  }

  /** The cluster stays at the last release's level. */
  static void tellBeforeFinalizing(int partitions, Consumer<Story> plot) {
    tell(shape(partitions, 2, Tuning.DEFAULT), ALICE + 1, TELLINGS, AT_LEVEL_7, plot);
  }

  /** The cluster stays at a release's level. */
  static void tellAt(Release release, int nodesPerSite, Tuning tuning, Consumer<Story> plot) {
    tell(shape(1, nodesPerSite, tuning), ALICE + 1, TELLINGS, release, plot);
  }

  private static void tell(Shape shape, int subscribers, Consumer<Story> plot) {
    tell(shape, subscribers, TELLINGS, Release.CURRENT, plot);
  }

  private static void tell(
      Shape shape, int subscribers, int tellings, Release release, Consumer<Story> plot) {
    List<Throwable> failures = new ArrayList<>();
    for (int seed = 1; seed <= tellings; seed++) {
      Story story = new Story(seed, shape, subscribers);
      story.cluster.hosts().forEach(host -> host.install(release));
      try {
        story.simulation.start(_ -> 0);
        story.simulation.require("site a owns", () -> story.replica(B).owner() == A);
        story.run(700);
        plot.accept(story);
        story.heal();
        story.simulation.finish();
      } catch (RuntimeException | AssertionError e) {
        failures.add(new AssertionError("in telling " + seed + ": " + e.getMessage(), e));
      }
    }
    if (!failures.isEmpty()) {
      throw new Failed(failures);
    }
  }

  FeedRun follow(Feed.Scope scope) {
    return new FeedRun(simulation, scope).play();
  }

  Customers openCustomers() {
    simulation.restoreCustomers(simulation.customers().open());
    return simulation.customers();
  }

  FiveGRun open5g() {
    return new FiveGRun(simulation);
  }

  Ausf ausf() {
    return new Ausf(cluster, simulation.history(), clients);
  }

  Cscfs openIms() {
    return simulation.openIms();
  }

  /** The node on which the partition belongs. */
  NodeHost node(int site) {
    return cluster.holder(site, 0);
  }

  AgentHost agent(int site) {
    return cluster.firstAgent(site);
  }

  ReplicaStatus replica(int site) {
    return cluster.replica(site, 0).orElseThrow();
  }

  void run(long millis) {
    world.run(millis * MS);
  }

  /** Runs to a moment that differs from telling to telling. */
  void runUpTo(long millis) {
    world.run(world.random().nextLong(millis * MS));
  }

  /** A node that returns alone after a long absence gives no vector for this long. */
  void outwaitItsDials() {
    run(3000);
  }

  Reply await(Reply reply) {
    return simulation.await(reply);
  }

  Reply succeed(Reply reply) {
    return simulation.requireSuccess("a call", reply);
  }

  void assertFails(Reply reply) {
    assertThat(await(reply).succeeded()).isFalse();
  }

  Reply query(int site) {
    return clients.centre().query(ALICE, site);
  }

  /** The SEQ of a vector for Alice that the site itself must issue. */
  long seqFrom(int site) {
    long sqn = succeed(first.fetch(ALICE, site, 1)).value();
    assertThat(Sqn.ind(sqn) / 10).as("the site of the IND").isEqualTo(site);
    return Sqn.seq(sqn);
  }

  /** Restarts a node, and gives its agent time to find it. */
  void restart(int site) {
    node(site).restart();
    run(300);
  }

  void restore(int site, List<Disk.Copy> copies) {
    simulation.history().slots().onDiskLost(site, copies.equals(List.of(Disk.Copy.EMPTY)));
    node(site).restoreDisks(copies);
    node(site).start();
  }

  void wipe(int site) {
    restore(site, List.of(Disk.Copy.EMPTY));
  }

  /** Only a replica that waits for it heeds this order. */
  void waiveAnyLostDisk(int site) {
    operator.waive(site, site, shard -> shard.site() == site);
  }

  /** The operator does what the alarm asks, whenever the site waits for that. */
  void waiveLostDisksOnAlarm(int site) {
    if (cluster.awaitsItsLostDisk(site)) {
      waiveAnyLostDisk(site);
    }
    world.after(500 * MS, () -> waiveLostDisksOnAlarm(site));
  }

  void reboot(int site) {
    node(site).losePower();
    node(site).start();
  }

  /** Takes a node that is off out of the cluster file, in the operator's two steps. */
  void remove(NodeHost node) {
    cluster.markLeaving(node);
    copyFileOut();
    cluster.remove(node);
    copyFileOut();
  }

  void copyFileOut() {
    cluster.hosts().forEach(host -> host.reconfigure(cluster.topology()));
  }

  /** Cuts these machines off from all others. The MMEs still reach every agent. */
  void cutOff(Host... group) {
    List<String> names = Stream.of(group).map(Host::toString).toList();
    network.separate(
        names,
        cluster.hosts().stream().map(Host::toString).filter(one -> !names.contains(one)).toList());
  }

  /** Holds back what one host sends to another on the connections that are open now. */
  void stall(Host from, Host to) {
    for (Socket socket : network.sockets()) {
      if (socket.owner().equals(from.process()) && socket.peer().owner().equals(to.process())) {
        socket.setStalled(true);
      }
    }
  }

  /** Holds back what a site's agent sends to an MME. */
  void stallTo(Mme mme, int site) {
    mme.port().sockets(site).forEach(socket -> socket.peer().setStalled(true));
  }

  /** How long a call takes to succeed, in simulated milliseconds. */
  long millisOf(Reply reply) {
    long startNanos = world.nowNanos();
    succeed(reply);
    return (world.nowNanos() - startNanos) / MS;
  }

  void awaitCancel(Mme mme) {
    simulation.require("the MME is cancelled", () -> !serves(mme));
  }

  /** Repairs everything, and waits until every site serves. */
  void heal() {
    network.heal();
    network.rejoin();
    network.sockets().forEach(socket -> socket.setStalled(false));
    cluster.nodes().forEach(node -> node.setSlow(0));
    cluster.nodes().forEach(node -> node.setHung(false));
    cluster.nodes().forEach(node -> node.setStalls(0));
    cluster.hosts().forEach(Host::resume);
    cluster.hosts().forEach(Host::start);
    run(100);
    if (cluster.total("probation_step") > 0) {
      world.poll(() -> !cluster.hasProbation(), 300 * World.SECOND);
    }
    simulation.awaitServing();
  }

  /** After a heal, every site routes Alice's texts to this MME. */
  void assertRegisteredAt(Mme mme) {
    heal();
    for (int site : List.of(A, B, C)) {
      assertThat(succeed(query(site)).value()).as("the registered MME").isEqualTo(mme.number());
    }
  }

  /** After a heal, only this MME believes that it serves Alice, and it is right. */
  void assertServedOnlyBy(Mme mme) {
    assertRegisteredAt(mme);
    simulation.require("every cancel is settled", cluster::isSettled);
    assertThat(clients.mmes()).filteredOn(this::serves).containsExactly(mme);
  }

  private boolean serves(Mme mme) {
    return mme.belief(ALICE).serves();
  }
}
