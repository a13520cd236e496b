package io.kestrel.agent.overload;

/**
 * How fast this site's nodes make vectors, and whether calls queue there. It goes by the quickest
 * answer of each period, so a call that waits for a disk, or one stalled shard, shows no queue.
 */
final class Pace {
  private static final long PERIOD_NANOS = 25_000_000;

  /** Nodes that answer nothing for this long have stalled, which says nothing of their speed. */
  private static final long STALL_NANOS = 4 * PERIOD_NANOS;

  private static final long BUSY_LAG_NANOS = 4_000_000;
  private static final double WEIGHT = 1.0 / 8;

  private long periodStartNanos;
  private long turnEndNanos;
  private long longestTurnNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private int answers;

  private long ownNanos;
  private long lagNanos;
  private long busyNanos;
  private long steadyNanos;
  private double perNano;
  private double calmPerNano;

  void onVectors(long tookNanos) {
    quickestNanos = Math.min(quickestNanos, tookNanos);
    answers++;
  }

  /** Returns whether a period has ended, and the figures are new. */
  boolean endTurn(long nowNanos, boolean crowded) {
    longestTurnNanos = Math.max(longestTurnNanos, Math.abs(nowNanos - turnEndNanos));
    turnEndNanos = nowNanos;
    long elapsedNanos = Math.abs(nowNanos - periodStartNanos);
    if (elapsedNanos < (answers == 0 ? STALL_NANOS : PERIOD_NANOS)) {
      return false;
    }
    // A call may wait a turn of ours to leave, and its answer another to be read.
    ownNanos = 2 * Math.min(longestTurnNanos, STALL_NANOS);
    boolean stalled = elapsedNanos >= STALL_NANOS;
    lagNanos = answers == 0 ? 0 : Math.max(0, quickestNanos - ownNanos);
    double latest = (double) answers / elapsedNanos;
    perNano = steadyNanos == 0 ? latest : perNano + WEIGHT * (latest - perNano);
    steadyNanos = stalled ? 0 : steadyNanos + elapsedNanos;
    busyNanos = !stalled && lagNanos > BUSY_LAG_NANOS ? busyNanos + elapsedNanos : 0;
    if (busyNanos == 0 && !crowded && !stalled) {
      calmPerNano += WEIGHT * (latest - calmPerNano);
    }
    periodStartNanos = nowNanos;
    longestTurnNanos = 0;
    quickestNanos = Long.MAX_VALUE;
    answers = 0;
    return true;
  }

  /** The rate so far was that of too few places, and not of the nodes. */
  void startAfresh() {
    busyNanos = 0;
    steadyNanos = 0;
  }

  /** For how long answers have come with no stall. */
  long steadyNanos() {
    return steadyNanos;
  }

  /** How long even the quickest call of the last period waited at the nodes. */
  long lagNanos() {
    return lagNanos;
  }

  /** For how long every call has waited there, with no stall. */
  long busyNanos() {
    return busyNanos;
  }

  /** The calls in flight that keep the present rate, with a queue of this length. */
  long inFlightFor(long queueNanos) {
    return (long) (perNano * (queueNanos + ownNanos));
  }

  /** The calls that a span has room for. Nodes that have slowed down may get their speed back. */
  long callsIn(long nanos) {
    return (long) (Math.max(perNano, calmPerNano) * nanos);
  }
}
