package io.kestrel.transport;

import java.time.Duration;

/**
 * How long after the start of a busy turn the next one starts. System calls are paid by the turn,
 * so a thread that would be over 70% busy spaces its turns out, and its batches grow.
 */
final class Cadence {
  private static final long MOST_STRETCH = 4;
  private static final long BUSY_PERCENT = 70;

  /** One long turn, such as after a pause, must not slow the next hundred. */
  private static final int SMOOTHING_TURNS = 32;

  private final long leastNanos;
  private long workNanos;

  Cadence(Duration least) {
    leastNanos = least.toNanos();
  }

  /** Takes the length of the turn that has just ended, and returns the nap to follow it. */
  long napNanos(long turnNanos) {
    long mostNanos = MOST_STRETCH * leastNanos;
    workNanos += (Math.min(turnNanos, mostNanos) - workNanos) / SMOOTHING_TURNS;
    return Math.clamp(workNanos * 100 / BUSY_PERCENT, leastNanos, mostNanos) - turnNanos;
  }
}
