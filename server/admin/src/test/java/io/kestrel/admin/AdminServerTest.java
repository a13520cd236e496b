package io.kestrel.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.admin.access.AuditPlace;
import io.kestrel.admin.access.Token;
import io.kestrel.admin.cluster.AgentThread;
import io.kestrel.agent.Agent;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The server, over a client that reaches no node. */
class AdminServerTest {
  private static final Topology TOPOLOGY =
      new Topology(
          4, IntStream.range(0, 3).mapToObj(site -> new Topology.Node(site, 1, 1, false)).toList());
  private static final String IMSI = "001010000000001";

  private final ScheduledExecutorService reactor = Executors.newSingleThreadScheduledExecutor();
  private final NodeClient client = new NodeClient(0, TOPOLOGY, Timings.DEFAULT);
  @TempDir Path folder;
  private AdminServer server;
  private Future<?> ticks;

  private AdminServer start(int port, AgentThread... threads) throws IOException {
    return new AdminServer(
        new AdminSettings(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
            Optional.empty(),
            List.of(new Token("noc", "reader", false), new Token("crm", "writer", true)),
            List.of("a", "b", "c"),
            0,
            TOPOLOGY,
            new AuditPlace(folder.resolve("audit.log"), 1 << 30, 1),
            Optional.empty()),
        reactor,
        client,
        List.of(threads));
  }

  @BeforeEach
  void start() throws IOException {
    // The client's time runs fast, so that its deadlines pass quickly.
    ticks =
        reactor.scheduleAtFixedRate(
            () -> {
              client.setTime(client.nowNanos() + 100_000_000);
              client.endTurn();
            },
            0,
            1,
            TimeUnit.MILLISECONDS);
    server = start(0);
  }

  @AfterEach
  void stop() throws IOException {
    server.close();
    ticks.cancel(false);
    reactor.close();
  }

  private AdminClient as(String token) {
    return new AdminClient(URI.create("http://127.0.0.1:" + server.port()), token);
  }

  private int statusOf(String token, String method, String path) {
    try (AdminClient api = as(token)) {
      api.download(method, path, null);
      return 200;
    } catch (ApiException e) {
      return e.status();
    }
  }

  @Test
  void everyRouteIsDocumentedAndGuarded() throws IOException {
    List<String> documented = new ArrayList<>();
    Contract.document()
        .path("paths")
        .properties()
        .forEach(path ->
            path.getValue()
                .fieldNames()
                .forEachRemaining(method ->
                    documented.add(method.toUpperCase(Locale.ROOT) + " " + path.getKey())));
    documented.removeIf(entry -> entry.startsWith("PARAMETERS"));
    assertThat(server.routes()).containsExactlyInAnyOrderElementsOf(documented);
    for (String route : documented) {
      String[] parts = route.replaceAll("\\{\\w+}", "1").split(" ", -1);
      if (parts[1].startsWith("/v1/")) {
        assertThat(statusOf("writer2", parts[0], parts[1])).as(route).isEqualTo(401);
        assertThat(parts[0].equals("GET") || statusOf("reader", parts[0], parts[1]) == 403)
            .as(route)
            .isTrue();
      }
    }
  }

  @Test
  void anUnreachableClusterIsNeverAnUnknownSubscriber() throws IOException {
    assertThat(statusOf("reader", "GET", "/v1/subscribers/" + IMSI)).isEqualTo(503);
    assertThat(statusOf("none", "GET", "/readyz")).isEqualTo(503);
    assertThat(statusOf("none", "GET", "/healthz")).isEqualTo(200);
    try (AdminClient api = as("reader")) {
      assertThat(api.status().alarms())
          .extracting(ClusterStatus.Alarm::name)
          .contains("NO_OWNER", "SITE_UNREACHABLE");
      assertThat(new String(api.download("GET", "/metrics", null).readAllBytes(), UTF_8))
          .contains("hss_alarms{alarm=\"SITE_UNREACHABLE\"} 3");
    }
  }

