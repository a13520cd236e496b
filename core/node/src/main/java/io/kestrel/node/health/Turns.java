package io.kestrel.node.health;

import java.util.Arrays;

/**
 * What the lengths of a thread's turns show. CPU time shows little, since batches grow with load.
 */
final class Turns {
  /** An idle thread takes a turn every 5 ms, and one that keeps up with its work more often. */
  private static final long DUE_NANOS = 6_000_000;

  // A thread with time to spare has no turns that are both so long and so full.
  private static final long BUSY_NANOS = 2_000_000;
  private static final int BUSY_CALLS = 16;

  private static final int WINDOWS = 5;

  /** A share of the time. It is the median of the last windows, so one pause counts for nothing. */
  static final class Share {
    private final int[] percents = new int[WINDOWS];
    private int oldest;
    private long nanos;

    int percent() {
      return Arrays.stream(percents).sorted().toArray()[percents.length / 2];
    }

    private void endWindow(long windowNanos) {
      percents[oldest] = (int) (100 * nanos / windowNanos);
      oldest = (oldest + 1) % percents.length;
      nanos = 0;
    }
  }

  /** The time in which the next turn was overdue, whatever held it up. */
  final Share late = new Share();

  final Share busy = new Share();
  private long windowNanos;
  private long callsBefore;
  private int copyingWindows;

  void add(long turnNanos, long totalCalls) {
    windowNanos += turnNanos;
    late.nanos += Math.max(0, turnNanos - DUE_NANOS);
    busy.nanos += turnNanos >= BUSY_NANOS && totalCalls - callsBefore >= BUSY_CALLS ? turnNanos : 0;
    callsBefore = totalCalls;
  }

  long windowNanos() {
    return windowNanos;
  }

  void onCopying() {
    copyingWindows = WINDOWS + 1;
  }

  /** Whether the copying of a partition may be in the shares. */
  boolean includeCopying() {
    return copyingWindows > 0;
  }

  void endWindow() {
    copyingWindows = Math.max(0, copyingWindows - 1);
    late.endWindow(windowNanos);
    busy.endWindow(windowNanos);
    windowNanos = 0;
  }
}
