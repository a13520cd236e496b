package io.kestrel.agent.overload;

import java.util.function.LongSupplier;

/**
 * The number from which the gates to the nodes take their sizes: {@code maxInFlight}, or fewer
 * while that many would only queue at slow nodes, where ULRs run out of time.
 *
 * <p>Fewer places cannot shorten a delay that load does not cause, and would starve the nodes. So
 * each cut is on trial, and all places come back unless the delay falls. They also grow back all
 * the time.
 */
final class Places {
  private static final int LEAST = 1000;
  private static final long LONG_QUEUE_NANOS = 16_000_000;
  private static final long LEAST_BUSY_NANOS = 100_000_000;
  private static final long LONGEST_TRIAL_NANOS = 2_000_000_000;

  /** All agents try again at one time of day, since one alone cannot shorten a shared queue. */
  private static final long RETRY_MILLIS = 5000;

  private final Pace pace;
  private final LongSupplier wallMillis;
  private int most;
  private int count;

  /** The delay that the cut on trial must shorten, or 0. */
  private long trialLagNanos;

  private long trialStartNanos;

  /** When the calls from before that cut were last seen in flight. */
  private long surplusNanos;

  private long failedRound = Long.MIN_VALUE;

  /** A delay that a cut did not shorten, until it ends. */
  private long failedLagNanos;

  Places(int most, Pace pace, LongSupplier wallMillis) {
    this.pace = pace;
    this.wallMillis = wallMillis;
    reset(most);
  }

  int count() {
    return count;
  }

  boolean isOnTrial() {
    return trialLagNanos > 0;
  }

  void reset(int most) {
    this.most = most;
    count = most;
    trialLagNanos = 0;
  }

  /**
   * Takes the figures of a period that has ended.
   *
   * @param pressed whether AIRs wait for a place, or wait long at the nodes
   * @param shedding whether they are refused, so that a trial in vain costs little
   * @param surplus whether more calls are in flight than the gates would now start
   */
  void adjust(long nowNanos, boolean pressed, boolean shedding, boolean surplus) {
    if (isOnTrial()) {
      surplusNanos = surplus ? nowNanos : surplusNanos;
      judge(nowNanos);
      return;
    }
    if (shedding || (pace.busyNanos() == 0 && pace.steadyNanos() > 0)) {
      failedLagNanos = 0;
    }
    boolean queued =
        pace.lagNanos() > Math.max(LONG_QUEUE_NANOS, 2 * failedLagNanos)
            && pace.busyNanos() >= LEAST_BUSY_NANOS;
    long enough =
        Math.max(
            LEAST, RequestClass.AUTHENTICATION.placesFor(pace.inFlightFor(LONG_QUEUE_NANOS / 2)));
    if (pressed && queued && enough < count * 2L / 3 && round() != failedRound) {
      count = (int) enough;
      trialLagNanos = pace.lagNanos();
      trialStartNanos = nowNanos;
      surplusNanos = nowNanos;
    } else {
      count = (int) Math.min(most, (long) count + (pace.busyNanos() == 0 ? count : count / 64));
    }
  }

  private void judge(long nowNanos) {
    boolean answered = pace.steadyNanos() > 0;
    if (answered && pace.lagNanos() < trialLagNanos * 3 / 4) {
      trialLagNanos = 0;
    } else if ((answered && nowNanos - surplusNanos > pace.lagNanos() + LEAST_BUSY_NANOS)
        || Math.abs(nowNanos - trialStartNanos) > LONGEST_TRIAL_NANOS) {
      failedRound = round();
      failedLagNanos = trialLagNanos;
      reset(most);
      pace.startAfresh();
    }
  }

  private long round() {
    return wallMillis.getAsLong() / RETRY_MILLIS;
  }
}
