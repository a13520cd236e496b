package io.kestrel.lab;

import io.kestrel.agent.settings.Role;
import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.DiameterConfig;
import io.kestrel.config.UdmConfig;
import io.kestrel.load.procedure.Pool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a lab is made with.
 *
 * @param agentsPerSite those that are processes of their own; with none, every node holds one
 * @param shards of each node
 * @param wanDelayMicros one way
 * @param udm null unless the agents listen for a 5G core
 * @param basePort the first of {@link #ports()} in a row
 */
public record LabShape(
    int subscribers,
    long seed,
    int nodesPerSite,
    int agentsPerSite,
    int shards,
    int agentThreads,
    int partitions,
    long wanDelayMicros,
    int basePort,
    boolean standbys,
    boolean trustDisks,
    @Nullable UdmConfig udm) {

  public static final String HOST = "127.0.0.1";
  public static final String IMS_DOMAIN = "ims.mnc001.mcc001.3gppnetwork.org";
  public static final String REALM = "epc.mnc001.mcc001.3gppnetwork.org";
  public static final List<String> SITES = List.of("a", "b", "c");

  /** A lab of up to so many is for trying things, and is sized for a quick start. */
  static final int SMALL_SUBSCRIBERS = 100_000;

  /** Read once, before a run holds itself to the load's cores. */
  private static final boolean CRAMPED = Runtime.getRuntime().availableProcessors() <= 4;

  /** One without 5G. */
  public LabShape(
      int subscribers,
      long seed,
      int nodesPerSite,
      int agentsPerSite,
      int shards,
      int agentThreads,
      int partitions,
      long wanDelayMicros,
      int basePort,
      boolean standbys,
      boolean trustDisks) {
    this(
        subscribers,
        seed,
        nodesPerSite,
        agentsPerSite,
        shards,
        agentThreads,
        partitions,
        wanDelayMicros,
        basePort,
        standbys,
        trustDisks,
        null);
  }

  public Duration wanDelay() {
    return Duration.ofNanos(wanDelayMicros * 1000);
  }

  public int ports() {
    return SITES.size() * (agentPorts() * agentsPerSite + nodesPerSite * nodePorts());
  }

  int nodePorts() {
    return shards + (agentsPerSite == 0 ? agentPorts() : 0);
  }

  /** Diameter, the admin API, and 5G. */
  private int agentPorts() {
    return udm == null ? 2 : 3;
  }

  private @Nullable Address udmAddress(int firstPort) {
    return udm == null ? null : new Address(HOST, firstPort + 2);
  }

  /** A node on {@link #nodePorts} from this one on. */
  ClusterConfig.Node node(int id, int port) {
    if (agentsPerSite > 0) {
      return new ClusterConfig.Node(id, HOST, port, shards, false, null);
    }
    var agent =
        new ClusterConfig.InnerAgent(
            new Address(HOST, port),
            null,
            null,
            udmAddress(port),
            new Address(HOST, port + 1),
            null);
    return new ClusterConfig.Node(id, HOST, port + agentPorts(), shards, false, agent);
  }

  /**
   * A small lab needs no large heaps. Seven optimising compilers and concurrent collectors would
   * take all of a few cores.
   */
  String javaOptions() {
    if (subscribers > SMALL_SUBSCRIBERS) {
      return "";
    }
    return "-Xms256m" + (CRAMPED ? " -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmn32m" : "");
  }

  ClusterConfig cluster() {
    List<ClusterConfig.Site> sites = new ArrayList<>();
    int port = basePort;
    for (String site : SITES) {
      List<ClusterConfig.Agent> agents = new ArrayList<>();
      for (int id = 1; id <= agentsPerSite; id++) {
        var diameter = new Address(HOST, port);
        var admin = new Address(HOST, port + 1);
        agents.add(
            new ClusterConfig.Agent(
                id, HOST, diameter, null, null, udmAddress(port), admin, agentThreads, null));
        port += agentPorts();
      }
      List<ClusterConfig.Node> nodes = new ArrayList<>();
      for (int id = 1; id <= nodesPerSite; id++) {
        nodes.add(node(id, port));
        port += nodePorts();
      }
      sites.add(new ClusterConfig.Site(site, nodes, agents));
    }
    int roundTripMillis = (int) wanDelay().multipliedBy(2).toMillis();
    var peers =
        DiameterConfig.admitting(
            "*" + Pool.ROAMING_SUFFIX + "." + REALM,
            "*." + REALM,
            Role.MME,
            Role.SMS_CENTRE,
            Role.RELAY);
    return new ClusterConfig(
        REALM,
        "hss." + REALM,
        partitions,
        roundTripMillis,
        ClusterConfig.USUAL_SUSPEND_SECONDS,
        ClusterConfig.USUAL_REBUILD_SECONDS,
        standbys,
        trustDisks,
        false,
        sites,
        peers
            .withIms(IMS_DOMAIN)
            .withFirst("gmlc*." + REALM, Role.GMLC)
            .withFirst("aaa*." + REALM, Role.AAA_SERVER)
            .withFirst(
                "ipsmgw*." + IMS_DOMAIN, Role.APPLICATION_SERVER, Role.SMS_CENTRE, Role.IP_SM_GW),
        udm);
  }
}
