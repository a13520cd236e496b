package io.kestrel.admin.operate;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.watch.Releases;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.FaultyEntry;
import io.kestrel.api.Finalized;
import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Ends an upgrade. Raising the level is one step, which shuts every older process out. So this
 * first makes sure that there is none, and afterwards waits until each partition's log has it.
 */
public final class FinalizeRoute {
  private static final long POLL_NANOS = 100_000_000;
  private static final long WAIT_NANOS = 15_000_000_000L;

  private final Cluster cluster;

  public FinalizeRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) {
    List<String> without =
        Stream.of(requireNonNullElse(http.queryParam("without"), "").split(",", -1))
            .filter(name -> !name.isEmpty())
            .toList();
    Survey survey = Survey.take(cluster);
    if (survey.releases().level().filter(level -> level.atLeast(Level.LATEST)).isEmpty()) {
      List<String> obstacles = obstacles(survey, without);
      obstacles.addAll(cluster.obstaclesToFinalizing());
      if (!obstacles.isEmpty()) {
        throw new ApiException(
            ApiException.CONFLICT, "nothing was finalized: " + String.join("; ", obstacles));
      }
      new Caller(http).require();
      cluster.raiseLevel(Level.LATEST);
    }
    long deadlineNanos = cluster.nowNanos() + WAIT_NANOS;
    Releases releases = survey.releases();
    while (!releases.isEverywhere(Level.LATEST)) {
      if (cluster.isClosed() || cluster.nowNanos() - deadlineNanos > 0) {
        throw new ApiException(
            ApiException.UNAVAILABLE,
            "the level is rising, so roll no host back. Some partitions have yet to store it: see 'hss status', and repeat this");
      }
      LockSupport.parkNanos(POLL_NANOS);
      releases = Survey.take(cluster).releases();
    }
    http.json(new Finalized(Level.LATEST.number(), names(silent(releases.processes()))));
  }

  /** What speaks against it, given the sites and processes that the operator can do without. */
  private static List<String> obstacles(Survey survey, List<String> without) {
    ClusterStatus status = survey.status();
    for (String name : without) {
      if (status.processes().stream().noneMatch(process -> isNamed(process, name))) {
        throw ApiException.invalid(
            "without takes sites, and processes such as " + status.processes().getFirst().name());
      }
    }
    List<String> obstacles = new ArrayList<>();
    String behind = survey.releases().behind(Level.LATEST);
    if (!behind.isEmpty()) {
      obstacles.add("upgrade " + behind + " first");
    }
    List<String> unknown =
        names(
            silent(status.processes())
                .filter(process -> without.stream().noneMatch(name -> isNamed(process, name))));
    if (!unknown.isEmpty()) {
      obstacles.add(
          ("no upgraded node hears %s, which may run an older release. Start what is down, or name it"
                  + " with --without (without=) and upgrade it before it returns")
              .formatted(String.join(", ", unknown)));
    }
    if (status.owners().contains(-1)) {
      obstacles.add("some partitions have no owner within reach, so bring two sites into touch");
    }
    if (needEarlierRelease(survey.faults())) {
      obstacles.add(
          "a bug has halted a replica at an entry that cannot be set aside, so roll back. See 'hss partition faults'");
    }
    return obstacles;
  }

  /**
   * An entry that some site has passed is never set aside, and may take the release that passed it.
   */
  static boolean needEarlierRelease(List<FaultyEntry> faults) {
    List<FaultyEntry> halted = faults.stream().filter(one -> one.state().isOfAHalt()).toList();
    return halted.stream().anyMatch(one -> one.state() == FaultyEntry.State.AWAITS_STATE)
        || halted.stream()
            .collect(groupingBy(FaultyEntry::partition, mapping(FaultyEntry::entry, toSet())))
            .values()
            .stream()
            .anyMatch(entries -> entries.size() > 1);
  }

  private static boolean isNamed(ClusterStatus.Process process, String name) {
    return process.name().equals(name) || process.site().equals(name);
  }

  private static Stream<ClusterStatus.Process> silent(List<ClusterStatus.Process> processes) {
    return processes.stream().filter(process -> process.version() == null);
  }

  private static List<String> names(Stream<ClusterStatus.Process> processes) {
    return processes.map(ClusterStatus.Process::name).toList();
  }
}
