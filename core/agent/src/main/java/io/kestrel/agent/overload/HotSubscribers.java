package io.kestrel.agent.overload;

import io.kestrel.protocol.Hashes;

/** Finds the subscribers that are asked for far more often than any phone would cause. */
final class HotSubscribers {
  private static final int SLOTS = 1 << 12;
  private static final long INTERVAL_NANOS = 50_000_000;
  private static final long BURST_NANOS = 200 * INTERVAL_NANOS;
  private static final int COUNTED_AT_ONCE = 32;

  /** Each subscriber, and beside it the time until which it has paid. */
  private final long[] slots = new long[2 * SLOTS];

  /** Requests that have yet to be counted: pairs of a subscriber and a time. */
  private final long[] uncounted = new long[2 * COUNTED_AT_ONCE];

  private int uncountedEnd;

  /** No subscriber owes more, as of the last count. */
  private long mostDebtNanos;

  private long countedNanos;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  /**
   * Counts a request, and returns whether it is beyond 20 a second, after a burst of 200. While
   * nobody is near that, many are counted together, so that their cache misses overlap.
   */
  boolean isHot(long subscriber, long nowNanos) {
    uncounted[uncountedEnd++] = subscriber;
    uncounted[uncountedEnd++] = nowNanos;
    if (uncountedEnd < uncounted.length
        && mostDebtNanos + COUNTED_AT_ONCE * INTERVAL_NANOS < BURST_NANOS) {
      return false;
    }
    long sum = 0;
    for (int i = 0; i < uncountedEnd; i += 2) {
      sum += slots[slotOf(uncounted[i])];
    }
    fetched = sum;
    mostDebtNanos = Math.max(0, mostDebtNanos - Math.max(0, nowNanos - countedNanos));
    countedNanos = nowNanos;
    boolean isHot = false;
    for (int i = 0; i < uncountedEnd; i += 2) {
      isHot = count(uncounted[i], uncounted[i + 1]);
    }
    uncountedEnd = 0;
    return isHot;
  }

  private static int slotOf(long subscriber) {
    return 2 * ((int) Hashes.mix(subscriber) & SLOTS - 1);
  }

  private boolean count(long subscriber, long nowNanos) {
    int slot = slotOf(subscriber);
    long debtNanos = slots[slot] == 0 ? 0 : Math.max(0, slots[slot + 1] - nowNanos);
    if (slots[slot] != subscriber) {
      // A hot subscriber keeps its slot; the others that share it go uncounted.
      if (debtNanos > INTERVAL_NANOS) {
        return false;
      }
      slots[slot] = subscriber;
      debtNanos = 0;
    }
    mostDebtNanos = Math.max(mostDebtNanos, debtNanos + INTERVAL_NANOS);
    if (debtNanos >= BURST_NANOS) {
      return true;
    }
    slots[slot + 1] = nowNanos + debtNanos + INTERVAL_NANOS;
    return false;
  }
}
