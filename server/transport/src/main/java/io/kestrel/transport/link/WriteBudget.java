package io.kestrel.transport.link;

import java.util.concurrent.atomic.AtomicLong;

/**
 * How often all of a process's threads together write to one kind of trunk. A host pays by the
 * packet, so more threads must make fuller packets, and not more of them.
 */
final class WriteBudget {
  /** Beyond this a wait would cost more than the packets that it saves. */
  static final long LONGEST_GAP_NANOS = 4_000_000;

  private final long leastGapNanos;
  private final long eachNanos;
  private final AtomicLong paidUntilNanos = new AtomicLong(System.nanoTime());

  private WriteBudget(long leastGapNanos, long eachNanos) {
    this.leastGapNanos = leastGapNanos;
    this.eachNanos = eachNanos;
  }

  /** 4,000 writes a second. */
  static WriteBudget withinTheSite() {
    return new WriteBudget(0, 250_000);
  }

  /** 8,000, and 1,000 rounds of a thread. Fewer packets also mean fewer losses to wait for. */
  static WriteBudget toOtherSites() {
    return new WriteBudget(1_000_000, 125_000);
  }

  /** Pays for a thread's round of writes, and returns when it may begin the next. */
  long spend(int writes, long nowNanos) {
    while (true) {
      long paidNanos = paidUntilNanos.get();
      long owedNanos = Math.max(0, paidNanos - nowNanos) + writes * eachNanos;
      long gapNanos = Math.min(owedNanos, LONGEST_GAP_NANOS);
      if (paidUntilNanos.compareAndSet(paidNanos, nowNanos + gapNanos)) {
        return nowNanos + Math.max(gapNanos, leastGapNanos);
      }
    }
  }
}
