package io.kestrel.node.health;

import java.util.Arrays;

/** The share of the time in which a thread's next turn is overdue, whatever has held it up. */
final class Lateness {
  /** An idle thread takes a turn every 5 ms, and one that keeps up with its work more often. */
  private static final long DUE_NANOS = 6_000_000;

  private final int[] percents = new int[5];
  private int oldest;
  private long overdueNanos;
  private long windowNanos;

  void onTurn(long turnNanos) {
    windowNanos += turnNanos;
    overdueNanos += Math.max(0, turnNanos - DUE_NANOS);
  }

  long windowNanos() {
    return windowNanos;
  }

  /**
   * Returns the median of the last windows, in which one pause of any length counts for nothing.
   */
  int endWindow() {
    percents[oldest] = (int) (100 * overdueNanos / windowNanos);
    oldest = (oldest + 1) % percents.length;
    overdueNanos = 0;
    windowNanos = 0;
    return Arrays.stream(percents).sorted().toArray()[percents.length / 2];
  }
}
