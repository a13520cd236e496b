package io.kestrel.cli;

import io.kestrel.config.Member;
import io.kestrel.config.setup.Deployment;
import io.kestrel.lab.Ports;
import io.kestrel.process.BufferedDrbg;
import io.kestrel.process.warmup.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/**
 * The training run for the JVM's ahead-of-time caches, which bin/hss records. It plays the warm-up,
 * starts three nodes that end with this process, and asks them for their status.
 */
@Command(
    name = "prepare",
    description = "Has nodes and commands start faster on this host, by caches beside the jars.")
final class PrepareCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int WARM_UPS = 2;
  private static final int NODE_PORTS = 4;
  private static final String CLUSTER =
      """
      realm: scratch.invalid
      hssHost: hss.scratch.invalid
      partitions: 8
      diameter: {peers: [{host: mme.scratch.invalid, roles: [mme]}]}
      sites:
      """;

  /** An empty folder, which bin/hss makes and deletes. */
  @Option(names = "--scratch", hidden = true, required = true)
  Path scratch = Path.of("");

  /** Another, in memory. */
  @Option(names = "--memory", hidden = true, required = true)
  Path memory = Path.of("");

  @Override
  public Integer call() throws Exception {
    for (int round = 0; round < WARM_UPS; round++) {
      WarmUp.train(memory.resolve("warm-up"), BufferedDrbg::new);
    }
    int port = Ports.findFree(3 * NODE_PORTS);
    Path out = scratch.resolve("deployment");
    awaitSuccess(
        "init",
        "--cluster=" + writeCluster(port),
        "--out=" + out,
        "--data-root=" + scratch.resolve("data"),
        "--witness-root=" + memory);
    var deployment = new Deployment(out);
    for (Member node : deployment.cluster().members()) {
      Thread.ofPlatform()
          .daemon()
          .start(() -> run("node", "--create", "--config=" + deployment.processFile(node)));
    }
    String admin = "--admin=http://127.0.0.1:" + port;
    String token = "--token-file=" + out.resolve("authority/admin.token");
    awaitSuccess("status", admin, token);
    return recordApart("status", admin, token);
  }

  /** The JVM loads all classes of a cache at its start, so commands get a smaller one. */
  private int recordApart(String... arguments) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(System.getProperty("hss.launcher")).inheritIO();
    builder.command().addAll(List.of(arguments));
    builder.environment().put("HSS_CLASSPATH", System.getProperty("java.class.path"));
    builder
        .environment()
        .put(
            "JDK_JAVA_OPTIONS",
            "-XX:AOTMode=record '-XX:AOTConfiguration=" + scratch.resolve("commands") + "'");
    return builder.start().waitFor();
  }

  private Path writeCluster(int firstPort) throws IOException {
    var text = new StringBuilder(CLUSTER);
    int port = firstPort;
    for (String site : List.of("a", "b", "c")) {
      text.append(
          """
          - name: %s
            nodes:
            - id: 1
              host: 127.0.0.1
              agent: {admin: '127.0.0.1:%d', diameter: '127.0.0.1:%d'}
              port: %d
              shards: 2
          """
              .formatted(site, port, port + 1, port + 2));
      port += NODE_PORTS;
    }
    return Files.writeString(scratch.resolve("cluster.yaml"), text);
  }

  /** The nodes take a moment to serve, so a command that fails is repeated. */
  private static void awaitSuccess(String... arguments) throws IOException, InterruptedException {
    Instant end = Instant.now().plus(LIMIT);
    while (run(arguments) != ExitCode.OK) {
      if (Instant.now().isAfter(end)) {
        throw new IOException("'hss " + arguments[0] + "' keeps failing on the scratch cluster");
      }
      Thread.sleep(POLL);
    }
  }

  private static int run(String... arguments) {
    return Hss.commandLine(arguments).execute(arguments);
  }
}
