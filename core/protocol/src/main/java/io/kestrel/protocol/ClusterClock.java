package io.kestrel.protocol;

/**
 * A time that all agents share, by which the API's writes are put in order. Each thread counts on
 * its own monotonic clock, and catches up with the highest time in any heartbeat (Lamport 1978). So
 * none is further behind than the quickest heartbeats took to reach it.
 */
public final class ClusterClock {
  /** In place of a time, from a thread that has none. */
  public static final long NONE = 0;

  private boolean started;
  private long offsetNanos;
  private long heardInThisTurn = NONE;
  private long heardBefore = NONE;

  public void hear(long time) {
    heardInThisTurn = Math.max(heardInThisTurn, time);
  }

  /** A turn's clock is read before its messages, so what it hears counts only in the next. */
  public void endTurn(long nowNanos) {
    if (!started || heardBefore > nowNanos + offsetNanos) {
      started = true;
      offsetNanos = heardBefore - nowNanos;
    }
    heardBefore = heardInThisTurn;
  }

  /** The time at this moment of the thread's own clock. */
  public long at(long nanos) {
    return started ? Math.max(NONE + 1, nanos + offsetNanos) : NONE;
  }
}
