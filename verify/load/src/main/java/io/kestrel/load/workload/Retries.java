package io.kestrel.load.workload;

import io.kestrel.load.workload.Setbacks.Timer;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayQueue;
import org.agrona.collections.LongArrayQueue;

/** The phones whose attach has failed, until their timers run out (TS 24.301 5.5.1.2.6). */
final class Retries {
  static final int ATTEMPTS = 5;
  static final long NEVER = Long.MAX_VALUE;

  private static final long SECOND_NANOS = 1_000_000_000;

  /** Timers of one length run out in the order of their starts. */
  private record Timers(long nanos, IntArrayQueue phones, LongArrayQueue dueNanos) {
    Timers(long seconds) {
      this(seconds * SECOND_NANOS, new IntArrayQueue(Phones.NONE), new LongArrayQueue(NEVER));
    }
  }

  /** Hears of a phone that tries again. */
  interface Attach {
    void begin(int phone, long dueNanos);
  }

  private final Timers[] all =
      Stream.of(Timer.values()).map(timer -> new Timers(timer.seconds)).toArray(Timers[]::new);

  /** The phones' clock is this far ahead of the run's. */
  private long skippedNanos;

  /** The timer that follows so many failures in a row. */
  static Timer timerAfter(int failures, boolean barred) {
    return barred ? Timer.OF_2_H : failures < ATTEMPTS ? Timer.OF_10_S : Timer.OF_12_MIN;
  }

  /**
   * Starts a phone's timer.
   *
   * @param failures in a row, this one included
   * @return the failures that count towards its next five
   */
  int add(int phone, int failures, boolean barred, long nowNanos) {
    Timers timers = all[timerAfter(failures, barred).ordinal()];
    timers.phones().offerInt(phone);
    timers.dueNanos().offerLong(nowNanos + skippedNanos + timers.nanos());
    return barred ? 0 : failures % ATTEMPTS;
  }

  /** Begins so many of the attaches that are due, at most. */
  void run(long nowNanos, int most, Attach attach) {
    for (Timers timers : all) {
      for (int i = 0; i < most && timers.dueNanos().peekLong() <= nowNanos + skippedNanos; i++) {
        attach.begin(timers.phones().pollInt(), timers.dueNanos().pollLong() - skippedNanos);
      }
    }
  }

  long size() {
    return Stream.of(all).mapToLong(timers -> timers.phones().size()).sum();
  }

  /** How long it is until the next timer runs out, or NEVER. */
  long idleNanos(long nowNanos) {
    long dueNanos = NEVER;
    for (Timers timers : all) {
      dueNanos = Math.min(dueNanos, timers.dueNanos().peekLong());
    }
    return dueNanos == NEVER ? NEVER : Math.max(0, dueNanos - skippedNanos - nowNanos);
  }

  /** The time on the phones' clock. */
  long phoneNanos(long nowNanos) {
    return nowNanos + skippedNanos;
  }

  /** Lets this much time pass for the phones, at once. */
  void skip(long nanos) {
    skippedNanos += nanos;
  }
}
