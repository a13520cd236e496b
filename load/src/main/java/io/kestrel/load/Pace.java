package io.kestrel.load;

import java.util.concurrent.locks.LockSupport;

/**
 * Spaces a thread's turns. The gap is part of every wait, twice, and a longer one saves system
 * calls only when a connection has several messages a turn. So it is as short as two fifths of a
 * core allow, within limits.
 */
final class Pace {
  private static final double MOST_BUSY = 0.4;
  private static final int LONGEST_PER_SHORTEST = 4;
  private static final int SMOOTHED_TURNS = 16;

  private final long longestNanos;
  private long startNanos = System.nanoTime();
  private long workNanos;

  Pace(long longestNanos) {
    this.longestNanos = longestNanos;
  }

  /** Ends a turn, and returns when the next should start. */
  void nap(long nowNanos) {
    workNanos += (Math.min(nowNanos - startNanos, longestNanos) - workNanos) / SMOOTHED_TURNS;
    long gapNanos =
        Math.clamp(
            (long) (workNanos / MOST_BUSY), longestNanos / LONGEST_PER_SHORTEST, longestNanos);
    LockSupport.parkNanos(startNanos + gapNanos - nowNanos);
    startNanos = System.nanoTime();
  }

  /** When this turn started. */
  long startNanos() {
    return startNanos;
  }
}
