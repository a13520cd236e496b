package io.kestrel.admin.watch;

import io.kestrel.api.ClusterStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** One status as Prometheus text. Each gets a new registry, so no series outlives its report. */
final class StatusMetrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  private StatusMetrics() {}

  static String of(ClusterStatus status) {
    var metrics = new StatusMetrics();
    metrics.addCluster(status);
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
    for (ClusterStatus.Site site : status.sites()) {
      if (status.knowsOwned(site)) {
        add("partitions_owned", site.owned(), "site", site.name());
      }
      if (site.answers()) {
        add("partitions_serving", site.serving(), "site", site.name());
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
    for (Alarms.Kind kind : Alarms.Kind.values()) {
      add(
          "alarms",
          status.alarms().stream().filter(alarm -> alarm.name().equals(kind.name())).count(),
          "alarm",
          kind.name());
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
      registry.counter("hss_" + name, labels).increment((double) value);
    } else {
      Gauge.builder("hss_" + name, () -> value).tags(labels).register(registry);
    }
  }
}
