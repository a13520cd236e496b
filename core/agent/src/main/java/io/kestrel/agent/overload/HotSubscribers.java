package io.kestrel.agent.overload;

import io.kestrel.protocol.Hashes;

/** Finds the subscribers that are asked for far more often than any phone would cause. */
final class HotSubscribers {
  private static final int SLOTS = 1 << 12;
  private static final long INTERVAL_NANOS = 50_000_000;
  private static final long BURST_NANOS = 200 * INTERVAL_NANOS;

  private final long[] subscribers = new long[SLOTS];
  private final long[] paidUntilNanos = new long[SLOTS];

  /** Counts a request, and returns whether it is beyond 20 a second, after a burst of 200. */
  boolean isHot(long subscriber, long nowNanos) {
    int slot = (int) Hashes.mix(subscriber) & SLOTS - 1;
    long debtNanos = subscribers[slot] == 0 ? 0 : Math.max(0, paidUntilNanos[slot] - nowNanos);
    if (subscribers[slot] != subscriber) {
      // A hot subscriber keeps its slot; the others that share it go uncounted.
      if (debtNanos > INTERVAL_NANOS) {
        return false;
      }
      subscribers[slot] = subscriber;
      debtNanos = 0;
    }
    if (debtNanos >= BURST_NANOS) {
      return true;
    }
    paidUntilNanos[slot] = nowNanos + debtNanos + INTERVAL_NANOS;
    return false;
  }
}
