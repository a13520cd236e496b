package io.kestrel.admin.watch;

import static java.util.stream.Collectors.joining;

import io.kestrel.api.ClusterStatus.Shard;
import io.kestrel.api.ClusterStatus.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Names the disks, links and cluster files that do harm though everything answers. */
record GreyFaults(List<Site> sites) {
  /** Two such flushes in a row, as a change takes, use up the 40 ms that an attach has to spare. */
  private static final long SLOW_FLUSH_MILLIS = 20;

  /** A thread that is this late makes its own flushes and round trips look long. */
  private static final long LATE_PERCENT = 50;

  /** No roll-out of a cluster file pauses for so long between two hosts. */
  private static final long ROLL_OUT_SECONDS = 600;

  /** A change needs the disks of two sites, so one site's may be slow while all three answer. */
  Optional<String> slowDisks() {
    Predicate<Shard> slow =
        shard ->
            shard.counter("disk_stalled") > 0
                || (shard.counter("flush_millis") >= SLOW_FLUSH_MILLIS && !isLate(shard));
    Predicate<Shard> needed = slow.and(shard -> shard.replicas() > 0);
    long unfit =
        sites.stream()
            .filter(site -> !site.answers() || site.shards().stream().anyMatch(needed))
            .count();
    String names = nodes(needed);
    long millis =
        shards().filter(needed).mapToLong(one -> one.counter("flush_millis")).max().orElse(0);
    return unfit < 2 || names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "the disks of %s are stalled or take up to %d ms for a flush, and changes must wait for them"
                .formatted(names, millis));
  }

  /** Every shard at both ends must find it slow, which no single slow node brings about. */
  Optional<String> slowLink(int from, int to) {
    if (!findsSlow(from, to) || !findsSlow(to, from)) {
      return Optional.empty();
    }
    long millis =
        answering(from)
            .mapToLong(shard -> shard.counter("site" + (to + 1) + "_round_trip_millis"))
            .min()
            .orElseThrow();
    return Optional.of(
        "its link with site %s has a round trip of %d ms".formatted(sites.get(to).name(), millis));
  }

  boolean isOutrun(int site) {
    return shards().anyMatch(shard -> (shard.counter("outrun_sites") >> site & 1) != 0);
  }

  /** A node of an earlier release shows no file. */
  Optional<String> differingFiles() {
    List<Shard> telling = shards().filter(shard -> shard.counter("cluster_file_id") != 0).toList();
    if (telling.stream().anyMatch(one -> one.counter("cluster_file_seconds") < ROLL_OUT_SECONDS)) {
      return Optional.empty();
    }
    List<String> groups = new ArrayList<>();
    telling.stream()
        .map(shard -> shard.counter("cluster_file_id"))
        .distinct()
        .forEach(id -> groups.add(nodes(shard -> shard.counter("cluster_file_id") == id)));
    if (groups.size() == 1) {
      sites.stream()
          .filter(site ->
              site.shards().stream()
                  .anyMatch(
                      one -> one.counter("site_agent_other_file_seconds") >= ROLL_OUT_SECONDS))
          .forEach(site -> groups.add("an agent of site " + site.name()));
    }
    return groups.size() < 2
        ? Optional.empty()
        : Optional.of("these run on different cluster files: " + String.join("; ", groups));
  }

  private boolean findsSlow(int from, int to) {
    return answering(from).findAny().isPresent()
        && answering(from)
            .allMatch(one -> (one.counter("slow_links") >> to & 1) != 0 && !isLate(one));
  }

  private Stream<Shard> answering(int site) {
    return sites.get(site).shards().stream().filter(Shard::reachable);
  }

  private Stream<Shard> shards() {
    return sites.stream().flatMap(site -> site.shards().stream());
  }

  private String nodes(Predicate<Shard> which) {
    return sites.stream().flatMap(site -> site.nodesWhere(which).stream()).collect(joining(", "));
  }

  private static boolean isLate(Shard shard) {
    return shard.counter("late_percent") >= LATE_PERCENT;
  }
}
