package io.kestrel.node;

import io.kestrel.state.Digest;
import java.util.concurrent.TimeUnit;

/** Paces the comparisons of a shard's partitions, so that no request notices them. */
final class Digests {
  /** The least time between two comparisons of a partition. */
  static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A shard with much data takes longer: 16 MB a second, which is about 0.2% of its thread. */
  private static final long NANOS_A_BYTE = 60;

  /** About 2 MB, or a quarter of a millisecond. */
  private static final int STEPS_A_TICK = 32;

  private final Services shard;
  private long periodNanos = PERIOD_NANOS;
  private int stepsLeft;
  private boolean hasBegun;
  private long begunNanos;

  Digests(Services shard) {
    this.shard = shard;
  }

  void tick() {
    stepsLeft = STEPS_A_TICK;
  }

  void setTableBytes(long bytes) {
    periodNanos = Math.max(PERIOD_NANOS, NANOS_A_BYTE * bytes);
  }

  /** Spreads the first comparisons after a start. */
  long phaseNanos(int partition) {
    return PERIOD_NANOS * partition / shard.hostedById.length;
  }

  /** Whether to compare a partition that was last compared then. Those that are due take turns. */
  boolean isDue(long lastNanos) {
    return shard.context.nanosSince(lastNanos) >= periodNanos
        && (!hasBegun || shard.context.nanosSince(begunNanos) >= periodNanos / shard.hosted.size())
        && !shard.agents.isSiteOverloaded();
  }

  void onBegun() {
    hasBegun = true;
    begunNanos = shard.context.nowNanos();
  }

  /** Works on it with what is left of this tick, and returns whether it is complete. */
  boolean complete(Digest digest) {
    while (stepsLeft > 0) {
      if (!digest.step()) {
        return true;
      }
      stepsLeft--;
    }
    return false;
  }
}
