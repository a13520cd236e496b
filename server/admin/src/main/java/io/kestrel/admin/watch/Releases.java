package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Running;
import io.kestrel.protocol.Topology;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** How far an upgrade has got: each process's release, and the level, as the shards report them. */
public final class Releases {
  private final List<String> siteNames;
  private final List<String> agents;
  private final Collection<Answer.Status> reports;

  /** The site of each process in the cluster file, by name. */
  private final SortedMap<String, String> members = new TreeMap<>();

  private final SortedMap<String, Release> heard = new TreeMap<>();

  /** {@code agents} names every process that holds one. */
  Releases(
      List<String> siteNames,
      List<String> agents,
      Topology topology,
      Map<Endpoint, Answer.Status> reports) {
    this.siteNames = siteNames;
    this.agents = agents;
    this.reports = reports.values();
    topology.endpoints().forEach(shard -> members.put(nameOf(shard), siteNames.get(shard.site())));
    agents.forEach(name -> members.put(name, name.substring(0, name.lastIndexOf('-'))));
    reports.forEach((shard, report) -> {
      if (report.running().isEmpty()) {
        hear(new Running(shard, Release.OLDEST));
      }
      report.running().forEach(this::hear);
    });
  }

  /** The highest that any shard has, since the others take it as soon as they hear of it. */
  public Optional<Level> level() {
    return reports.stream().map(Answer.Status::level).max(Comparator.naturalOrder());
  }

  /**
   * Whether every shard that answers has this level, and so has each of its replicas that serves.
   */
  public boolean isEverywhere(Level level) {
    return !reports.isEmpty()
        && reports.stream()
            .allMatch(report ->
                report.level().atLeast(level)
                    && report.replicas().stream()
                        .filter(replica -> replica.readiness() == Readiness.SERVING)
                        .allMatch(replica -> replica.level().atLeast(level)));
  }

  public List<ClusterStatus.Process> processes() {
    return members.entrySet().stream()
        .map(member -> {
          Release release = heard.get(member.getKey());
          return new ClusterStatus.Process(
              member.getKey(), member.getValue(), release == null ? null : release.version());
        })
        .toList();
  }

  /** Names the processes whose release lacks the level, as in "b-node1 (0.7.0)". Empty if none. */
  public String behind(Level level) {
    return heard.entrySet().stream()
        .filter(each -> !each.getValue().level().atLeast(level))
        .map(each -> each.getKey() + " (" + each.getValue().version() + ")")
        .collect(Collectors.joining(", "));
  }

  /** Of two reports on a process that is restarting, the older release counts. */
  private void hear(Running one) {
    // An old process reports this release with the highest level that it knows itself.
    boolean isCurrent = one.release().version().equals(Release.CURRENT.version());
    heard.merge(
        nameOf(one.process()),
        isCurrent ? Release.CURRENT : one.release(),
        BinaryOperator.minBy(Comparator.comparing(Release::level)));
  }

  /** An agent inside a node has the node's id. */
  private String nameOf(Endpoint thread) {
    String site = siteNames.get(thread.site());
    String agent = site + "-agent" + thread.process();
    return thread.role() == Endpoint.Role.AGENT && agents.contains(agent)
        ? agent
        : site + "-node" + thread.process();
  }
}
