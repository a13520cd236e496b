package io.kestrel.admin.watch;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.ClusterStatus.State;
import io.kestrel.api.FaultyEntry;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What every shard said about itself at one time. */
public final class Survey {
  /** What the agent that takes the survey knows of itself. */
  record Own(boolean restoring, boolean reloadRefused) {}

  private final List<String> siteNames;
  private final int seenFrom;
  private final Topology topology;
  private final Map<Endpoint, Answer.Status> reports;
  private final Own own;
  private final Releases releases;

  Survey(
      List<String> siteNames,
      List<String> agents,
      int seenFrom,
      Topology topology,
      Map<Endpoint, Answer.Status> reports,
      Own own) {
    this.siteNames = siteNames;
    this.seenFrom = seenFrom;
    this.topology = topology;
    this.reports = reports;
    this.own = own;
    releases = new Releases(siteNames, agents, topology, reports);
  }

  public static Survey take(Cluster cluster) {
    Topology topology = cluster.topology();
    List<Endpoint> shards = topology.endpoints();
    List<Answer> answers =
        cluster.runAll(
            shards.stream()
                .map(shard -> cluster.callShard(shard, new Maintenance.GetStatus()))
                .toList());
    Map<Endpoint, Answer.Status> reports = new LinkedHashMap<>();
    for (int i = 0; i < shards.size(); i++) {
      if (answers.get(i) instanceof Answer.Status status) {
        reports.put(shards.get(i), status);
      }
    }
    return new Survey(
        cluster.siteNames(),
        cluster.roster().agents(),
        cluster.site(),
        topology,
        reports,
        new Own(cluster.isRestoring(), cluster.hasRefusedAReload()));
  }

  public ClusterStatus status() {
    List<Integer> owners = owners();
    List<ClusterStatus.Site> sites =
        IntStream.range(0, Endpoint.SITES).mapToObj(site -> site(site, owners)).toList();
    List<ClusterStatus.SiteLink> links = new ArrayList<>();
    for (int from = 0; from < Endpoint.SITES; from++) {
      for (int to = from + 1; to < Endpoint.SITES; to++) {
        // Only its ends can tell of a link.
        if (!isSilent(from) || !isSilent(to)) {
          links.add(
              new ClusterStatus.SiteLink(
                  siteNames.get(from), siteNames.get(to), isLinked(from, to)));
        }
      }
    }
    return new ClusterStatus(
        siteNames.get(seenFrom),
        sites.stream().mapToLong(ClusterStatus.Site::subscribers).max().orElse(0),
        sites,
        links,
        owners,
        Alarms.of(this, sites, links, owners),
        releases.level().map(Level::number).orElse(null),
        releases.processes(),
        List.of());
  }

  public Releases releases() {
    return releases;
  }

  /** Whether a site answers this agent, or any node that does. */
  public boolean isAlive(int site) {
    return !isSilent(site)
        || IntStream.range(0, Endpoint.SITES).anyMatch(listener -> hears(listener, site));
  }

  /** The partitions that wait for a shard which is silent, to this agent and to every node. */
  public List<Blockage> blockages() {
    int[] present = sitesBy((site, _) -> 1 << site);
    int[] awaited = sitesBy((_, replica) -> replica.awaitedSites());
    Set<Endpoint> heard = new HashSet<>();
    reports.values().forEach(report -> heard.addAll(report.reachable()));
    heard.removeAll(reports.keySet());
    List<Blockage> blockages = new ArrayList<>();
    for (int site = 0; site < Endpoint.SITES; site++) {
      List<Endpoint> placement = topology.placement(site);
      for (int partition = 0; partition < present.length; partition++) {
        Endpoint shard = keeperFor(placement.get(partition));
        if ((awaited[partition] & ~present[partition] & 1 << site) != 0 && !heard.contains(shard)) {
          boolean waivable = Integer.bitCount(present[partition]) == Endpoint.SITES - 1;
          blockages.add(new Blockage(partition, shard, waivable));
        }
      }
    }
    return blockages;
  }

  /** The partitions that wait for a shard which answers, but whose disk is full or stalled. */
  List<Blockage> diskBlockages() {
    int[] awaited = sitesBy((at, replica) -> replica.awaitedSites() & ~(1 << at));
    List<Blockage> blockages = new ArrayList<>();
    for (int site = 0; site < Endpoint.SITES; site++) {
      List<Endpoint> placement = topology.placement(site);
      for (int partition : partitionsWith(site, awaited).toArray()) {
        ClusterStatus.Shard shard = shard(placement.get(partition));
        if (cannotWrite(shard) && shard.replicas() > 0) {
          blockages.add(new Blockage(partition, placement.get(partition), false));
        }
      }
    }
    return blockages;
  }

