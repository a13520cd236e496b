package io.kestrel.admin;

import static java.util.Objects.requireNonNull;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.javalin.json.JavalinJackson;
import io.javalin.router.Endpoint;
import io.javalin.util.JavalinBindException;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.Token;
import io.kestrel.admin.access.TokenCheck;
import io.kestrel.admin.access.TokenRoutes;
import io.kestrel.admin.cluster.AgentThread;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Roster;
import io.kestrel.admin.provision.CatalogueWatch;
import io.kestrel.admin.watch.AgentCounts;
import io.kestrel.admin.watch.Metrics;
import io.kestrel.admin.watch.PeerWatch;
import io.kestrel.admin.watch.Pulse;
import io.kestrel.api.Json;
import io.kestrel.backup.BackupKeys;
import io.kestrel.client.NodeClient;
import io.kestrel.client.TokenChanges;
import io.kestrel.client.TokenWatch;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.net.BindException;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;

/** The HTTP server. Each request has a virtual thread, which waits for the nodes' answers. */
public final class AdminServer implements AutoCloseable {
  private static final int ACCEPT_QUEUE = 4096;

  /** Javalin allocates this for each answer, and most answers are tiny. */
  private static final int COPY_BUFFER_BYTES = 1024;

  /** A cursor names a position in each of up to 4,096 partitions. */
  private static final int MAX_HEADER_BYTES = 128 << 10;

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  private final Cluster cluster;
  private final TokenCheck gate;
  private final AuditLog audit;
  private final Metrics metrics;
  private final Optional<SslContextFactory.Server> tls;
  private final Javalin http;
  private final AtomicReference<Optional<PublicKey>> backupKey;
  private @Nullable Drain drain;

  /**
   * Starts to listen.
   *
   * @param reactor the thread that drives the client
   * @throws IOException if the address is in use, or the audit log cannot be opened
   */
  public AdminServer(
      AdminSettings settings, Executor reactor, NodeClient client, List<AgentThread> agents)
      throws IOException {
    cluster =
        new Cluster(reactor, client, settings.siteNames(), settings.site(), settings.topology());
    gate = new TokenCheck(settings.tokens(), cluster, new TokenWatch(client));
    audit = new AuditLog(settings.auditLog());
    var threads = agents.stream().map(thread -> thread.agent().metrics()).toList();
    var counts = new AgentCounts(threads);
    var peers = new PeerWatch(threads, settings.siteNames(), System::currentTimeMillis);
    metrics = new Metrics(counts, audit);
    tls = settings.tls().map(AdminServer::factoryOf);
    http = Javalin.create(config -> configure(config, settings));
    var routes = new Routes(http, cluster);
    routes.guard(gate, audit);
    var contract = new Contract();
    http.beforeMatched(contract::authorize);
    http.beforeMatched("/v1/*", request -> contract.beginAudit(request, audit));
    http.beforeMatched(contract::admit);
    http.beforeMatched("/v1/*", AdminServer::refuseAbandoned);
    routes.watch(
        metrics, counts, peers, new Pulse(agents.stream().map(AgentThread::executor).toList()));
    routes.provision();
    routes.follow();
    routes.grant(new TokenRoutes(cluster, gate, new TokenChanges(client)));
    backupKey = new AtomicReference<>(BackupKeys.readIfNamed(settings.backupKey().orElse(null)));
    routes.operate(agents, backupKey::get);
    // Left to itself, Javalin answers every HEAD with 200, as if ready or as if the record existed.
    endpoints(HandlerType.GET::equals).forEach(get -> http.head(get.getPath(), get.getHandler()));
    try {
      http.start();
    } catch (JavalinBindException e) {
      release();
      throw new BindException(
          "the admin API cannot listen on "
              + settings.listen().getHostString()
              + ":"
              + settings.listen().getPort()
              + ": free that port or choose another");
    }
  }

  public int port() {
    return http.port();
  }

