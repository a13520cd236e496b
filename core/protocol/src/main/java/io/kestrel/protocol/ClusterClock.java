package io.kestrel.protocol;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A time that all agents share, by which the API's writes are put in order. Each thread counts on
 * its own monotonic clock, and catches up with the highest time in any heartbeat (Lamport 1978). So
 * none is further behind than the quickest heartbeats took to reach it.
 */
public final class ClusterClock {
  /** In place of a time, from a thread that has none. */
  public static final long NONE = 0;

  /** A thread that was so far behind had not known the time, so its past is corrected too. */
  private static final long LEAP_NANOS = 500_000_000;

  private static final long REMEMBERED_NANOS = 5_000_000_000L;

  private record Former(long offsetNanos, long untilNanos) {}

  private final Deque<Former> past = new ArrayDeque<>();
  private boolean started;
  private long offsetNanos;
  private long heardInThisTurn = NONE;
  private long heardBefore = NONE;

  public void hear(long time) {
    heardInThisTurn = Math.max(heardInThisTurn, time);
  }

  /** A turn's clock is read before its messages, so what it hears counts only in the next. */
  public void endTurn(long nowNanos) {
    long behindNanos = heardBefore - (nowNanos + offsetNanos);
    if (!started || behindNanos > LEAP_NANOS) {
      started = true;
      past.clear();
      offsetNanos += behindNanos;
    } else if (behindNanos > 0) {
      past.removeIf(former -> nowNanos - former.untilNanos > REMEMBERED_NANOS);
      past.add(new Former(offsetNanos, nowNanos));
      offsetNanos += behindNanos;
    }
    heardBefore = heardInThisTurn;
  }

  /**
   * The time that it showed at this moment of the thread's own clock. So two moments keep their
   * order, whichever is asked for first.
   */
  public long at(long nanos) {
    return started ? Math.max(NONE + 1, nanos + offsetAt(nanos)) : NONE;
  }

  private long offsetAt(long nanos) {
    for (Former former : past) {
      if (nanos - former.untilNanos <= 0) {
        return former.offsetNanos;
      }
    }
    return offsetNanos;
  }
}
