package io.kestrel.agent.overload;

/** How many calls may still start in this turn, and how fast they have been starting. */
final class Room {
  private static final long PERIOD_NANOS = 250_000_000;

  /** The best of these counts, so a stall that costs no request does not lower the pace. */
  private final int[] startedByPeriod = new int[8];

  private int window;
  private int left;
  private long periodStartNanos;
  private int period;

  Room(int window) {
    this.window = window;
    left = window;
  }

  void beginTurn(long nowNanos, int window, int left) {
    this.window = window;
    this.left = left;
    if (Math.abs(nowNanos - periodStartNanos) >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      period = (period + 1) % startedByPeriod.length;
      startedByPeriod[period] = 0;
    }
  }

  int window() {
    return window;
  }

  boolean isLeft() {
    return left > 0;
  }

  /** Whether a call may start even if it overdraws the window by a second one. */
  boolean isNearlyLeft() {
    return left > -window;
  }

  void take() {
    left--;
    startedByPeriod[period]++;
  }

  /** The calls that would start in a span of time, at the best pace of the last 2 s. */
  long callsIn(long nanos) {
    long best = 0;
    for (int started : startedByPeriod) {
      best = Math.max(best, started);
    }
    return best * nanos / PERIOD_NANOS;
  }
}