  /**
   * Tokens count from the next request, and a certificate from the next connection. The caller
   * reconfigures the client itself.
   */
  public void reconfigure(Topology topology, List<Token> tokens, Optional<SSLContext> renewed) {
    cluster.reconfigure(topology);
    gate.replaceTokens(tokens);
    if (tls.isPresent() && renewed.isPresent()) {
      try {
        tls.get().reload(factory -> factory.setSslContext(renewed.get()));
      } catch (Exception e) {
        throw new IllegalStateException("the admin API cannot use its new certificate", e);
      }
    }
  }

  /** From now on, this agent also mends changes of the catalogue that broke off. */
  public void watchCatalogue() {
    Thread.ofVirtual().name("catalogue").start(new CatalogueWatch(cluster));
  }

  /** It counts from the next backup. */
  public void setBackupKey(Optional<PublicKey> key) {
    backupKey.set(key);
  }

  public void setRoster(Roster roster) {
    cluster.setRoster(roster);
  }

  public void setObstaclesToFinalizing(List<String> obstacles) {
    cluster.setObstaclesToFinalizing(obstacles);
  }

  public void reportCertificateExpiry(Instant expiry) {
    metrics.setCertificateExpiry(expiry);
  }

  /** Whether the agent has yet to listen for Diameter, which {@code /readyz} then says. */
  public void setStarting(boolean starting) {
    cluster.setStarting(starting);
  }

  /** Whether the agent keeps its peers out for a restore, which the status then shows. */
  public void setRestoring(boolean restoring) {
    cluster.setRestoring(restoring);
  }

  public void setReloadRefused(boolean refused) {
    cluster.setReloadRefused(refused);
  }

  /** Closes the port, and each connection once its request is answered. It does not wait. */
  public void beginStop() {
    if (drain == null) {
      drain = new Drain(http.jettyServer().server().getConnectors()[0], cluster);
    }
  }

  /** Lets the requests under way end, which takes a few seconds at most. */
  @Override
  public void close() throws IOException {
    beginStop();
    requireNonNull(drain).await();
    release();
  }

  private void release() throws IOException {
    http.stop();
    metrics.close();
    audit.close();
  }

  /** Each method and path that has a handler, but for HEAD. */
  List<String> routes() {
    return endpoints(method -> method.isHttpMethod() && method != HandlerType.HEAD).stream()
        .map(endpoint -> endpoint.getMethod() + " " + endpoint.getPath())
        .toList();
  }

  private List<Endpoint> endpoints(Predicate<HandlerType> methods) {
    return http.unsafeConfig().pvt.internalRouter.allHttpHandlers().stream()
        .map(handler -> handler.getEndpoint())
        .filter(endpoint -> methods.test(endpoint.getMethod()))
        .toList();
  }

  private void configure(JavalinConfig config, AdminSettings settings) {
    config.showJavalinBanner = false;
    config.startupWatcherEnabled = false;
    config.useVirtualThreads = true;
    config.http.prefer405over404 = true;
    config.http.disableCompression();
    config.http.responseBufferSize = COPY_BUFFER_BYTES;
    config.staticFiles.add("/io/kestrel/admin/console");
    config.jsonMapper(new JavalinJackson(Json.MAPPER, true));
    config.jetty.addConnector((server, _) -> {
      var connector = new BoundedConnector(server, tls.orElse(null));
      connector.setHost(settings.listen().getHostString());
      connector.setPort(settings.listen().getPort());
      connector.setAcceptQueueSize(ACCEPT_QUEUE);
      connector
          .getConnectionFactory(HttpConnectionFactory.class)
          .getHttpConfiguration()
          .setRequestHeaderSize(MAX_HEADER_BYTES);
      connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
      return connector;
    });
  }

  /** A change may have waited in its socket while this process was paused. */
  private static void refuseAbandoned(Context request) {
    if (!TokenCheck.isRead(request)) {
      new Caller(request).require();
    }
  }

  private static SslContextFactory.Server factoryOf(SSLContext context) {
    var factory = new SslContextFactory.Server();
    factory.setSslContext(context);
    return factory;
  }
}
