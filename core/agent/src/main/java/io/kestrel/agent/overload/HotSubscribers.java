package io.kestrel.agent.overload;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;

/** Finds the subscribers that are asked for far more often than any phone would cause. */
final class HotSubscribers {
  private static final int SLOTS = 1 << 12;
  private static final long INTERVAL_NANOS = 50_000_000;
  private static final long BURST_NANOS = 10 * INTERVAL_NANOS;

  /** Requests beyond the limit that show a flood: this many in one window, or a quarter of all. */
  private static final int FLOOD_REQUESTS = 25;

  private static final int LEAST_FLOOD_REQUESTS = 5;

  /** A shorter flood is a burst, and waits beside it may be a stall's. */
  private static final int LATE_WINDOWS = 10;

  /** How long refusals may outlast an overload: from 2 s to about a minute. */
  private static final long LEAST_HOLD_WINDOWS = 80;

  private static final long MOST_HOLD_WINDOWS = 2400;

  /** A gate is patient, so an overload can take this long to show again. */
  private static final long RELAPSE_WINDOWS = 480;

  private final long[] subscribers = new long[SLOTS];
  private final long[] paidUntilNanos = new long[SLOTS];

  private long holdWindows = LEAST_HOLD_WINDOWS;
  private long calmWindows = 2 * MOST_HOLD_WINDOWS;
  private int lateWindows;
  private boolean enforcing;

  /** Whether a flood was still being refused when the limit last ended. */
  private boolean liftedOnTrial;

  private int requests;
  private int excess;

  /**
   * Refusals begin with an overload, and outlast it in case they are what holds it off. Only
   * lifting them can tell, so that is tried, less often each time that the overload returns at
   * once.
   *
   * @param late whether requests wait long. Beside a flood that soon counts as an overload, since
   *     the gate's patience would be paid for by everyone else.
   */
  void endWindow(boolean shedding, boolean late) {
    boolean flooded = excess >= Math.clamp(requests / 4, LEAST_FLOOD_REQUESTS, FLOOD_REQUESTS);
    lateWindows = late && flooded ? Math.min(lateWindows + 1, LATE_WINDOWS) : 0;
    boolean overloaded =
        shedding || (late && flooded && (enforcing || lateWindows == LATE_WINDOWS));
    if (overloaded && !enforcing) {
      boolean relapse = liftedOnTrial && calmWindows < holdWindows + RELAPSE_WINDOWS;
      holdWindows = relapse ? Math.min(2 * holdWindows, MOST_HOLD_WINDOWS) : LEAST_HOLD_WINDOWS;
    }
    // Waits that go on while the flood is refused are not its doing, and do not prolong the hold.
    calmWindows = shedding || (overloaded && !enforcing) ? 0 : calmWindows + 1;
    liftedOnTrial = enforcing ? flooded : liftedOnTrial;
    enforcing = overloaded || (enforcing && flooded && calmWindows < holdWindows);
    requests = 0;
    excess = 0;
  }

  /** Counts a request, unless it is beyond 20 a second in an overload. */
  boolean allows(long subscriber, long nowNanos) {
    requests++;
    int slot = (int) Hashes.mix(subscriber) & SLOTS - 1;
    long debtNanos =
        subscribers[slot] == Digits.NONE ? 0 : Math.max(0, paidUntilNanos[slot] - nowNanos);
    if (subscribers[slot] != subscriber) {
      // A hot subscriber keeps its slot; the others that share it go uncounted.
      if (debtNanos > INTERVAL_NANOS) {
        return true;
      }
      subscribers[slot] = subscriber;
      debtNanos = 0;
    }
    if (debtNanos >= BURST_NANOS) {
      excess++;
      return !enforcing;
    }
    paidUntilNanos[slot] = nowNanos + debtNanos + INTERVAL_NANOS;
    return true;
  }
}
