package io.kestrel.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as one agent sees it.
 *
 * @param seenFrom the agent's site
 * @param owners each partition's owner, as an index into the sites, or -1
 * @param level the feature level, unless no shard answers or the agent runs release 0.7.0
 */
public record ClusterStatus(
    String seenFrom,
    long subscribers,
    List<Site> sites,
    List<SiteLink> links,
    List<Integer> owners,
    List<Alarm> alarms,
    @Nullable Integer level,
    List<Process> processes,
    List<RouteStatus> routes) {

  public ClusterStatus {
    processes = Objects.requireNonNullElse(processes, List.of());
    routes = Objects.requireNonNullElse(routes, List.of());
  }

  /** With what the agent knows of its peers. */
  public ClusterStatus with(List<RouteStatus> agentsRoutes, List<Alarm> more) {
    List<Alarm> all = Stream.concat(alarms.stream(), more.stream()).toList();
    return new ClusterStatus(
        seenFrom, subscribers, sites, links, owners, all, level, processes, agentsRoutes);
  }

  /** Those of all sites. */
  public List<Shard> shards() {
    return sites.stream().flatMap(site -> site.shards().stream()).toList();
  }

  /** A partition with no owner within reach may belong to a site that does not answer. */
  public boolean knowsOwned(Site site) {
    return site.answers() || !owners.contains(-1);
  }

  /** A site that is rebuilding, or has a silent shard, counts only some of them. */
  public boolean knowsSubscribers() {
    return sites.stream()
        .filter(site -> site.answers() && site.state() != State.RECOVERING)
        .anyMatch(site -> site.shards().stream().allMatch(Shard::reachable));
  }

  public enum State {
    SERVING,
    DEGRADED,
    RECOVERING,
    ISOLATED,
    UNREACHABLE
  }

  /**
   * One site. Its counts are of partitions, where they name nothing else. Unless it answers, they
   * are unknown, and read 0.
   *
   * @param awayFromHome those that a shard keeps other than the one that the cluster file implies
   * @param noticesOwed in the partitions that it owns
   */
  public record Site(
      String name,
      State state,
      boolean drained,
      int owned,
      int serving,
      int recovering,
      int awayFromHome,
      long subscribers,
      long lagEntries,
      long noticesOwed,
      List<Shard> shards) {
    public boolean answers() {
      return state != State.UNREACHABLE;
    }

    /** Names them as commands do. */
    public List<String> nodesWhere(Predicate<Shard> anyShard) {
      return shards.stream()
          .filter(anyShard)
          .map(shard -> name + "-node" + shard.node())
          .distinct()
          .toList();
    }

    /** Whether it serves everything, and this node is not seen to host anything. */
    public boolean servesWithout(int node) {
      return state == State.SERVING
          && shards.stream().allMatch(shard -> shard.node() != node || shard.replicas() == 0);
    }
  }

  public record Shard(
      int node, int shard, boolean reachable, int replicas, Map<String, Long> counters) {
    /** Zero if the shard did not report it. */
    public long counter(String name) {
      return counters.getOrDefault(name, 0L);
    }
  }

  /** A node or a separate agent. Its version is known while a node hears it. */
  @SuppressWarnings("JavaLangClash")
  public record Process(String name, String site, @Nullable String version) {}

  public record SiteLink(String from, String to, boolean up) {}

  /** Its name is a heading of the runbook, and its action the first thing to do. */
  public record Alarm(String name, String site, String detail, String action) {}
}
