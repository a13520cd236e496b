package io.kestrel.diameter.peer;

import java.util.random.RandomGenerator;

/** The timer Tw of RFC 3539 3.4.1, for one connection. */
final class Watchdog {
  enum Action {
    NONE,
    PROBE,
    CLOSE
  }

  private static final long JITTER_NANOS = 2_000_000_000L;

  private final RandomGenerator random;
  private long intervalNanos;
  private long periodNanos;
  private long startedNanos;
  private boolean pending;
  private boolean suspect;

  Watchdog(long intervalNanos, RandomGenerator random, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.random = random;
    restart(nowNanos);
  }

  void setInterval(long nanos, long nowNanos) {
    if (nanos != intervalNanos) {
      intervalNanos = nanos;
      restart(nowNanos);
    }
  }

  void onMessage(long nowNanos) {
    startedNanos = nowNanos;
    suspect = false;
  }

  void onWatchdogAnswer() {
    pending = false;
  }

  boolean isSuspect() {
    return suspect;
  }

  Action poll(long nowNanos) {
    if (nowNanos - startedNanos < periodNanos) {
      return Action.NONE;
    }
    restart(nowNanos);
    if (suspect) {
      return Action.CLOSE;
    }
    suspect = pending;
    pending = true;
    return suspect ? Action.NONE : Action.PROBE;
  }

  private void restart(long nowNanos) {
    long jitterNanos = Math.min(JITTER_NANOS, intervalNanos / 3);
    periodNanos = intervalNanos + random.nextLong(-jitterNanos, jitterNanos + 1);
    startedNanos = nowNanos;
  }
}
