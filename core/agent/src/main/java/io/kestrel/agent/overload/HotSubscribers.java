package io.kestrel.agent.overload;

import io.kestrel.protocol.Hashes;

/** Finds the subscribers that are asked for far more often than any phone would cause. */
final class HotSubscribers {
  private static final int SLOTS = 1 << 12;
  private static final long INTERVAL_NANOS = 50_000_000;
  private static final long BURST_NANOS = 200 * INTERVAL_NANOS;

  /** Each subscriber, and beside it the time until which it has paid. */
  private final long[] slots = new long[2 * SLOTS];

  /** Counts a request, and returns whether it is beyond 20 a second, after a burst of 200. */
  boolean isHot(long subscriber, long nowNanos) {
    int slot = 2 * ((int) Hashes.mix(subscriber) & SLOTS - 1);
    long debtNanos = slots[slot] == 0 ? 0 : Math.max(0, slots[slot + 1] - nowNanos);
    if (slots[slot] != subscriber) {
      // A hot subscriber keeps its slot; the others that share it go uncounted.
      if (debtNanos > INTERVAL_NANOS) {
        return false;
      }
      slots[slot] = subscriber;
      debtNanos = 0;
    }
    if (debtNanos >= BURST_NANOS) {
      return true;
    }
    slots[slot + 1] = nowNanos + debtNanos + INTERVAL_NANOS;
    return false;
  }
}
