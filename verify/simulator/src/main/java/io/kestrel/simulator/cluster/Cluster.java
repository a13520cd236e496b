package io.kestrel.simulator.cluster;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.world.Network;
import io.kestrel.simulator.world.World;
import io.kestrel.state.PartitionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three sites of nodes and agents, and the operator's cluster file. */
public final class Cluster {
  private final Mesh mesh;
  private final Tally tally = new Tally();
  private final List<NodeHost> nodes = new ArrayList<>();
  private final List<AgentHost> agents = new ArrayList<>();
  private Topology topology;
  private int lastNode;
  private Consumer<NodeHost> onNodeEnd = _ -> {};
  private Consumer<NodeHost> onRebuild = _ -> {};

  /** Builds a new cluster, with nothing started. */
  public Cluster(World world, Shape shape) {
    mesh = new Mesh(world, new Network(world, shape.oneWayNanos(), shape.jitterNanos()), shape);
    List<Topology.Node> wanted = new ArrayList<>();
    for (int site = 0; site < SITES; site++) {
      for (int id = 1; id <= shape.nodesPerSite(); id++) {
        wanted.add(new Topology.Node(site, shape.nodeId(id), shape.shardsPerNode(), false));
      }
    }
    lastNode = shape.nodesPerSite();
    topology = new Topology(shape.partitions(), wanted);
    wanted.forEach(node -> nodes.add(newNode(node.site(), node.id(), true)));
    for (int site = 0; site < SITES; site++) {
      for (int id = 1; id <= shape.agentsPerSite(); id++) {
        agents.add(newAgent(site, id));
      }
    }
  }

  /** The listener is told of each node whose process ends from now on. */
  public void onNodeEnd(Consumer<NodeHost> listener) {
    onNodeEnd = listener;
  }

  /** The listener is also told of each node that begins to rebuild a lost one's partition. */
  public void onRebuild(Consumer<NodeHost> listener) {
    onRebuild = onRebuild.andThen(listener);
  }

  public Network network() {
    return mesh.network();
  }

  /** Whether an agent has found a narrow, slow link to another site full since then. */
  public boolean wasCongestedSince(int site, long nanos) {
    return mesh.congestedNanos().getOrDefault(site, Long.MIN_VALUE) >= nanos;
  }

  public Bugs bugs() {
    return mesh.bugs();
  }

  /** What all running replicas say of entries that have thrown, by partition. */
  public List<ReplicaStatus> faultyReplicas() {
    return nodes.stream()
        .flatMap(node -> node.status().stream())
        .flatMap(shard -> shard.replicas().stream())
        .filter(replica -> !replica.faults().isEmpty())
        .toList();
  }

  public Shape shape() {
    return mesh.shape();
  }

  public Topology topology() {
    return topology;
  }

  public Tally tally() {
    return tally;
  }

  public List<NodeHost> nodes() {
    return List.copyOf(nodes);
  }

  public List<NodeHost> nodes(int site) {
    return nodes.stream().filter(node -> node.site() == site).toList();
  }

  public List<AgentHost> agents() {
    return List.copyOf(agents);
  }

  /** The agent that also takes the operator's calls. */
  public AgentHost firstAgent(int site) {
    return agents.get(site * mesh.shape().agentsPerSite());
  }

  public List<Host> hosts() {
    return Stream.<Host>concat(nodes.stream(), agents.stream()).toList();
  }

  public List<Host> hosts(int site) {
    return hosts().stream().filter(host -> host.site() == site).toList();
  }

  /** Adds a node to the cluster file. No other host knows until it is reconfigured. */
  public NodeHost addNode(int site) {
    var added =
        new Topology.Node(
            site, mesh.shape().nodeId(++lastNode), mesh.shape().shardsPerNode(), false);
    topology = edited(topology, Stream.concat(topology.nodes().stream(), Stream.of(added)));
    nodes.add(newNode(site, added.id(), false));
    return nodes.getLast();
  }

  /** Says in the cluster file that a node should give its partitions away. */
  public void markLeaving(NodeHost host) {
    topology = withLeaving(topology, host);
  }

  public static Topology withLeaving(Topology file, NodeHost host) {
    return edited(
        file,
        file.nodes().stream()
            .map(n -> is(n, host) ? new Topology.Node(n.site(), n.id(), n.shards(), true) : n));
  }

  public static Topology without(Topology file, NodeHost host) {
    return edited(file, file.nodes().stream().filter(node -> !is(node, host)));
  }

  /** Takes a node out of the cluster file. Its process is left as it is. */
  public void remove(NodeHost host) {
    topology = without(topology, host);
    nodes.remove(host);
  }

  /** Gives a node's name and address to a new machine. The old one is left as it is. */
  public NodeHost replace(NodeHost old) {
    NodeHost fresh = newNode(old.site(), old.id(), false);
    old.markReplaced();
    nodes.set(nodes.indexOf(old), fresh);
    return fresh;
  }

