package io.kestrel.protocol;

/** The time that a thread has spent listening. Its own pauses are nobody else's silence. */
public final class ListeningClock {
  private long turnNanos;
  private long listenedNanos;

  /** Call it in every turn. */
  public void advance(long nowNanos) {
    listenedNanos += Math.clamp(nowNanos - turnNanos, 0, Timings.LONGEST_TURN_NANOS);
    turnNanos = nowNanos;
  }

  public long nanos() {
    return listenedNanos;
  }
}