  @Test
  void anAgentWithAFrozenDiameterThreadIsNotReady() throws IOException {
    var agent =
        new Agent(
            new Endpoint(Endpoint.Role.AGENT, 0, 1, 0),
            TOPOLOGY,
            Timings.DEFAULT,
            AgentSettings.of("hss.example.org", "example.org", List.of()),
            new Random(1),
            () -> 0,
            _ -> {});
    server.close();
    server = start(0, new AgentThread(agent, _ -> {}));
    try (AdminClient api = as("none")) {
      assertThatThrownBy(() -> api.download("GET", "/readyz", null))
          .hasMessageContaining("stood still");
    }
  }

  @Test
  void changesAreAuditedWithTheirTokensName() throws IOException {
    assertThat(statusOf("reader", "DELETE", "/v1/subscribers/" + IMSI)).isEqualTo(403);
    assertThat(statusOf("writer", "DELETE", "/v1/subscribers/x")).isEqualTo(400);
    assertThat(Files.readAllLines(folder.resolve("audit.log")))
        .satisfiesExactly(
            line -> assertThat(line).contains("\"token\":\"noc\"", IMSI, "403"),
            line -> assertThat(line).contains("\"token\":\"crm\"", "\"status\":102"),
            line -> assertThat(line).contains("\"token\":\"crm\"", "400").doesNotContain("writer"));
  }

  @Test
  void anUnknownCallIsNamed() throws Exception {
    try (var http = HttpClient.newHttpClient()) {
      for (String path : List.of("/v1/later", "/v1/backup")) {
        var request =
            HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
                .header("Authorization", "Bearer reader");
        assertThat(http.send(request.build(), BodyHandlers.ofString()).body())
            .contains("has no call GET " + path);
      }
    }
  }

  @Test
  void anOverlongBodyIsRefused() {
    try (AdminClient api = as("writer")) {
      assertThatThrownBy(
              () -> api.put(IMSI, SubscriberWrite.of(IMSI, "1".repeat(270_000), "", "", "", 0)))
          .hasMessageContaining("262144 bytes");
    }
  }

  @Test
  void tokensCanBeReplacedWhileItRuns() {
    server.reconfigure(TOPOLOGY, List.of(new Token("noc", "renewed", false)), Optional.empty());
    assertThat(statusOf("reader", "GET", "/v1/traffic")).isEqualTo(401);
    assertThat(statusOf("renewed", "GET", "/v1/traffic")).isEqualTo(200);
  }

  @Test
  void idleCallersMakeWayForNewOnesAndATokensHolderKeepsItsConnection() throws IOException {
    List<Socket> idle = new ArrayList<>();
    try (Socket holder = connect()) {
      assertThat(askOn(holder)).isEqualTo("HTTP/1.1 200 OK");
      while (idle.size() < BoundedConnector.MAX_CONNECTIONS + 100) {
        idle.add(connect());
      }
      assertThat(idle.getFirst().getInputStream().read()).isEqualTo(-1);
      assertThat(statusOf("reader", "GET", "/v1/traffic")).isEqualTo(200);
      assertThat(askOn(holder)).isEqualTo("HTTP/1.1 200 OK");
    } finally {
      for (Socket each : idle) {
        each.close();
      }
    }
  }

  private Socket connect() throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), server.port());
    socket.setSoTimeout(30_000);
    return socket;
  }

  /** The status line of a request whose answer has no body. */
  private static String askOn(Socket socket) throws IOException {
    socket
        .getOutputStream()
        .write(
            "HEAD /v1/traffic HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer reader\r\n\r\n"
                .getBytes(UTF_8));
    var head = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    return head.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
  }

  @Test
  void aPortInUseIsOneClearLine() {
    assertThatThrownBy(() -> start(server.port()))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("free that port");
  }
}
