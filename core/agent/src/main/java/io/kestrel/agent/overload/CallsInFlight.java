package io.kestrel.agent.overload;

/** Counts the calls in flight, and those of them that are recent. */
final class CallsInFlight {
  private int all;
  private int current;
  private int previous;
  private long currentSinceNanos;
  private long previousSinceNanos;

  void enter() {
    all++;
    current++;
  }

  void leave(long enteredNanos) {
    all--;
    if (enteredNanos - currentSinceNanos > 0) {
      current--;
    } else if (enteredNanos - previousSinceNanos > 0) {
      previous--;
    }
  }

  int all() {
    return all;
  }

  /** Those that began in the current span of time or the one before. */
  int recent() {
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
