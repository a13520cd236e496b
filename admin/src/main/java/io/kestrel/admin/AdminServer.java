package io.kestrel.admin;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HttpResponseException;
import io.javalin.http.HttpStatus;
import io.javalin.json.JavalinJackson;
import io.javalin.util.JavalinBindException;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.Gate;
import io.kestrel.admin.access.Token;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.provision.BulkRoute;
import io.kestrel.admin.provision.SubscriberRoutes;
import io.kestrel.admin.watch.Metrics;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Topology;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.io.IOException;
import java.net.BindException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** The HTTP server. Each request has a virtual thread, which waits for the nodes' answers. */
public final class AdminServer implements AutoCloseable {
  private static final int ACCEPT_QUEUE = 4096;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final Cluster cluster;
  private final Gate gate;
  private final AuditLog audit;
  private final Metrics metrics = new Metrics();
  private final Javalin http;

  /**
   * Starts to listen.
   *
   * @param reactor the thread that drives the client
   * @throws IOException if the address is in use, or the audit log cannot be opened
   */
  public AdminServer(AdminSettings settings, Executor reactor, NodeClient client)
      throws IOException {
    cluster =
        new Cluster(reactor, client, settings.siteNames(), settings.site(), settings.topology());
    gate = new Gate(settings.tokens());
    audit = new AuditLog(settings.auditLog());
    metrics
        .registry()
        .more()
        .counter("hss_audit_entries_lost", Tags.empty(), audit, AuditLog::lost);
    http = Javalin.create(config -> configure(config, settings));
    route();
    try {
      http.start();
    } catch (JavalinBindException e) {
      close();
      throw new BindException(
          "the admin API cannot listen on "
              + settings.listen()
              + ": free that port or choose another");
    }
  }

  public int port() {
    return http.port();
  }

  /** What is registered here appears at /metrics. */
  public MeterRegistry registry() {
    return metrics.registry();
  }

  /** Takes effect at the next request. The caller reconfigures the client itself. */
  public void reconfigure(Topology topology, List<Token> tokens) {
    cluster.reconfigure(topology);
    gate.replaceTokens(tokens);
  }

  @Override
  public void close() throws IOException {
    http.stop();
    metrics.close();
    audit.close();
  }

  private void route() {
    http.before("/v1/*", gate::admit);
    http.after("/v1/*", audit::record);
    http.exception(ApiException.class, (e, request) -> refuse(request, e.status(), e.reason()));
    http.exception(
        HttpResponseException.class,
        (e, request) ->
            refuse(request, e.getStatus(), HttpStatus.forStatus(e.getStatus()).getMessage()));

    http.get("/healthz", request -> request.json(Map.of("alive", true)));
    http.get("/readyz", this::ready);
    http.get(
        "/metrics",
        request ->
            request
                .contentType("text/plain; version=0.0.4; charset=utf-8")
                .result(metrics.scrape(Survey.take(cluster).status())));
    http.get("/v1/status", request -> request.json(Survey.take(cluster).status()));

    var subscribers = new SubscriberRoutes(cluster);
    http.get("/v1/subscribers/{imsi}", subscribers::get);
    http.put("/v1/subscribers/{imsi}", subscribers::put);
    http.patch("/v1/subscribers/{imsi}", subscribers::patch);
    http.delete("/v1/subscribers/{imsi}", subscribers::delete);
    http.get("/v1/numbers/{msisdn}", subscribers::getByNumber);
    http.post("/v1/subscribers:bulk", new BulkRoute(cluster)::post);
  }

  private void ready(Context request) {
    if (!cluster.isReady()) {
      throw new ApiException(
          ApiException.UNAVAILABLE, "some partitions are not served at this site");
    }
    request.json(Map.of("ready", true));
  }

  private static void refuse(Context request, int status, String reason) {
    if (status == ApiException.UNAVAILABLE) {
      request.header("Retry-After", "1");
    }
    request.status(status).json(new ApiException.Body(reason));
  }

  private static void configure(JavalinConfig config, AdminSettings settings) {
    config.showJavalinBanner = false;
    config.startupWatcherEnabled = false;
    config.useVirtualThreads = true;
    config.http.prefer405over404 = true;
    config.http.disableCompression();
    config.jsonMapper(new JavalinJackson(Json.MAPPER, true));
    config.jetty.addConnector((server, _) -> {
      var connector =
          new ServerConnector(server, settings.tls().map(AdminServer::tls).orElse(null));
      connector.setHost(settings.listen().getHostString());
      connector.setPort(settings.listen().getPort());
      connector.setAcceptQueueSize(ACCEPT_QUEUE);
      connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
      return connector;
    });
  }

  private static SslContextFactory.Server tls(SSLContext context) {
    var factory = new SslContextFactory.Server();
    factory.setSslContext(context);
    return factory;
  }
}
