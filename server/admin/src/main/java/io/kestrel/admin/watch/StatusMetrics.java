package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus;
import io.kestrel.api.RouteStatus;
import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.OptionalLong;

/** One status as Prometheus text. Each gets a new registry, so no series outlives its report. */
final class StatusMetrics {
  /** An alert joins on it. A label "site" on a scrape target would replace ours, and mislead it. */
  private static final String SITE_NAME = "site_name";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private StatusMetrics() {}

  static String of(ClusterStatus status, OptionalLong expiringTokens) {
    var metrics = new StatusMetrics();
    metrics.addCluster(status);
    expiringTokens.ifPresent(count -> metrics.add("tokens_expiring", count));
    return metrics.registry.scrape();
  }

  private void addCluster(ClusterStatus status) {
    if (status.knowsSubscribers()) {
      add("subscribers", status.subscribers());
    }
    if (status.level() != null) {
      add("feature_level", status.level());
    }
    for (ClusterStatus.Process process : status.processes()) {
      if (process.version() != null) {
        add("process_version", 1, "process", process.name(), "version", process.version());
      }
    }
    add("agent_site", 1, SITE_NAME, status.seenFrom());
    for (ClusterStatus.Site site : status.sites()) {
      add(
          "site_taken_out",
          Alarms.isTakenOut(site, status.sites()) ? 1 : 0,
          SITE_NAME,
          site.name());
      if (status.knowsOwned(site)) {
        add("partitions_owned", site.owned(), "site", site.name());
      }
      if (site.answers()) {
        add("partitions_serving", site.serving(), "site", site.name());
        add("partitions_away_from_home", site.awayFromHome(), "site", site.name());
        add("replication_lag_entries", site.lagEntries(), "site", site.name());
        add("notices_owed", site.noticesOwed(), "site", site.name());
      }
      if (site.name().equals(status.seenFrom())) {
        site.shards().forEach(shard -> addShard(site.name(), shard));
      }
    }
    status
        .links()
        .forEach(link -> add("link_up", link.up() ? 1 : 0, "from", link.from(), "to", link.to()));
    status.routes().forEach(this::addRoute);
    for (Alarms.Kind kind : Alarms.Kind.values()) {
      add(
          "alarms",
          status.alarms().stream().filter(alarm -> alarm.name().equals(kind.name())).count(),
          "alarm",
          kind.name());
    }
  }

  private void addRoute(RouteStatus route) {
    add("route_requests_total", route.requests(), "route", route.name());
    add("route_undelivered_total", route.undelivered(), "route", route.name());
    for (RouteStatus.Target target : route.targets()) {
      String[] labels = {"route", route.name(), "target", target.host()};
      add("route_target_up", target.sites().isEmpty() ? 0 : 1, labels);
      add("route_target_answered_total", target.answered(), labels);
      add("route_target_failed_total", target.failed(), labels);
      add("route_target_open", target.open(), labels);
      add("route_target_reduction_percent", target.reductionPercent(), labels);
      MetricHelp.gauge("hss_route_target_wait_seconds", () -> target.waitMillis() / 1000)
          .tags(labels)
          .register(registry);
    }
  }

  private void addShard(String site, ClusterStatus.Shard shard) {
    String[] labels = {
      "site", site, "node", Integer.toString(shard.node()), "shard", Integer.toString(shard.shard())
    };
    add("shard_up", shard.reachable() ? 1 : 0, labels);
    shard.counters().forEach((name, value) -> add("shard_" + name, value, labels));
  }

  private void add(String name, long value, String... labels) {
    if (name.endsWith("_total")) {
      Counter.builder("hss_" + name)
          .description(MetricHelp.of(name))
          .tags(labels)
          .register(registry)
          .increment((double) value);
    } else {
      MetricHelp.gauge("hss_" + name, () -> value).tags(labels).register(registry);
    }
  }
}
