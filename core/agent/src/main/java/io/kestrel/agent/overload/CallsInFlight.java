package io.kestrel.agent.overload;

/** Counts the calls in flight, and those of them that are recent. */
final class CallsInFlight {
  private int all;
  private int current;
  private int previous;
  private int span;
  private long spanStartNanos;

  /** Returns the span of time that the call belongs to. */
  int enter() {
    all++;
    current++;
    return span;
  }

  void leave(int enteredSpan) {
    all--;
    if (enteredSpan == span) {
      current--;
    } else if (enteredSpan == span - 1) {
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
    if (Math.abs(nowNanos - spanStartNanos) >= spanNanos) {
      previous = current;
      current = 0;
      span++;
      spanStartNanos = nowNanos;
    }
  }
}
