package io.kestrel.operator;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss status}. */
@Command(
    name = "status",
    description =
        "Shows the sites, links, ownership, versions, routes and alarms. Exits 1 on an alarm.")
public final class StatusCommand extends ApiCommand {
  @Option(names = "--json", description = "Print all of it, as JSON.")
  boolean json;

  @Override
  protected void run(AdminClient api) {
    ClusterStatus status = api.status();
    if (!status.alarms().isEmpty()) {
      fail();
    }
    if (json) {
      sayJson(status);
      return;
    }
    say(
        "%s subscribers in %d partitions, as seen from site %s"
            .formatted(
                status.knowsSubscribers()
                    ? "%,d".formatted(status.subscribers())
                    : "An unknown number of",
                status.owners().size(),
                status.seenFrom()));
    List<List<Object>> rows =
        new ArrayList<>(
            List.of(
                List.of(
                    "SITE",
                    "STATE",
                    "SHARDS",
                    "OWNS",
                    "SERVES",
                    "RECOVERING",
                    "LAG",
                    "NOTICES OWED")));
    for (ClusterStatus.Site site : status.sites()) {
      long up = site.shards().stream().filter(ClusterStatus.Shard::reachable).count();
      rows.add(
          List.of(
              site.name(),
              site.state().name().toLowerCase(Locale.ROOT) + (site.drained() ? ", drained" : ""),
              up + "/" + site.shards().size(),
              figure(status.knowsOwned(site), site.owned()),
              figure(site.answers(), site.serving()),
              figure(site.answers(), site.recovering()),
              figure(site.answers(), site.lagEntries()),
              figure(site.answers(), site.noticesOwed())));
    }
    sayTable(rows);
    for (ClusterStatus.Site site : status.sites()) {
      if (site.awayFromHome() > 0) {
        say(
            "Site %s: %d of %d partitions have yet to move to their node"
                .formatted(site.name(), site.awayFromHome(), status.owners().size()));
      }
    }
    String links =
        status.links().stream()
            .map(link -> link.from() + "-" + link.to() + (link.up() ? " up" : " DOWN"))
            .collect(Collectors.joining(", "));
    say("Links: " + (links.isEmpty() ? "unknown" : links));
    say(describeMasterKey(status.shards()));
    say("Feature level: " + (status.level() == null ? "unknown" : status.level()));
    status.processes().stream()
        .collect(
            Collectors.groupingBy(
                process -> requireNonNullElse(process.version(), "unknown"),
                TreeMap::new,
                Collectors.mapping(ClusterStatus.Process::name, Collectors.joining(", "))))
        .forEach((version, names) -> say("Version " + version + ": " + names));
    PeersCommand.sayRoutes(this, status.routes());
    if (status.alarms().isEmpty()) {
      say("No alarms.");
    }
    status
        .alarms()
        .forEach(alarm ->
            say(
                "ALARM "
                    + alarm.name()
                    + (alarm.site().isEmpty() ? "" : " at " + alarm.site())
                    + ": "
                    + alarm.detail()
                    + ". "
                    + alarm.action()));
  }

  private static String figure(boolean known, long value) {
    return known ? Long.toString(value) : "?";
  }

  private static String describeMasterKey(List<ClusterStatus.Shard> shards) {
    if (!shards.stream().allMatch(shard -> shard.counters().containsKey("master_key_id"))) {
      return "Master key: not every node has reported, so keep the older ones";
    }
    List<String> ids =
        shards.stream()
            .map(shard -> "%08x".formatted(shard.counter("master_key_id")))
            .distinct()
            .toList();
    String verdict;
    if (ids.size() > 1) {
      verdict = "the nodes differ, so keep them all";
    } else if (shards.stream().anyMatch(shard -> shard.counter("old_key_needed") > 0)) {
      verdict = "files are being rewritten, so keep the older ones";
    } else {
      verdict = "no file needs an older one";
    }
    return "Master key " + String.join(", ", ids) + ": " + verdict;
  }
}
