package io.kestrel.check;

import org.jspecify.annotations.Nullable;

/** One change to a {@link Register}, together with the reads that can only have seen it. */
final class Write {
  static final long LONG_AGO = Long.MIN_VALUE / 2;
  static final long NEVER = Long.MAX_VALUE;

  int value;
  final long sentNanos;

  /** When it was sent, by a clock that stops while the clients are stalled. */
  long runningNanos;

  /** How much longer than others it may straggle. */
  long allowedNanos;

  /** When its call ended, or NEVER while it is open. */
  long closedNanos = NEVER;

  /** If it takes effect, it has done so by this time. */
  long earliestEndNanos = NEVER;

  /** If it takes effect, it is still in force at this time or later. */
  long latestStartNanos;

  /** The call for which it is kept although it may have ended, or null. */
  Event.@Nullable Sent keptFor;

  /** It was acknowledged or seen. */
  boolean certain;

  /** It stands for a read that several writes of one value could explain. */
  boolean witness;

  Write(int value, long sentNanos) {
    this.value = value;
    this.sentNanos = sentNanos;
    runningNanos = sentNanos;
    latestStartNanos = sentNanos;
  }

  /** Notes that the register held this value at some moment between the two times. */
  void inForce(long fromNanos, long toNanos) {
    certain = true;
    latestStartNanos = Math.max(latestStartNanos, fromNanos);
    earliestEndNanos = Math.min(earliestEndNanos, toNanos);
  }

  boolean isOpen() {
    return closedNanos == NEVER;
  }
}
