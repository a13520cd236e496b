package io.kestrel.transport;

import java.time.Duration;

/**
 * How long after the start of a busy turn the next one starts. System calls are paid by the turn,
 * so a thread that would be too busy spaces its turns out, and its batches grow.
 */
public final class Cadence {
  /** The longest gap, as a multiple of the least. */
  public static final long MOST_STRETCH = 4;

  /** One long turn, such as after a pause, must not slow the next hundred. */
  private static final int SMOOTHING_TURNS = 32;

  private final long leastNanos;
  private final int busyPercent;
  private long workNanos;

  public Cadence(Duration least, int busyPercent) {
    leastNanos = least.toNanos();
    this.busyPercent = busyPercent;
  }

  /** Takes the length of the turn that has just ended, and returns the nap to follow it. */
  public long napNanos(long turnNanos) {
    long mostNanos = MOST_STRETCH * leastNanos;
    workNanos += (Math.min(turnNanos, mostNanos) - workNanos) / SMOOTHING_TURNS;
    return Math.clamp(workNanos * 100 / busyPercent, leastNanos, mostNanos) - turnNanos;
  }
}
