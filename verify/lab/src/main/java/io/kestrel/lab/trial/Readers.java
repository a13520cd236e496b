package io.kestrel.lab.trial;

import io.kestrel.api.AdminClient;
import io.kestrel.api.BackupPiece;
import io.kestrel.config.Member;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Waiting;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the commands that copy a lab's subscribers and changes, as an operator would. */
final class Readers implements AutoCloseable {
  private static final long CURRENT_SECONDS = 2;

  private final Lab lab;
  private final Duration limit;
  private final Path folder;
  private final Path token;

  /** It stays with the lab, since the cluster remembers it. */
  private final String ledger;

  private final List<Process> started = new ArrayList<>();

  Readers(Lab lab, Duration limit) throws IOException {
    this.lab = lab;
    this.limit = limit;
    folder = Files.createTempDirectory(lab.folder().root(), "readers");
    ledger = lab.folder().root().resolve("restores.ledger").toString();
    token = Files.createTempFile(folder, "token", "");
    Files.writeString(token, lab.folder().deployment().adminToken());
    // A kept lab still awaits the follower of its last run.
    try (AdminClient admin = lab.admin(lab.agents().getFirst())) {
      admin.call("DELETE", BackupPiece.Start.PATH, null, Object.class);
    }
  }

  /** Starts a continuous backup at site a, which can turn to site c. */
  Process follow() throws IOException {
    String all = folder.resolve("all").toString();
    return start("a", "backup", "--follow", all, "--ledger", ledger, "--also", urlOf("c"));
  }

  /** Call it once the backup's age shows the fault. */
  void awaitCurrentBackup(Process follower) throws IOException, InterruptedException {
    Waiting.until(
        "the continuous backup",
        limit,
        () -> {
          if (!follower.isAlive()) {
            throw new LabException("the follower has ended");
          }
          return lab.status().stream()
              .flatMap(status -> status.shards().stream())
              .map(shard -> shard.counters().getOrDefault("backup_age_seconds", Long.MAX_VALUE))
              .anyMatch(seconds -> seconds <= CURRENT_SECONDS);
        });
  }

  void backUpOnce() throws IOException, InterruptedException {
    Path file = folder.resolve("single.backup");
    await("a single backup", start("c", "backup", file.toString(), "--ledger", ledger));
    Files.delete(file);
  }

  /** Returns once the reader is current. The first call begins with the next change. */
  void readFeed() throws IOException, InterruptedException {
    String cursor = folder.resolve("cursor").toString();
    await(
        "the reader of the feed",
        start("c", "changes", "--from-now", "--include=registrations", "--cursor-file", cursor));
  }

  @Override
  public void close() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
    try {
      FileTrees.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void await(String what, Process process) throws IOException, InterruptedException {
    Waiting.until(what, limit, () -> !process.isAlive());
    if (process.exitValue() != 0) {
      throw new LabException(what + " has failed");
    }
  }

  private Process start(String site, String... words) throws IOException {
    var builder = new ProcessBuilder(System.getProperty("hss.launcher", "hss"));
    builder.command().addAll(List.of(words));
    builder.command().addAll(List.of("--admin", urlOf(site), "--token-file", token.toString()));
    builder.environment().put("HSS_CLASSPATH", System.getProperty("java.class.path"));
    builder.redirectOutput(ProcessBuilder.Redirect.DISCARD);
    started.add(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    return started.getLast();
  }

  private String urlOf(String site) {
    Member agent =
        lab.processes().named(site).stream().filter(Member::hasAgent).findFirst().orElseThrow();
    return "http://" + lab.folder().cluster().agent(agent.site(), agent.id()).admin();
  }
}
