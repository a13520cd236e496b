package io.kestrel.admin;

import io.kestrel.admin.access.AuditPlace;
import io.kestrel.admin.access.Token;
import io.kestrel.api.AdminClient;
import io.kestrel.client.NodeClient;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An admin server before a played node. The client's time runs ten times as fast as the clock. */
final class PlayedAgent implements AutoCloseable {
  static final String TOKEN = "writer";

  final ScheduledExecutorService reactor = Executors.newSingleThreadScheduledExecutor();
  final AdminServer server;
  final int port;
  final AdminClient api;
  final Path auditLog;

  /** Calls go out, but the node answers none and the client's time stands still. */
  volatile boolean paused;

  private final NodeClient client;

  PlayedAgent(NodeClient client, PlayedNode node, Path folder) throws IOException {
    this.client = client;
    Runnable turn =
        () -> {
          if (!paused) {
            node.turn(10_000_000);
          }
        };
    var _ = reactor.scheduleWithFixedDelay(turn, 0, 1, TimeUnit.MILLISECONDS);
    auditLog = folder.resolve("audit.log");
    var settings =
        new AdminSettings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Optional.empty(),
            List.of(new Token("crm", TOKEN, true)),
            List.of("a", "b", "c"),
            0,
            client.topology(),
            new AuditPlace(auditLog, 1 << 30, 1),
            Optional.empty());
    server = new AdminServer(settings, reactor, client, List.of());
    port = server.port();
    api = new AdminClient(URI.create("http://127.0.0.1:" + port), TOKEN);
  }

  static NodeClient clientOf(int partitions) {
    return new NodeClient(0, new Topology(partitions, List.of()), Timings.DEFAULT);
  }

  void awaitCall() throws InterruptedException, ExecutionException {
    while (reactor.submit(client::inFlight).get() == 0) {
      Thread.sleep(1);
    }
  }

  @Override
  public void close() throws IOException {
    paused = false;
    api.close();
    server.close();
    reactor.close();
  }
}
