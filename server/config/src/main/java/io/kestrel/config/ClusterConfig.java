package io.kestrel.config;

import static io.kestrel.config.InvalidSetting.require;
import static io.kestrel.config.InvalidSetting.requireRange;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster file, of which every host has the same copy. It holds no secret.
 *
 * @param hssHost the Origin-Host that every agent shows
 * @param roundTripMillis the longest round trip between two sites
 * @param suspendAfterSeconds how long a site or node must be silent before it is suspended
 * @param rebuildAfterSeconds how long a node must be silent before it is given up, or 0 for never
 * @param standbys whether another node of its site keeps a copy of each replica
 * @param trustDisks the operator vouches that no disk is ever put back to an earlier state. Two
 *     sites then resume by themselves after a power cut, and a lone one authenticates. It is off
 *     because an old disk that is trusted loses changes and repeats SQNs. Turn it on where no
 *     machine is ever restored from an image: see journal/trusted-disks.md
 * @param leaveIndsToHlr no site uses IND 4, 9, 14, 19, 24 or 29, so an HLR with the same SIMs' keys
 *     repeats no SQN on them. It is off because each site then keeps the vectors of four MMEs
 *     apart, and not of five. Turn it on beside such an HLR: see journal/inds-for-an-hlr.md
 */
public record ClusterConfig(
    String realm,
    String hssHost,
    @Default("" + Topology.DEFAULT_PARTITIONS) int partitions,
    @Default("60") int roundTripMillis,
    @Default("" + ClusterConfig.USUAL_SUSPEND_SECONDS) int suspendAfterSeconds,
    @Default("" + ClusterConfig.USUAL_REBUILD_SECONDS) int rebuildAfterSeconds,
    @Default("false") boolean standbys,
    @Default("false") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean trustDisks,
    @Default("false") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean leaveIndsToHlr,
    List<Site> sites,
    DiameterConfig diameter,
    @Nullable UdmConfig udm) {

  public static final int USUAL_SUSPEND_SECONDS = 60;
  public static final int USUAL_REBUILD_SECONDS = 300;

  private static final int HIGHEST_ID = 9999;
  private static final int MOST_THREADS = 64;
  private static final String USE_THE_LAST =
      "; start from the last one, which is authority/cluster.yaml in the deployment";
  private static final String USUAL_ADMIN = "127.0.0.1:8080";

  public ClusterConfig {
    requireHost("realm", realm);
    requireHost("hssHost", hssHost);
    requireRange("partitions", partitions, 1, 4096);
    requireRange("roundTripMillis", roundTripMillis, 0, 2000);
    requireRange("suspendAfterSeconds", suspendAfterSeconds, 5, 1_000_000);
    // A node takes an absence of one call's time for harmless, and goes on using its keys.
    long callNanos = Timings.forRoundTrip(Duration.ofMillis(roundTripMillis)).callNanos();
    long leastSeconds = Math.ceilDiv(2 * callNanos, Duration.ofSeconds(1).toNanos());
    require(
        suspendAfterSeconds >= leastSeconds,
        "suspendAfterSeconds",
        "use at least " + leastSeconds + " with roundTripMillis: " + roundTripMillis);
    require(
        rebuildAfterSeconds == 0 || (rebuildAfterSeconds >= 5 && rebuildAfterSeconds <= 1_000_000),
        "rebuildAfterSeconds",
        "use 5 to 1000000, or 0 for never");
    require(
        !standbys || rebuildAfterSeconds > 0,
        "standbys",
        "none would ever be used with rebuildAfterSeconds: 0");
    require(sites.size() == Endpoint.SITES, "sites", "list exactly three sites");
    diameter.settings(hssHost, hssHost, realm);
    Set<String> names = new HashSet<>();
    Map<Address, String> listeners = new HashMap<>();
    for (int i = 0; i < sites.size(); i++) {
      Site site = sites.get(i);
      require(names.add(site.name), "sites/" + i + "/name", "give each site its own name");
      site.claimPorts(listeners, "sites/" + i);
      require(
          udm != null || site.allAgents().stream().allMatch(agent -> agent.udm == null),
          "sites/" + i,
          "an agent here has a udm address, so add the section 'udm'");
    }
  }

  /**
   * A site. Its place in the list is its index, for life.
   *
   * @param agents those that are processes of their own; with none, every node holds one
   */
  public record Site(String name, List<Node> nodes, @Default("[]") List<Agent> agents) {
    public Site {
      require(
          name.matches("[a-z][a-z0-9-]{0,31}"),
          "name",
          "use up to 32 lower-case letters, digits and dashes, with a letter first");
      require(
          nodes.stream().anyMatch(node -> !node.leaving),
          "nodes",
          "keep at least one node that is not leaving");

      requireDistinct("nodes", nodes.stream().map(Node::id).toList());
      requireDistinct("agents", agents.stream().map(Agent::id).toList());
      for (int i = 0; i < agents.size(); i++) {
        int id = agents.get(i).id;
        require(
            nodes.stream().noneMatch(node -> node.id == id && node.agent != null),
            "agents/" + i + "/id",
            "the agent inside node " + id + " has this id; use another");
      }
    }

    /** Every agent: those that are processes of their own, then those inside nodes. */
    public List<Agent> allAgents() {
      return Stream.concat(
              agents.stream(), nodes.stream().filter(this::holdsAgent).map(Node::innerAgent))
          .toList();
    }

    private boolean holdsAgent(Node node) {
      return node.agent != null || agents.isEmpty();
    }

    private void claimPorts(Map<Address, String> listeners, String path) {
      for (int i = 0; i < nodes.size(); i++) {
        Node node = nodes.get(i);
        for (int shard = 0; shard < node.shards; shard++) {
          String other = listeners.put(node.address(shard), name + "-node" + node.id);
          require(
              other == null,
              path + "/nodes/" + i + "/port",
              other + " also uses " + node.address(shard) + "; a node needs one port a shard");
        }
        Address diameter = node.innerAgent().diameterAddress();
        if (holdsAgent(node) && diameter.host().equals(node.host)) {
          String other = listeners.put(diameter, name + "-node" + node.id);
          require(
              other == null,
              path + "/nodes/" + i + "/agent/diameter",
              other
                  + " also uses port "
                  + diameter.port()
                  + "; give this node's agent addresses of its own");
        }
      }
    }

    private static void requireDistinct(String list, List<Integer> ids) {
      for (int i = 0; i < ids.size(); i++) {
        require(ids.indexOf(ids.get(i)) == i, list + "/" + i + "/id", "use each id once a site");
      }
    }
  }

  /**
   * A node process.
   *
   * @param host where it listens and is reached
   * @param shards its threads, best one for each core
   * @param leaving whether it gives its partitions to the site's other nodes
   * @param agent where the agent inside it listens
   * @param replacements how often its host has been replaced, which shuts the earlier ones out
   */
  public record Node(
      int id,
      String host,
      @Default("7400") int port,
      @Default("4") int shards,
      @Default("false") boolean leaving,
      @Nullable InnerAgent agent,
      @Default("0") int replacements) {
    public Node {
      requireRange("replacements", replacements, 0, Integer.MAX_VALUE - 1);
      requireRange("id", id, 1, HIGHEST_ID);
      requireHost("host", host);
      requireRange("shards", shards, 1, MOST_THREADS);
      requireRange("port", port, 1, Address.HIGHEST_PORT + 1L - shards);
    }

    /** A node on its first host. */
    public Node(
        int id, String host, int port, int shards, boolean leaving, @Nullable InnerAgent agent) {
      this(id, host, port, shards, leaving, agent, 0);
    }

    public Address address(int shard) {
      return new Address(host, port + shard);
    }

    private Agent innerAgent() {
      InnerAgent inner = agent == null ? InnerAgent.USUAL : agent;
      return new Agent(
          id,
          host,
          inner.diameter,
          inner.diameterTls,
          inner.diameterSctp,
          inner.udm,
          inner.admin,
          shards,
          inner.peerHost);
    }
  }

  /** The settings of an {@link Agent} that a node does not already give. */
  public record InnerAgent(
      @Nullable Address diameter,
      @Nullable Address diameterTls,
      @OneOrMore @Nullable List<Address> diameterSctp,
      @Nullable Address udm,
      @Default(USUAL_ADMIN) Address admin,
      @Nullable String peerHost) {
    public static final InnerAgent USUAL =
        new InnerAgent(null, null, null, null, Address.parse(USUAL_ADMIN), null);

    public InnerAgent {
      if (diameterSctp != null) {
        Address.requireOneEndpoint("diameterSctp", diameterSctp);
      }
      if (peerHost != null) {
        requireHost("peerHost", peerHost);
      }
    }

    /** The same, with each address of one host on another. */
    public InnerAgent moved(String from, String to) {
      UnaryOperator<Address> move =
          address -> address.host().equals(from) ? new Address(to, address.port()) : address;
      return new InnerAgent(
          diameter == null ? null : move.apply(diameter),
          diameterTls == null ? null : move.apply(diameterTls),
          diameterSctp == null ? null : diameterSctp.stream().map(move).toList(),
          udm == null ? null : move.apply(udm),
          move.apply(admin),
          peerHost);
    }
  }

  /**
   * An agent.
   *
   * @param diameter where it listens for Diameter over TCP, if not on the usual port of its host
   * @param diameterTls where it listens for Diameter over TLS, if it does
   * @param diameterSctp the addresses of its SCTP endpoint, if it listens on one
   * @param udm where it listens for a 5G core, if it does
   * @param peerHost its name in the capabilities exchange, if that is not hssHost
   */
  public record Agent(
      int id,
      String host,
      @Nullable Address diameter,
      @Nullable Address diameterTls,
      @OneOrMore @Nullable List<Address> diameterSctp,
      @Nullable Address udm,
      @Default(USUAL_ADMIN) Address admin,
      @Default("4") int threads,
      @Nullable String peerHost) {
    public Agent {
      requireRange("id", id, 1, HIGHEST_ID);
      requireHost("host", host);
      if (peerHost != null) {
        requireHost("peerHost", peerHost);
      }
      if (diameterSctp != null) {
        Address.requireOneEndpoint("diameterSctp", diameterSctp);
      }
      requireRange("threads", threads, 1, MOST_THREADS);
    }

    public Address diameterAddress() {
      return diameter == null ? new Address(host, 3868) : diameter;
    }

    private boolean listensBeyondLoopback() {
      return !diameterAddress().onLoopback()
          || (diameterTls != null && !diameterTls.onLoopback())
          || (diameterSctp != null && !diameterSctp.stream().allMatch(Address::onLoopback));
    }
  }

  public static ClusterConfig read(Path file) {
    return YamlFile.open(file).as(ClusterConfig.class);
  }

  /** Checks a text before it becomes the contents of {@code file}. */
  public static ClusterConfig parse(Path file, String text) {
    return new YamlFile(file, text).as(ClusterConfig.class);
  }

  /**
   * What to do, if a stranger could connect in a listed peer's name. Release 0.7.0 knows no {@code
   * addresses}, so a cluster may lack them until its upgrade is finalized.
   */
  public Optional<String> objectionToPeers() {
    List<String> open = unprovenPeers();
    return open.isEmpty()
        ? objectionToRelays()
        : Optional.of(
            "anyone who reaches the Diameter port could claim to be "
                + String.join(", ", open)
                + ": in the cluster file, give each such entry of diameter.peers 'addresses: [192.0.2.0/24]' or 'requireTls: true', or on a trusted network 'addresses: [any]'");
  }

  /** The entries in whose names a stranger could connect. */
  public List<String> unprovenPeers() {
    return exposedPeers(peer -> peer.addresses().isEmpty() && !peer.requireTls());
  }

  private Optional<String> objectionToRelays() {
    List<String> relays = exposedPeers(DiameterConfig.PeerEntry::isRelayOfUnknownNetwork);
    return relays.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "nothing says for which networks these relays may carry MMEs: "
                + String.join(", ", relays)
                + ". In the cluster file, give a partner's relay its 'plmns', a hub 'external: true', and one of your own \"plmns: ['*']\"");
  }

  private List<String> exposedPeers(Predicate<DiameterConfig.PeerEntry> which) {
    boolean exposed =
        sites.stream()
            .flatMap(site -> site.allAgents().stream())
            .anyMatch(Agent::listensBeyondLoopback);
    return diameter.peers().stream()
        .filter(peer -> exposed && which.test(peer))
        .map(DiameterConfig.PeerEntry::host)
        .toList();
  }

  /** Refuses the file if there is {@link #objectionToPeers}. */
  public void checkPeers() {
    objectionToPeers()
        .ifPresent(objection -> {
          throw new ConfigException(objection);
        });
  }

  public Topology topology() {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int site = 0; site < sites.size(); site++) {
      for (Node node : sites.get(site).nodes) {
        nodes.add(new Topology.Node(site, node.id, node.shards, node.leaving));
      }
    }
    return new Topology(partitions, List.copyOf(nodes));
  }

  public Duration rebuildAfter() {
    return Duration.ofSeconds(rebuildAfterSeconds);
  }

  public Duration suspendAfter() {
    return Duration.ofSeconds(suspendAfterSeconds);
  }

  public Timings timings() {
    return Timings.forRoundTrip(Duration.ofMillis(roundTripMillis));
  }

  public List<String> siteNames() {
    return sites.stream().map(Site::name).toList();
  }

  public int siteIndex(String name) {
    int index = siteNames().indexOf(name);
    if (index < 0) {
      throw new ConfigException(
          "there is no site '" + name + "'; use one of " + String.join(", ", siteNames()));
    }
    return index;
  }

  /** Every process, by site, with nodes before agents. */
  public List<Member> members() {
    List<Member> members = new ArrayList<>();
    for (int index = 0; index < sites.size(); index++) {
      Site site = sites.get(index);
      for (Node node : site.nodes) {
        members.add(
            new Member(
                Endpoint.Role.NODE, index, site.name, node.id, node.host, site.holdsAgent(node)));
      }
      for (Agent agent : site.agents) {
        members.add(new Member(Endpoint.Role.AGENT, index, site.name, agent.id, agent.host));
      }
    }
    return members;
  }

  public Optional<Member> member(String name) {
    return members().stream().filter(member -> member.name().equals(name)).findFirst();
  }

  public Node node(int site, int id) {
    return sites.get(site).nodes.stream().filter(node -> node.id == id).findFirst().orElseThrow();
  }

  public Agent agent(int site, int id) {
    return sites.get(site).allAgents().stream().filter(a -> a.id == id).findFirst().orElseThrow();
  }

  /** Refuses what {@link #checkLaterThan} does, and the loss of a node that was not leaving. */
  public void checkSuccessorOf(ClusterConfig last) {
    checkLaterThan(last);
    for (Member node : last.members()) {
      if (node.isNode()
          && member(node.name()).isEmpty()
          && !last.node(node.site(), node.id()).leaving()) {
        throw new ConfigException(
            "this cluster file lacks "
                + node.name()
                + ", which was not marked as leaving"
                + USE_THE_LAST);
      }
    }
  }

  /**
   * Refuses changes that would strand data: of the partitions, the sites or a node's shards, or
   * back to a replaced host. A process may have missed any files between the two.
   */
  void checkLaterThan(ClusterConfig earlier) {
    if (partitions != earlier.partitions) {
      throw new ConfigException("partitions cannot change; set it back to " + earlier.partitions);
    }
    if (!siteNames().equals(earlier.siteNames())) {
      throw new ConfigException("sites keep their names and order: " + earlier.siteNames());
    }
    for (Member member : members()) {
      if (member.isNode() && earlier.member(member.name()).isPresent()) {
        checkKeeps(member, earlier.node(member.site(), member.id()));
      }
    }

    for (Member agent : members()) {
      earlier.members().forEach(former -> checkApart(agent, former));
    }
  }

  /** Both run until the peers have moved, and links know an agent only by its site and id. */
  private static void checkApart(Member agent, Member former) {
    if (!agent.isNode()
        && former.isNode()
        && former.hasAgent()
        && agent.site() == former.site()
        && agent.id() == former.id()) {
      throw new ConfigException(
          agent.name()
              + " has the id of the agent inside "
              + former.name()
              + "; give it one that no node of its site has");
    }
  }

  private void checkKeeps(Member member, Node was) {
    Node node = node(member.site(), member.id());
    if (node.shards != was.shards) {
      throw new ConfigException(
          "%s keeps its %d shards, so put that number back; to resize it, run 'hss cluster add-node --shards N', and then 'hss cluster remove-node %1$s'"
              .formatted(member.name(), was.shards));
    }
    if (node.replacements < was.replacements) {
      throw new ConfigException(
          "this cluster file is from before " + member.name() + " was replaced" + USE_THE_LAST);
    }
  }

  static void requireHost(String path, @Nullable String host) {
    require(
        host != null && host.matches("[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}"),
        path,
        "use a DNS name or an IP address, not '" + host + "'");
  }
}
