package io.kestrel.load.workload;

import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** Random subscribers, drawn a batch ahead, so that the misses of their memory overlap. */
final class Draws {
  static final int BATCH = 32;

  private final IntSupplier source;
  private final Consumer<int[]> prefetch;
  private final int[] batch = new int[BATCH];
  private int next = BATCH;

  Draws(IntSupplier source, Consumer<int[]> prefetch) {
    this.source = source;
    this.prefetch = prefetch;
  }

  int next() {
    if (next == BATCH) {
      for (int i = 0; i < BATCH; i++) {
        batch[i] = source.getAsInt();
      }
      prefetch.accept(batch);
      next = 0;
    }
    return batch[next++];
  }
}
