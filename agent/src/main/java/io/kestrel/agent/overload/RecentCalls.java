package io.kestrel.agent.overload;

/** Counts the calls in flight that began in the current span of time or the one before. */
final class RecentCalls {
  private int current;
  private int previous;
  private long currentSinceNanos;
  private long previousSinceNanos;

  void enter() {
    current++;
  }

  void leave(long enteredNanos) {
    if (enteredNanos - currentSinceNanos > 0) {
      current--;
    } else if (enteredNanos - previousSinceNanos > 0) {
      previous--;
    }
  }

  int count() {
    return current + previous;
  }

  void age(long nowNanos, long spanNanos) {
    if (Math.abs(nowNanos - currentSinceNanos) >= spanNanos) {
      previous = current;
      previousSinceNanos = currentSinceNanos;
      current = 0;
      currentSinceNanos = nowNanos;
    }
  }
}