  /** The partitions in which a site has lost its disk, and nothing vouches for its one source. */
  public IntStream unvouched(int site) {
    return partitionsWith(site, sitesBy((at, replica) -> replica.awaitedSites() & 1 << at));
  }

  /** The partitions in which a site's replica answers, and waits for no site and no operator. */
  public IntStream awaitingNothing(int site) {
    return partitionsWith(
        site, sitesBy((at, replica) -> replica.awaitedSites() == 0 ? 1 << at : 0));
  }

  /** Whether the cluster's level lets the log mark the numbers as doubtful. */
  public boolean mendsNumbers() {
    return reports.values().stream().anyMatch(report -> report.level().atLeast(Level.V7));
  }

  /** The partitions in which some replica takes a site as waived. */
  public IntStream waived(int site) {
    return partitionsWith(site, sitesBy((_, replica) -> replica.waivedSites()));
  }

  /** The partitions in which a replica that serves knows a site to be suspended. */
  public IntStream suspended(int site) {
    return partitionsWith(
        site, sitesBy((_, replica) -> takesPart(replica) ? replica.suspendedSites() : 0));
  }

  /** The partitions of which a site has no replica that is heard, and on a disk that works. */
  public IntStream absent(int site) {
    if (isSilent(site) && isAlive(site)) {
      return IntStream.empty(); // Only this agent misses it.
    }
    BitSet present = new BitSet();
    reports.forEach((shard, report) -> {
      if (shard.site() == site && !cannotWrite(shard(shard))) {
        report.replicas().stream()
            .filter(replica -> replica.readiness() != Readiness.GONE)
            .forEach(replica -> present.set(replica.partition()));
      }
    });
    return IntStream.range(0, topology.partitions()).filter(partition -> !present.get(partition));
  }

  /** The partitions that both other sites serve. */
  public IntStream servedWithout(int site) {
    int[] serving = sitesBy((at, replica) -> takesPart(replica) ? 1 << at : 0);
    return IntStream.range(0, serving.length)
        .filter(partition -> Integer.bitCount(serving[partition] | 1 << site) == Endpoint.SITES);
  }

  /** The entries that have made the code throw, and are halted at or set aside. */
  public List<FaultyEntry> faults() {
    return Bugs.list(this::replicas, siteNames);
  }

  /** For each partition, the verdict of the replica that has applied the most. */
  public List<Likeness> likenesses() {
    List<Likeness> all =
        new ArrayList<>(Collections.nCopies(topology.partitions(), Likeness.UNKNOWN));
    IntStream.range(0, Endpoint.SITES)
        .mapToObj(this::replicas)
        .flatMap(List::stream)
        .sorted(
            Comparator.comparingLong(ReplicaStatus::term)
                .thenComparingLong(ReplicaStatus::appliedIndex))
        .forEach(replica -> all.set(replica.partition(), replica.likeness()));
    return all;
  }

  /** A bit for each site whose replica of a partition is in touch with an owner. */
  public int sitesInTouch(int partition) {
    return sitesBy((site, replica) ->
        replica.owner() >= 0 && replica.readiness() != Readiness.RECOVERING ? 1 << site : 0)[
        partition];
  }

  private static boolean cannotWrite(ClusterStatus.Shard shard) {
    return shard.counter("disk_full") > 0 || shard.counter("disk_stalled") > 0;
  }

  String nodeName(Endpoint shard) {
    return siteNames.get(shard.site()) + "-node" + shard.process();
  }

  boolean isRestoring() {
    return own.restoring;
  }

  /** Whether a separate agent there runs on other settings than its files have. */
  boolean anAgentRefusedAReload(ClusterStatus.Site site) {
    return (own.reloadRefused && site.name().equals(siteNames.get(seenFrom)))
        || site.shards().stream().anyMatch(shard -> shard.counter("site_agent_reload_refused") > 0);
  }

  List<ReplicaStatus> replicas(int site) {
    return reportsOf(site)
        .flatMap(report -> report.replicas().stream())
        .filter(replica -> replica.readiness() != Readiness.GONE)
        .toList();
  }

  /** A home that answers and lacks its partition may have left it with a node that is silent. */
  private Endpoint keeperFor(Endpoint home) {
    return Stream.concat(
            Stream.of(home),
            topology.nodesAt(home.site()).stream().flatMap(node -> node.endpoints().stream()))
        .filter(shard -> !reports.containsKey(shard))
        .findFirst()
        .orElse(home);
  }

  /** For each partition, the union of the sets of sites that its replicas give. */
  private int[] sitesBy(ToIntBiFunction<Integer, ReplicaStatus> sites) {
    int[] union = new int[topology.partitions()];
    for (int site = 0; site < Endpoint.SITES; site++) {
      for (ReplicaStatus replica : replicas(site)) {
        union[replica.partition()] |= sites.applyAsInt(site, replica);
      }
    }
    return union;
  }