  /** The node on which a site's replica of a partition belongs. */
  public NodeHost holder(int site, int partition) {
    int id = topology.placement(site).get(partition).process();
    return nodes(site).stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  /** A counter's sum over all nodes, in their earlier runs and their present ones. */
  public long total(String counter) {
    return tally.counts().getOrDefault(counter, 0L)
        + nodes.stream()
            .flatMap(node -> node.status().stream())
            .flatMap(shard -> shard.counters().stream())
            .filter(each -> each.name().equals(counter))
            .mapToLong(Counter::value)
            .sum();
  }

  /** The replica of a partition on the shard where it belongs, if that is running. */
  public Optional<ReplicaStatus> replica(int site, int partition) {
    Endpoint place = topology.placement(site).get(partition);
    return Stream.of(holder(site, partition))
        .filter(Host::isUp)
        .map(node -> node.status().get(place.thread()))
        .map(Answer.Status::replicas)
        .flatMap(List::stream)
        .filter(replica -> replica.partition() == partition)
        .findFirst();
  }

  /** The memory of that replica. */
  public Optional<PartitionState> memory(int site, int partition) {
    return holder(site, partition).stateOf(partition);
  }

  /** Changes it behind the log's back. From then on, replicas may be found to differ. */
  public void tamper(int site, int partition, Consumer<PartitionState> change) {
    memory(site, partition)
        .ifPresent(state -> {
          mesh.world().trace(() -> "partition %d is changed at site %d".formatted(partition, site));
          tally.add("fault: changed memory", 1);
          mesh.tampered().add(partition);
          change.accept(state);
        });
  }

  /** Whether each of the site's replicas is in its place, and has finished any recovery. */
  public boolean hasRecovered(int site) {
    return allReplicas(site, r -> r == Readiness.SERVING || r == Readiness.ISOLATED);
  }

  /** Whether a replica of the site waits for the operator to waive its lost disk. */
  public boolean awaitsItsLostDisk(int site) {
    return nodes(site).stream()
        .flatMap(node -> node.status().stream())
        .flatMap(shard -> shard.replicas().stream())
        .anyMatch(replica -> replica.awaitedSites() == 1 << site);
  }

  /** Whether a node that was given up is still kept waiting for its share. */
  public boolean hasProbation() {
    // A node that has lately been slow, or stands still now, may be about to begin one.
    return total("replicas_withheld") + total("probation_step") + total("late_percent") > 0
        || nodes.stream().anyMatch(node -> node.isUp() && node.process().isPaused());
  }

  public boolean isServing() {
    return hosts().stream().allMatch(Host::isWorking)
        && agents.stream().allMatch(AgentHost::isReady)
        && IntStream.range(0, SITES).allMatch(this::serves);
  }

  /** Whether each of the site's replicas serves in its place. */
  public boolean serves(int site) {
    return allReplicas(site, r -> r == Readiness.SERVING);
  }

  /** Whether the sites have applied the same entries, and no notice is owed. */
  public boolean isSettled() {
    for (int partition = 0; partition < topology.partitions(); partition++) {
      long applied = replica(0, partition).map(ReplicaStatus::appliedIndex).orElse(-1L);
      for (int site = 0; site < SITES; site++) {
        if (replica(site, partition)
            .filter(r -> r.appliedIndex() == applied && r.noticesOwed() == 0)
            .isEmpty()) {
          return false;
        }
      }
    }
    return true;
  }

  /** How many entries the first site has applied, in all partitions. */
  public long appliedEntries() {
    return IntStream.range(0, topology.partitions())
        .mapToLong(p -> replica(0, p).map(ReplicaStatus::appliedIndex).orElse(0L))
        .sum();
  }

  /** One line for each shard, to explain why something did not happen. */
  public String describe() {
    StringBuilder text = new StringBuilder();
    for (NodeHost node : nodes) {
      node.status().forEach(shard -> text.append("\n  " + node + " " + shard.replicas()));
    }
    return text.toString();
  }

  /** One of several at a site sends its peers away as if it were inside the node with its id. */
  private AgentHost newAgent(int site, int id) {
    return new AgentHost(
        mesh,
        site,
        id,
        topology,
        () ->
            shape().agentsPerSite() > 1
                && nodes(site).stream().anyMatch(node -> node.id() == id && node.givesUpPeers()));
  }

  private NodeHost newNode(int site, int id, boolean founding) {
    return new NodeHost(
        mesh,
        site,
        id,
        topology,
        founding,
        node -> {
          node.lastStatus().forEach(shard -> tally.addAll(shard.counters()));
          onNodeEnd.accept(node);
        },
        node -> onRebuild.accept(node));
  }

  private boolean allReplicas(int site, Predicate<Readiness> such) {
    return IntStream.range(0, topology.partitions())
        .allMatch(p -> replica(site, p).map(ReplicaStatus::readiness).filter(such).isPresent());
  }

  private static Topology edited(Topology file, Stream<Topology.Node> wanted) {
    return new Topology(file.partitions(), wanted.toList());
  }

  private static boolean is(Topology.Node node, NodeHost host) {
    return node.site() == host.site() && node.id() == host.id();
  }
}
