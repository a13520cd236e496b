package io.kestrel.operator.transfer;

import io.kestrel.api.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** An import's default rate: slow while the cluster authenticates phones, and else unlimited. */
final class Courtesy implements LongSupplier {
  static final long LIVE_ROWS_PER_SECOND = 10_000;
  private static final Duration FIRST_LOOK = Duration.ofMillis(300);

  private final Supplier<ClusterStatus> status;
  private final Consumer<String> notes;
  private long vectors;
  private boolean told;

  Courtesy(Supplier<ClusterStatus> status, Consumer<String> notes) {
    this.status = status;
    this.notes = notes;
    vectors = countVectors();
    LockSupport.parkNanos(FIRST_LOOK.toNanos());
  }

  /** Rows a second, by what has happened since the last call. */
  @Override
  public long getAsLong() {
    long before = vectors;
    vectors = countVectors();
    if (vectors == before) {
      return Long.MAX_VALUE;
    }
    if (!told) {
      told = true;
      notes.accept(
          "The cluster has live traffic, so this goes at %,d rows a second. --rate changes that."
              .formatted(LIVE_ROWS_PER_SECOND));
    }
    return LIVE_ROWS_PER_SECOND;
  }

  private long countVectors() {
    return status.get().shards().stream().mapToLong(shard -> shard.counter("vectors_total")).sum();
  }
}
