package io.kestrel.process;

import io.kestrel.admin.AdminServer;
import io.kestrel.admin.AdminSettings;
import io.kestrel.admin.access.AuditPlace;
import io.kestrel.admin.access.Token;
import io.kestrel.admin.cluster.AgentThread;
import io.kestrel.admin.cluster.Roster;
import io.kestrel.agent.Agent;
import io.kestrel.backup.BackupKeys;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Configuration;
import io.kestrel.config.Member;
import io.kestrel.config.ProcessConfig;
import io.kestrel.protocol.Topology;
import io.kestrel.transport.Reactor;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.Closeable;
import java.io.IOException;
import java.security.PublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.slf4j.LoggerFactory;

/** An agent's admin API, on a reactor and links of its own so that it never delays Diameter. */
final class AdminEndpoint implements Closeable {
  private static final Duration POLL = Duration.ofMillis(50);

  private final Reactor reactor = new Reactor("admin");
  private final Configuration started;
  private final NodeClient client;
  private final AdminServer server;

  AdminEndpoint(Configuration configuration, ClusterLinks links, Threads<Agent> agents)
      throws IOException {
    started = configuration;
    ClusterConfig cluster = configuration.cluster();
    int site = configuration.self().site();
    // It announces no Diameter connection, so no notice comes to it.
    client = new NodeClient(site, cluster.topology(), cluster.timings());
    client.mendNumbers(LoggerFactory.getLogger(NodeClient.class)::warn);
    client.containBugs(LoggerFactory.getLogger(NodeClient.class)::warn, () -> {});
    client.routeAway(configuration.routedAway());
    client.setClusterFile(configuration.clusterFingerprint());
    links.start(
        reactor, client, configuration.self().agentEndpoint(configuration.agent().threads()));
    var settings =
        new AdminSettings(
            configuration.agent().admin().resolve(),
            tls(configuration),
            tokens(configuration),
            cluster.siteNames(),
            site,
            cluster.topology(),
            auditPlace(configuration),
            Optional.ofNullable(configuration.process().backupKey()));
    List<AgentThread> threads = new ArrayList<>();
    agents.forEach((thread, agent) -> threads.add(new AgentThread(agent, thread)));
    server = new AdminServer(settings, reactor, client, threads);
    server.setStarting(true);
    server.setRoster(roster(configuration));
    server.setObstaclesToFinalizing(cluster.objectionToPeers().stream().toList());
    server.reportCertificateExpiry(configuration.certificateExpiry());
    server.setRestoring(configuration.process().awaitsRestore());
  }

  /** Blocks until the agent should take Diameter peers, as this API's links see the cluster. */
  void awaitOpening() throws InterruptedException {
    var opening = new Opening();
    long startNanos = System.nanoTime();
    Supplier<Boolean> isDue =
        () ->
            opening.isDue(
                Duration.ofNanos(System.nanoTime() - startNanos),
                client.unservedAtHome(),
                client.reachesAnOwner());
    while (!CompletableFuture.supplyAsync(isDue, reactor).join()) {
      Thread.sleep(POLL);
    }
  }

  /** The cluster's feature level, as far as this API's links have told of it. */
  Level level() {
    return CompletableFuture.supplyAsync(client::level, reactor).join();
  }

  void onOpened() {
    server.setStarting(false);
    server.watchCatalogue();
  }

  /** Reads all that a reload needs, and returns the step that applies it. */
  Runnable prepareReload(Configuration next) throws IOException {
    Restarts.refuseChange("auditLog", started, next, AdminEndpoint::auditPlace);
    List<Token> tokens = tokens(next);
    Optional<SSLContext> tls = tls(next);
    Optional<PublicKey> backupKey = BackupKeys.readIfNamed(next.process().backupKey());
    Topology topology = next.cluster().topology();
    LongPredicate routedAway = next.routedAway();
    Instant expiry = next.certificateExpiry();
    int fingerprint = next.clusterFingerprint();
    return () -> {
      reactor.execute(() -> client.setClusterFile(fingerprint));
      reactor.execute(() -> client.reconfigure(topology));
      reactor.execute(() -> client.routeAway(routedAway));
      server.reconfigure(topology, tokens, tls);
      server.setBackupKey(backupKey);
      server.setRoster(roster(next));
      server.setObstaclesToFinalizing(next.cluster().objectionToPeers().stream().toList());
      server.reportCertificateExpiry(expiry);
      server.setRestoring(next.process().awaitsRestore());
    };
  }

  void setReloadRefused(boolean refused) {
    server.setReloadRefused(refused);
  }

  Reactor reactor() {
    return reactor;
  }

  void beginStop() {
    server.beginStop();
  }

  @Override
  public void close() throws IOException {
    server.close();
    reactor.close();
  }

  private static AuditPlace auditPlace(Configuration configuration) {
    ProcessConfig.AuditLog log = configuration.process().auditLogOrDefault();
    return new AuditPlace(
        configuration.process().auditFile(), log.megabytes() * 1_000_000L, log.oldFiles());
  }

  private static Roster roster(Configuration configuration) {
    return new Roster(
        configuration.self().name(),
        configuration.cluster().members().stream()
            .filter(Member::hasAgent)
            .map(Member::name)
            .toList());
  }

  private static List<Token> tokens(Configuration configuration) {
    return configuration.adminTokens().stream()
        .map(token ->
            new Token(
                token.name(), token.secret(), token.role() == ProcessConfig.Access.READ_WRITE))
        .toList();
  }

  private static Optional<SSLContext> tls(Configuration configuration) throws SSLException {
    ProcessConfig.Tls files = configuration.process().adminTls();
    if (files == null) {
      return Optional.empty();
    }
    var builder = SslContextBuilder.forServer(files.certificate().toFile(), files.key().toFile());
    return Optional.of(((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context());
  }
}
