package io.kestrel.admin.watch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Tells whether some threads still run their tasks. A frozen one is given only one. */
public final class Pulse {
  private static final long PATIENCE_MILLIS = 1000;

  private final List<Executor> threads;
  private CompletableFuture<Void> beat = CompletableFuture.completedFuture(null);

  public Pulse(List<Executor> threads) {
    this.threads = threads;
  }

  public boolean beats() {
    return nextBeat()
        .thenApply(_ -> true)
        .completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  private synchronized CompletableFuture<Void> nextBeat() {
    if (beat.isDone()) {
      beat =
          CompletableFuture.allOf(
              threads.stream()
                  .map(thread -> CompletableFuture.runAsync(() -> {}, thread))
                  .toArray(CompletableFuture<?>[]::new));
    }
    return beat;
  }
}
