package io.kestrel.simulator;

import io.kestrel.simulator.cluster.Tally;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs many seeds, each on one thread, and adds up what they did. */
final class Sweep {
  private final int maxFailures;
  private final Consumer<String> onFailure;
  private final Tally tally = new Tally();
  private long seeds;
  private long failures;
  private double simulatedSeconds;

  Sweep(int maxFailures, Consumer<String> onFailure) {
    this.maxFailures = maxFailures;
    this.onFailure = onFailure;
  }

  void run(long first, long last, int threads) {
    AtomicLong next = new AtomicLong(first);
    Runnable work =
        () -> {
          for (long seed; failures() < maxFailures && (seed = next.getAndIncrement()) <= last; ) {
            add(RandomRun.of(seed, null));
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(work, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  synchronized long seeds() {
    return seeds;
  }

  synchronized long failures() {
    return failures;
  }

  synchronized double simulatedSeconds() {
    return simulatedSeconds;
  }

  synchronized Map<String, Long> counts() {
    return tally.counts();
  }

  private synchronized void add(RandomRun run) {
    seeds++;
    simulatedSeconds += run.simulatedNanos() / 1e9;
    run.counts().forEach(tally::add);
    if (run.failure().isPresent()) {
      failures++;
      RuntimeException failure = run.failure().get();
      String what = failure.getClass().getSimpleName() + ": " + failure.getMessage();
      onFailure.accept("Seed " + run.seed() + " failed: " + what.lines().findFirst().orElseThrow());
    }
  }
}
