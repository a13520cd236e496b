package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.http.Exchange;
import io.kestrel.backup.Archive;
import io.kestrel.backup.BackupWriter;
import io.kestrel.backup.Span;
import io.kestrel.config.setup.PrivateFile;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an {@link Archive} current. Each span goes on until the next has caught up, so a full
 * backup leaves no gap.
 */
final class Follower {
  private static final Duration PAUSE = Duration.ofSeconds(5);
  private static final int READ_BYTES = 1 << 18;
  private static final int PATIENCE_MINUTES = 2;

  private final Archive archive;
  private final Agents agents;
  private final Duration fullEvery;
  private final Duration keep;
  private final Consumer<String> warnings;

  Follower(
      Archive archive,
      Agents agents,
      Duration fullEvery,
      Duration keep,
      Consumer<String> warnings) {
    this.archive = archive;
    this.agents = agents;
    this.fullEvery = fullEvery;
    this.keep = keep;
    this.warnings = warnings;
  }

  /** It ends only by a failure that waiting would not mend. */
  void run(Runnable onFollowing) throws IOException, InterruptedException {
    Trail trail = resume();
    if (trail == null || !isCaughtUp(trail)) {
      trail = begin(null);
    }
    onFollowing.run();
    while (true) {
      prune();
      trail
          .awaitOutdated(Duration.between(Instant.now(), trail.span.began().plus(fullEvery)))
          .ifPresent(this::explain);
      Trail next = begin(trail);
      trail.handOver();
      trail = next;
    }
  }

  private @Nullable Trail resume() throws IOException, InterruptedException {
    String cluster = start().cluster();
    List<Span> spans = archive.spans();
    if (spans.isEmpty() || !spans.getLast().cluster().equals(cluster)) {
      return null;
    }
    archive.notePlace(cluster);
    Span last = spans.getLast();
    return last.savedCursor().map(cursor -> new Trail(last, cursor, agents)).orElse(null);
  }

  private void prune() throws IOException {
    archive.prune(Instant.now().minus(keep));
  }

  /** Throws if it has failed, so that a follower which stores no changes ends. */
  private static void check(@Nullable Trail running) throws IOException, InterruptedException {
    if (running != null) {
      running.awaitEnd(Duration.ZERO);
    }
  }

  private Trail begin(@Nullable Trail running) throws IOException, InterruptedException {
    while (true) {
      check(running);
      prune();
      BackupPiece.Start start = start();
      Span span = archive.begin(start.cluster(), Instant.now());
      archive.notePlace(start.cluster());
      if (download(span, running)) {
        var trail = new Trail(span, start.cursor(), agents);
        if (isCaughtUp(trail)) {
          return trail;
        }
      } else {
        archive.abandon(span);
        warnings.accept("A full backup broke off. Trying again.");
        agents.passOver();
      }
      Thread.sleep(PAUSE);
    }
  }

  private boolean download(Span span, @Nullable Trail running)
      throws IOException, InterruptedException {
    try (var backup = PrivateFile.createNew(span.backup())) {
      try (Exchange in = agents.backup()) {
        for (byte[] some = readOn(in); some.length > 0; some = readOn(in)) {
          backup.out().write(some);
          check(running);
        }
      } catch (IOException e) {
        warnings.accept(String.valueOf(e.getMessage()));
        return false;
      } catch (ApiException e) {
        if (e.status() != ApiException.UNAVAILABLE) {
          throw e;
        }
        warnings.accept(e.reason());
        return false;
      }
      boolean finished = BackupWriter.isFinished(backup.draft());
      if (finished) {
        backup.commit();
      }
      return finished;
    }
  }

  /** A site can vanish without closing its connections. */
  private static byte[] readOn(InputStream in) throws IOException, InterruptedException {
    var read = new FutureTask<>(() -> in.readNBytes(READ_BYTES));
    Thread.startVirtualThread(read);
    try {
      return read.get(PATIENCE_MINUTES, TimeUnit.MINUTES);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("the agent has stopped sending", e);
    } finally {
      read.cancel(true);
    }
  }

  private boolean isCaughtUp(Trail trail) throws IOException, InterruptedException {
    if (!trail.catchUp()) {
      trail.awaitEnd(PAUSE).ifPresent(this::explain);
    }
    return trail.catchUp();
  }

  private BackupPiece.Start start() throws InterruptedException {
    return agents.get(BackupPiece.Start.PATH, BackupPiece.Start.class);
  }

  private void explain(String refusal) {
    warnings.accept("A new full backup is needed, since the cluster says: " + refusal);
  }
}
