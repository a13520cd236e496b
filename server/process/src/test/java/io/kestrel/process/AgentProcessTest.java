package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.setup.Deployment;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A real agent process, with no node to reach. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AgentProcessTest {
  private static final String NEW_TOKEN = "0123456789abcdef".repeat(4);

  /** Nothing listens at the name's first address. */
  private static final String HOSTS = "127.0.0.73 twice.test\n127.0.0.1 twice.test\n";

  @TempDir Path root;
  private final List<ServerSocket> silentNodes = new ArrayList<>();
  private ServerSocket relay;
  private Deployment deployment;
  private Path host;
  private Path file;
  private int adminPort;
  private Process agent;
  private BufferedReader log;

  /** The child's entry point. */
  static final class Main {
    public static void main(String[] args) {
      System.exit(new CommandLine(new AgentCommand()).execute(args));
    }

    private Main() {}
  }

  @BeforeEach
  void start() throws Exception {
    StringBuilder cluster = new StringBuilder("realm: example.org\nhssHost: hss.example.org\n");
    relay = listen();
    cluster.append(
        """
        diameter:
          peers: [{host: '*.example.org', roles: [mme]}]
          dial: [{host: dra.example.org, address: 'twice.test:%d'}]
        sites:
        """
            .formatted(relay.getLocalPort()));
    for (String site : List.of("c", "b", "a")) {
      silentNodes.add(listen());
      try (ServerSocket diameter = listen();
          ServerSocket admin = listen()) {
        adminPort = admin.getLocalPort();
        cluster.append(
            """
            - name: %s
              nodes: [{id: 1, host: twice.test, port: %d, shards: 1}]
              agents: [{id: 1, host: 127.0.0.1, threads: 1, diameter: '127.0.0.1:%d', admin: '127.0.0.1:%d'}]
            """
                .formatted(
                    site,
                    silentNodes.getLast().getLocalPort(),
                    diameter.getLocalPort(),
                    adminPort));
      }
    }
    deployment = new Deployment(root.resolve("deployment"));
    deployment.update(
        Files.writeString(root.resolve("cluster.yaml"), cluster),
        new Deployment.Layout(root.resolve("data"), root.resolve("witness"), _ -> Map.of()));
    file = deployment.processFile(deployment.cluster().member("a-agent1").orElseThrow());
    host = file.getParent();
    agent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/sun.nio.ch=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-Dhss.warmUpMillis=0",
                "-Djdk.net.hosts.file=" + Files.writeString(root.resolve("hosts"), HOSTS),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "--config",
                file.toString())
            .redirectErrorStream(true)
            .start();
    log = agent.inputReader();
    awaitLine("a-agent1 has started");
  }

  @AfterEach
  void stop() throws Exception {
    agent.destroyForcibly().waitFor();
    relay.close();
    for (ServerSocket node : silentNodes) {
      node.close();
    }
  }

  @Test
  void aReloadThatHangsHoldsNoStopUp() throws Exception {
    Path pipe = host.resolve("pipe.token");
    assertThat(new ProcessBuilder("mkfifo", "-m600", pipe.toString()).start().waitFor()).isZero();
    Files.writeString(file, Files.readString(file).replace("admin.token", "pipe.token"));

    // This opens once the reload reads the pipe, which then waits as for a key command.
    try (var _ = Files.newOutputStream(pipe)) {
      agent.toHandle().destroy();
      assertThat(agent.waitFor(Duration.ofSeconds(30))).isTrue();
      assertThat(agent.exitValue()).isZero();
    }
  }

  @Test
  void aChangeIsAppliedWholeOrNotAtAllAndSigtermExitsCleanly() throws Exception {
    String certificate = Files.readString(host.resolve("a-agent1.pem"));
    Files.writeString(host.resolve("a-agent1.pem"), Files.readString(host.resolve("b-agent1.pem")));
    Files.writeString(host.resolve("admin.token"), NEW_TOKEN);
    assertThat(awaitLine("Keeping the running configuration")).contains("a-agent1.pem");
    assertThat(status(NEW_TOKEN)).isEqualTo(401);
    assertThat(status(deployment.adminToken())).isEqualTo(200);

    Files.writeString(host.resolve("a-agent1.pem"), certificate);
    awaitLine("Reloaded");
    assertThat(status(NEW_TOKEN)).isEqualTo(200);
    assertThat(status(deployment.adminToken())).isEqualTo(401);

    Path cluster = host.resolve("cluster.yaml");
    Files.writeString(cluster, Files.readString(cluster).replace("threads: 1", "threads: 2"));
    assertThat(awaitLine("Keeping the running configuration")).contains("needs a restart");

    agent.toHandle().destroy();
    awaitLine("a-agent1 has stopped");
    assertThat(agent.waitFor()).isZero();
  }

  @Test
  void aRefusedReloadRaisesAnAlarmUntilTheFilesAreMended() throws Exception {
    Path key = host.resolve("backup.pub");
    String sound = Files.readString(key);
    Files.writeString(key, "no key");
    awaitLine("Keeping");
    assertThat(call("GET", "status", deployment.adminToken()).body()).contains("RELOAD_REFUSED");
    Files.writeString(key, sound);
    awaitLine("Reloaded");
    assertThat(call("GET", "status", deployment.adminToken()).body())
        .doesNotContain("RELOAD_REFUSED");
  }

  @Test
  void anotherClustersFilesAreRefusedButTheAuthorityCanChangeInSteps() throws Exception {
    var other = new Deployment(root.resolve("other"));
    other.update(
        root.resolve("cluster.yaml"),
        new Deployment.Layout(root.resolve("data"), root.resolve("witness"), _ -> Map.of()));
    Path otherHost = root.resolve("other/hosts/127.0.0.1");
    String ours = Files.readString(host.resolve("ca.pem"));
    String theirs = Files.readString(otherHost.resolve("ca.pem"));
    for (String file : List.of("ca.pem", "a-agent1.pem", "a-agent1-key.pem", "admin.token")) {
      Files.writeString(host.resolve(file), Files.readString(otherHost.resolve(file)));
    }
    assertThat(awaitLine("configuration")).contains("Keeping", "another cluster's files");
    assertThat(status(deployment.adminToken())).isEqualTo(200);
    assertThat(status(other.adminToken())).isEqualTo(401);

    for (String authorities : List.of(ours + theirs, theirs)) {
      Files.writeString(host.resolve("ca.pem"), authorities);
      assertThat(awaitLine("configuration")).contains("Reloaded");
    }
  }

  @Test
  void theBackupKeyThatIsNamedNowIsTheOneThatIsWatched() throws Exception {
    Path second = Files.copy(host.resolve("backup.pub"), host.resolve("second.pub"));
    Files.writeString(file, Files.readString(file).replace("backup.pub", "second.pub"));
    assertThat(awaitLine("configuration")).contains("Reloaded");
    Files.writeString(second, "no key");
    assertThat(awaitLine("configuration")).contains("Keeping", "is not an X25519 public key");
  }

  @Test
  void aKeyThatDoesNotFitAndTlsForARunningApiAreRefused() throws Exception {
    String usual = Files.readString(file);
    String tls = "%s: {ca: ca.pem, certificate: a-agent1.pem, key: %s-agent1-key.pem}%n";
    Files.writeString(file, usual + tls.formatted("diameterTls", "b"));
    assertThat(awaitLine("configuration")).contains("Keeping", "is not the key of");
    Files.writeString(file, usual + tls.formatted("adminTls", "a"));
    assertThat(awaitLine("configuration")).contains("Keeping", "adminTls needs a restart");
    Files.writeString(file, usual + tls.formatted("diameterTls", "a"));
    assertThat(awaitLine("configuration")).contains("Reloaded");
  }

  @Test
  void mendingAFileThatARefusedChangeNamedIsNoticed() throws Exception {
    Path token = Files.writeString(host.resolve("second.token"), NEW_TOKEN);
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-r--r--"));
    Files.writeString(file, Files.readString(file).replace("admin.token", "second.token"));
    assertThat(awaitLine("configuration")).contains("Keeping", "chmod 600");
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-------"));
    awaitLine("Reloaded");
    assertThat(status(NEW_TOKEN)).isEqualTo(200);
  }

  @Test
  void aViaWithoutAHostIsRefused() throws Exception {
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^via:.*$", "") + "via: {b: }");
    assertThat(awaitLine("configuration")).contains("Keeping", "use a DNS name");
  }

  @Test
  void aPeerIsDialledAtEachAddressOfItsName() throws Exception {
    assertIsDialled(relay);
  }

  @Test
  void soIsANode() throws Exception {
    assertIsDialled(silentNodes.getFirst());
  }

  private static void assertIsDialled(ServerSocket server) throws IOException {
    server.setSoTimeout(30_000);
    try (var call = server.accept()) {
      assertThat(call.getInputStream().read()).isNotNegative();
    }
  }

  private String awaitLine(String part) {
    var seen = new ArrayList<String>();
    return log.lines()
        .peek(seen::add)
        .filter(line -> line.contains(part))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no '" + part + "' in " + seen));
  }

  private int status(String token) throws Exception {
    return call("GET", "status", token).statusCode();
  }

  private HttpResponse<String> call(String method, String path, String token) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + adminPort + "/v1/" + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + token)
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }

  private static ServerSocket listen() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }
}
