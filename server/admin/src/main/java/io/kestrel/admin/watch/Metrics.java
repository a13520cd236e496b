package io.kestrel.admin.watch;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.api.ClusterStatus;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Instant;
import java.util.OptionalLong;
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

  /** The label is the route's pattern, so it holds no IMSI, and callers cannot add series. */
  public void countCall(Context http) {
    String route = http.endpointHandlerPath();
    // A call without a valid token ends in the filter of all paths.
    boolean routed = route.startsWith("/v1/") && !route.endsWith("*");
    Counter.builder("hss_api_calls")
        .description(MetricHelp.of("hss_api_calls_total"))
        .tag("call", routed ? http.method() + " " + route : "other")
        .tag("status", Integer.toString(http.statusCode()))
        .register(registry)
        .increment();
  }

  public String scrape(ClusterStatus status, OptionalLong expiringTokens) {
    return registry.scrape() + StatusMetrics.of(status, expiringTokens);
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
