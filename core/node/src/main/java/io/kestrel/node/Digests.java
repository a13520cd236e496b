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

  /** A partition takes no change while it is mended, so a copy that is too slow is given up. */
  private static final long MENDING_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int NO_PARTITION = -1;

  private final Services shard;
  private long periodNanos = PERIOD_NANOS;
  private int stepsLeft;
  private boolean hasBegun;
  private long begunNanos;
  private int mended = NO_PARTITION;
  private long mendedNanos;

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

  /** Gives one odd replica at a time its turn to be rebuilt unasked. Returns false to the rest. */
  boolean beginMending(int partition) {
    if (mended != NO_PARTITION && isMending(mended)) {
      return false;
    }
    mended = partition;
    mendedNanos = shard.context.nowNanos();
    return true;
  }

  boolean isMending(int partition) {
    return mended == partition && shard.context.nanosSince(mendedNanos) < MENDING_NANOS;
  }

  void endMending(int partition) {
    mended = mended == partition ? NO_PARTITION : mended;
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
