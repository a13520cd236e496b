package io.kestrel.node.state;

import io.kestrel.protocol.Timings;

/** How far this replica had applied at moments of the recent past. */
final class Timeline {
  private static final int MARKS = 1200;

  private final Timings timings;
  private final long gapNanos;
  private final long[] times = new long[MARKS];
  private final long[] indexes = new long[MARKS];
  private long marks;
  private long retransmissionIndex;
  private long quietIndex;

  Timeline(Timings timings) {
    this.timings = timings;
    gapNanos = (timings.retransmissionNanos() + 2 * timings.callNanos()) / MARKS;
  }

  void mark(long nowNanos, long appliedIndex) {
    if (marks == 0 || nowNanos - times[(int) ((marks - 1) % MARKS)] >= gapNanos) {
      int at = (int) (marks++ % MARKS);
      times[at] = nowNanos;
      indexes[at] = appliedIndex;
      retransmissionIndex = indexAt(nowNanos - timings.retransmissionNanos());
      quietIndex = indexAt(nowNanos - timings.quietNanos());
    }
  }

  Horizons horizons(long nowNanos, long bornNanos, int servingSites) {
    boolean stale = nowNanos - bornNanos > timings.stragglerNanos();
    return new Horizons(
        indexAt(bornNanos), stale, retransmissionIndex, quietIndex, true, true, servingSites);
  }

  long quietIndex() {
    return quietIndex;
  }

  /** An index that was committed by the given time. Too low is always safe. */
  long indexAt(long nanos) {
    long found = 0;
    long low = Math.max(0, marks - MARKS);
    long high = marks - 1;
    while (low <= high) {
      long middle = (low + high) >>> 1;
      if (times[(int) (middle % MARKS)] - nanos <= 0) {
        found = indexes[(int) (middle % MARKS)];
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return found;
  }
}
