package io.kestrel.load.workload;

import io.kestrel.load.procedure.Pool;
import java.util.function.LongConsumer;

/** A Poisson process whose rate may change. It never waits for an answer, and skips nothing. */
final class Arrivals {
  /** A generator that has fallen behind still reads its answers between batches. */
  private static final int BATCH = 500;

  /** A batch may also cover this long, so that a slow turn holds all kinds back alike. */
  private static final double BATCH_NANOS = 5e6;

  private final Pool pool;
  private final LongConsumer action;
  private double timeNanos;

  /** The expected number of arrivals that must pass until the next one. */
  private double gap;

  /** The action takes the time at which it was due. */
  Arrivals(Pool pool, LongConsumer action) {
    this.pool = pool;
    this.action = action;
    timeNanos = (double) pool.nowNanos();
    gap = pool.random().nextExponential();
  }

  void run(double perSecond) {
    double nowNanos = (double) pool.nowNanos();
    double perNano = perSecond / 1e9;
    int most = Math.clamp((long) (perNano * BATCH_NANOS), BATCH, 20 * BATCH);
    for (int i = 0; i < most; i++) {
      double expected = (nowNanos - timeNanos) * perNano;
      if (expected <= gap) {
        gap -= expected;
        timeNanos = nowNanos;
        return;
      }
      timeNanos += gap / perNano;
      gap = pool.random().nextExponential();
      pool.meter().begun((long) timeNanos);
      action.accept((long) timeNanos);
    }
  }
}
