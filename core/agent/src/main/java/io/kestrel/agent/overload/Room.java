package io.kestrel.agent.overload;

/** How many calls may still start in this turn, and how fast they have been starting. */
final class Room {
  private static final long PERIOD_NANOS = 250_000_000;

  /** The best period of two such spans counts, so a stall does not lower the pace. */
  private static final int SPAN_PERIODS = 20;

  private int window;
  private int left;
  private long periodStartNanos;
  private int periods;
  private long started;
  private long best;
  private long formerBest;

  Room(int window) {
    this.window = window;
    left = window;
  }

  void beginTurn(long nowNanos, int window, int left) {
    this.window = window;
    this.left = left;
    if (Math.abs(nowNanos - periodStartNanos) >= PERIOD_NANOS) {
      best = Math.max(best, started);
      started = 0;
      periodStartNanos = nowNanos;
      if (++periods % SPAN_PERIODS == 0) {
        formerBest = best;
        best = 0;
      }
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
    started++;
  }

  /** The calls that would start in a span of time, at the best pace of the last seconds. */
  long callsIn(long nanos) {
    return Math.max(best, formerBest) * nanos / PERIOD_NANOS;
  }
}
