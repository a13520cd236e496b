package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.backup.ChangesFile;
import io.kestrel.backup.Span;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongFunction;

/** Appends a cluster's changes to one {@link Span}, on a thread of its own. */
final class Trail {
  final Span span;
  private final Agents agents;
  private final CompletableFuture<Boolean> caughtUp = new CompletableFuture<>();
  private final FutureTask<Optional<String>> work;
  private final CountDownLatch outdated = new CountDownLatch(1);
  private volatile boolean superseded;

  Trail(Span span, String cursor, Agents agents) {
    this.span = span;
    this.agents = agents;
    work =
        new FutureTask<>(() -> follow(cursor)) {
          @Override
          protected void done() {
            outdated.countDown();
          }
        };
    Thread.ofPlatform().daemon().start(work);
  }

  /** Waits until a restore can use the span. Returns false if the trail has ended before that. */
  boolean catchUp() {
    return caughtUp.join();
  }

  /** Waits at most so long for its end. Returns why the cluster refused its cursor, if it did. */
  Optional<String> awaitEnd(Duration limit) throws IOException, InterruptedException {
    try {
      return work.get(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw new IOException("cannot append to " + span.stem() + ": " + e.getCause(), e);
    }
  }

  /** The same, but it also returns once the cluster has called for a full backup. */
  Optional<String> awaitOutdated(Duration limit) throws IOException, InterruptedException {
    boolean _ = outdated.await(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS);
    return awaitEnd(Duration.ZERO);
  }

  /** Ends it, once a later span has caught up. */
  void handOver() throws IOException, InterruptedException {
    superseded = true;
    awaitEnd(ChronoUnit.FOREVER.getDuration());
  }

  private Optional<String> follow(String first) throws IOException, InterruptedException {
    try (ChangesFile changes = span.openChanges()) {
      LongFunction<String> labels = span.labels();
      String cursor = first;
      // One more piece shows that no history was lost before the later span began.
      for (boolean last = false; !last; ) {
        last = superseded;
        String query = "?label=" + labels.apply(changes.end()) + "&cursor=" + cursor;
        BackupPiece piece = agents.get(BackupPiece.PATH + query, BackupPiece.class);
        changes.append(piece.sealed());
        cursor = piece.cursor();
        span.saveCursor(cursor, changes.end());
        if (piece.whole()) {
          caughtUp.complete(true);
        }
        if (piece.fullBackupDue()) {
          outdated.countDown();
        }
      }
      changes.markContinued();
      return Optional.empty();
    } catch (ApiException e) {
      if (e.status() != ApiException.CONFLICT) {
        throw e;
      }
      return Optional.of(e.reason());
    } finally {
      caughtUp.complete(false);
    }
  }
}
