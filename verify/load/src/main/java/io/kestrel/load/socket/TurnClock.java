package io.kestrel.load.socket;

import java.util.function.LongSupplier;

/** The time since a run began. It stands still between ticks, so that reading it costs nothing. */
public final class TurnClock implements LongSupplier {
  private final long originNanos;
  private long nowNanos;

  public TurnClock(long originNanos) {
    this.originNanos = originNanos;
    tick();
  }

  public long tick() {
    nowNanos = System.nanoTime() - originNanos;
    return nowNanos;
  }

  @Override
  public long getAsLong() {
    return nowNanos;
  }
}
