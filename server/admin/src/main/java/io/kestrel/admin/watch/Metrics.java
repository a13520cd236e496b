package io.kestrel.admin.watch;

import io.kestrel.admin.access.AuditLog;
import io.kestrel.api.ClusterStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToDoubleFunction;

/** The Prometheus page: this process, the shards of its site, and the cluster as it sees it. */
public final class Metrics implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collector = new JvmGcMetrics();
  private final AtomicLong certificateExpirySeconds = new AtomicLong();

  public Metrics(AgentCounts counts, AuditLog audit) {
    registry.getPrometheusRegistry().register(counts);
    count("hss_audit_entries_lost", audit, AuditLog::lost);
    count("hss_failed_logins", audit, AuditLog::failedLogins);
    collector.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
  }

  private void count(String name, AuditLog audit, ToDoubleFunction<AuditLog> value) {
    FunctionCounter.builder(name, audit, value)
        .description(MetricHelp.of(name + "_total"))
        .register(registry);
  }

  public String scrape(ClusterStatus status) {
    return registry.scrape() + StatusMetrics.of(status);
  }

  public void setCertificateExpiry(Instant expiry) {
    // Not before there is a value, which would raise an alert; and not twice, which logs a warning.
    if (certificateExpirySeconds.getAndSet(expiry.getEpochSecond()) == 0) {
      MetricHelp.gauge("hss_agent_certificate_expiry_seconds", certificateExpirySeconds::get)
          .register(registry);
    }
  }

  @Override
  public void close() {
    collector.close();
    registry.close();
  }
}
