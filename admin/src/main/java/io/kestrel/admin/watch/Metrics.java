package io.kestrel.admin.watch;

import io.kestrel.admin.access.AuditLog;
import io.kestrel.api.ClusterStatus;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The Prometheus page: this process, the shards of its site, and the cluster as it sees it. */
public final class Metrics implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collector = new JvmGcMetrics();
  private final Map<List<String>, AtomicLong> values = new HashMap<>();

  public Metrics(AgentCounts counts, AuditLog audit) {
    registry.getPrometheusRegistry().register(counts);
    registry.more().counter("hss_audit_entries_lost", Tags.empty(), audit, AuditLog::lost);
    collector.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
  }

  public synchronized String scrape(ClusterStatus status) {
    set("subscribers", status.subscribers());
    for (ClusterStatus.Site site : status.sites()) {
      set("partitions_owned", site.owned(), "site", site.name());
      set("partitions_serving", site.serving(), "site", site.name());
      set("replication_lag_entries", site.lagEntries(), "site", site.name());
      set("notices_owed", site.noticesOwed(), "site", site.name());
      if (site.name().equals(status.seenFrom())) {
        site.shards().forEach(shard -> setShard(site.name(), shard));
      }
    }
    status
        .links()
        .forEach(link -> set("link_up", link.up() ? 1 : 0, "from", link.from(), "to", link.to()));
    for (Alarms.Kind kind : Alarms.Kind.values()) {
      set(
          "alarms",
          status.alarms().stream().filter(alarm -> alarm.name().equals(kind.name())).count(),
          "alarm",
          kind.name());
    }
    return registry.scrape();
  }

  public synchronized void setCertificateExpiry(Instant expiry) {
    set("agent_certificate_expiry_seconds", expiry.getEpochSecond());
  }

  private void setShard(String site, ClusterStatus.Shard shard) {
    String[] labels = {
      "site", site, "node", Integer.toString(shard.node()), "shard", Integer.toString(shard.shard())
    };
    set("shard_up", shard.reachable() ? 1 : 0, labels);
    shard.counters().forEach((name, value) -> set("shard_" + name, value, labels));
  }

  private void set(String name, long value, String... labels) {
    List<String> key = Stream.concat(Stream.of(name), Arrays.stream(labels)).toList();
    values.computeIfAbsent(key, _ -> register("hss_" + name, Tags.of(labels))).set(value);
  }

  private AtomicLong register(String name, Tags labels) {
    var value = new AtomicLong();
    if (name.endsWith("_total")) {
      registry.more().counter(name, labels, value);
    } else {
      registry.gauge(name, labels, value);
    }
    return value;
  }

  @Override
  public void close() {
    collector.close();
    registry.close();
  }
}