  private static IntStream partitionsWith(int site, int[] sites) {
    return IntStream.range(0, sites.length)
        .filter(partition -> (sites[partition] & 1 << site) != 0);
  }

  private Stream<Answer.Status> reportsOf(int site) {
    return reports.entrySet().stream()
        .filter(entry -> entry.getKey().site() == site)
        .map(Map.Entry::getValue);
  }

  private boolean isLinked(int one, int other) {
    return hears(one, other)
        ? hears(other, one) || isSilent(other)
        : isSilent(one) && hears(other, one);
  }

  private boolean hears(int listener, int site) {
    return reportsOf(listener)
        .flatMap(report -> report.reachable().stream())
        .anyMatch(shard -> shard.site() == site);
  }

  private boolean isSilent(int site) {
    return reportsOf(site).findAny().isEmpty();
  }

  /** One that has halted still stores and votes. */
  private static boolean takesPart(ReplicaStatus replica) {
    return replica.readiness() == Readiness.SERVING || replica.isHalted();
  }

  /** Believes the serving replica with the highest term. */
  private List<Integer> owners() {
    List<Integer> owners = new ArrayList<>(Collections.nCopies(topology.partitions(), -1));
    reports.values().stream()
        .flatMap(report -> report.replicas().stream())
        .filter(Survey::takesPart)
        .filter(replica -> replica.owner() >= 0)
        .sorted(Comparator.comparingLong(ReplicaStatus::term))
        .forEach(replica -> owners.set(replica.partition(), replica.owner()));
    return owners;
  }

  private ClusterStatus.Site site(int site, List<Integer> owners) {
    List<ReplicaStatus> replicas = replicas(site);
    List<ReplicaStatus> owned =
        replicas.stream().filter(replica -> replica.owner() == site).toList();
    int serving = count(replicas, Readiness.SERVING);
    int recovering = count(replicas, Readiness.RECOVERING);
    State state;
    if (isSilent(site)) {
      state = State.UNREACHABLE;
    } else if (serving == topology.partitions()) {
      state = State.SERVING;
    } else if (recovering > 0) {
      state = State.RECOVERING;
    } else {
      state = serving == 0 ? State.ISOLATED : State.DEGRADED;
    }
    return new ClusterStatus.Site(
        siteNames.get(site),
        state,
        reports.values().stream()
            .flatMap(report -> report.replicas().stream())
            .anyMatch(replica -> (replica.drainedSites() >> site & 1) != 0),
        Collections.frequency(owners, site),
        serving,
        recovering,
        awayFromHome(site),
        replicas.stream().mapToLong(ReplicaStatus::subscribers).sum(),
        lagEntries(replicas),
        owned.stream().mapToLong(ReplicaStatus::noticesOwed).sum(),
        topology.endpoints().stream()
            .filter(shard -> shard.site() == site)
            .map(this::shard)
            .toList());
  }

  private int awayFromHome(int site) {
    List<Endpoint> homes = topology.placement(site);
    BitSet away = new BitSet();
    reports.forEach((shard, report) ->
        report.replicas().stream()
            .filter(replica -> shard.site() == site && replica.readiness() != Readiness.GONE)
            .map(ReplicaStatus::partition)
            .filter(partition -> !homes.get(partition).equals(shard))
            .forEach(away::set));
    return away.cardinality();
  }

  /** How many entries the replicas have yet to apply, of those that another site has applied. */
  private long lagEntries(List<ReplicaStatus> replicas) {
    long[] applied = new long[topology.partitions()];
    reports
        .values()
        .forEach(report ->
            report
                .replicas()
                .forEach(each ->
                    applied[each.partition()] =
                        Math.max(applied[each.partition()], each.appliedIndex())));
    return replicas.stream()
        .mapToLong(replica -> applied[replica.partition()] - replica.appliedIndex())
        .sum();
  }

  private ClusterStatus.Shard shard(Endpoint shard) {
    Answer.Status report = reports.get(shard);
    Map<String, Long> counters = new TreeMap<>();
    if (report != null) {
      report.counters().forEach(counter -> counters.put(counter.name(), counter.value()));
    }
    return new ClusterStatus.Shard(
        shard.process(),
        shard.thread(),
        report != null,
        report == null ? 0 : report.replicas().size(),
        counters);
  }

  private static int count(List<ReplicaStatus> replicas, Readiness readiness) {
    return (int)
        replicas.stream()
            .filter(replica -> replica.readiness() == readiness)
            .mapToInt(ReplicaStatus::partition)
            .distinct()
            .count();
  }
}
