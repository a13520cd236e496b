package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Json;
import io.kestrel.config.Member;
import io.kestrel.config.setup.Deployment;
import io.kestrel.lab.Lab;
import io.kestrel.lab.ShapeOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import picocli.CommandLine;

/** A small lab of real processes, and the operator's commands against it. */
final class OperatedLab implements AutoCloseable {
  private static final String SHAPE = "--partitions 8 --shards 1";

  final Path dir;

  /** All that the commands have printed. */
  final StringBuilder printed = new StringBuilder();

  /** Each site has a node and a separate agent. */
  OperatedLab(Path dir, int subscribers) {
    this(dir, subscribers, SHAPE + " --agent-threads 1");
  }

  private OperatedLab(Path dir, int subscribers, String shape) {
    this.dir = dir;
    Run up =
        Run.hss("lab up " + shape + " --wan-delay 2ms --subscribers", subscribers, "--dir", dir);
    assertThat(up.exitCode()).as(up.output()).isZero();
  }

  /** Each site is one process: a node that holds its agent. */
  static OperatedLab ofNodes(Path dir, int subscribers) {
    return new OperatedLab(dir, subscribers, SHAPE);
  }

  static OperatedLab ofTwoNodesASite(Path dir, int subscribers) {
    return new OperatedLab(dir, subscribers, SHAPE + " --nodes-per-site 2");
  }

  /** Writes a lab's configuration, so that a test can give it data before it first starts. */
  static Lab layOut(Path dir) throws Exception {
    return layOut(dir, "--nodes-per-site 1");
  }

  static Lab layOut(Path dir, String options) throws Exception {
    var lab = new Lab(dir);
    String[] shape = (SHAPE + " --wan-delay PT0.002S " + options).split(" ", -1);
    lab.layOut(CommandLine.populateCommand(new ShapeOptions(0), shape).shape());
    return lab;
  }

  Run run(String words, Object... rest) {
    Run run = Run.hss(words, Stream.concat(Stream.of(rest), Stream.of("--dir", dir)).toArray());
    printed.append(run.output()).append('\n');
    return run;
  }

  /** The output of a command that must succeed. */
  String ok(String words, Object... rest) {
    Run run = run(words, rest);
    assertThat(run.exitCode()).as(words + ": " + run.output()).isZero();
    return run.output();
  }

  /** Closes the agents as 'hss init --restoring' would have. A lab's keys are always new. */
  void closeForRestore() throws Exception {
    Deployment deployment = new Deployment(dir.resolve("deployment"));
    for (Member member : deployment.cluster().members()) {
      if (member.hasAgent()) {
        Files.writeString(
            deployment.processFile(member), "restoring: true\n", StandardOpenOption.APPEND);
      }
    }
    awaitAgents(true);
  }

  void open() throws Exception {
    ok("cluster open --out", dir.resolve("deployment"));
    awaitAgents(false);
  }

  private void awaitAgents(boolean restoring) throws Exception {
    for (JsonNode site : description().path("sites")) {
      try (var agent = new AdminClient(URI.create(site.path("admin").asText()), token())) {
        await(
            "the agent has reloaded",
            () ->
                agent.status().alarms().stream().anyMatch(each -> each.name().equals("RESTORING"))
                    == restoring);
      }
    }
  }

  URI admin() throws IOException {
    return admin(0);
  }

  URI admin(int site) throws IOException {
    return URI.create(description().path("sites").path(site).path("admin").asText());
  }

  String token() throws IOException {
    return description().path("adminToken").asText();
  }

  AdminClient api() throws IOException {
    return new AdminClient(admin(), token());
  }

  /** Plays a little traffic in the background, with every answer checked. */
  Future<Run> play(int seconds, int subscribers) throws IOException {
    return play(seconds, subscribers, 20);
  }

  Future<Run> play(int seconds, int subscribers, int srrsPerSecond) throws IOException {
    return play(seconds, subscribers, srrsPerSecond, 3);
  }

  Future<Run> play(int seconds, int subscribers, int srrsPerSecond, int mmes) throws IOException {
    Object[] sites =
        description().findValues("diameter").stream()
            .map(agents -> "--site=" + agents.get(0).asText())
            .toArray();
    var load =
        new FutureTask<>(() ->
            Run.launched(
                "load --air 100 --ulr 50 --threads 1 --warm-up 1 --seconds "
                    + seconds
                    + " --subscribers "
                    + subscribers
                    + " --srr "
                    + srrsPerSecond
                    + " --mmes "
                    + mmes,
                sites));
    Thread.ofPlatform().start(load);
    return load;
  }

  /** Starts a continuous backup, and waits until it could be restored. */
  Process follow(Path folder, Object... options) throws IOException {
    Object[] arguments =
        Stream.concat(Stream.of(folder, "--dir", dir), Stream.of(options)).toArray();
    Process follower = Run.started("backup --follow", arguments);
    assertThat(follower.inputReader().lines().anyMatch("following"::equals)).isTrue();
    return follower;
  }

  static void await(String what, Callable<Boolean> condition) throws Exception {
    for (Instant deadline = Instant.now().plusSeconds(60); !condition.call(); Thread.sleep(100)) {
      assertThat(Instant.now()).as("waiting until " + what).isBefore(deadline);
    }
  }

  private JsonNode description() throws IOException {
    return Json.MAPPER.readTree(dir.resolve("lab.json").toFile());
  }

  @Override
  public void close() {
    ok("lab down");
  }
}
