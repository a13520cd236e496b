package io.kestrel.transport.diameter;

import io.kestrel.transport.Pace;

/**
 * When one socket is next read and written while its thread serves them in slices. Each happens
 * once in a round, or sooner if enough bytes have gathered to repay the system call. After a lull
 * either is due at once.
 */
final class Turns {
  /** With this much, the call's fixed cost is less than that of its bytes. */
  static final int WORTHWHILE_BYTES = 64 << 10;

  /** A call to another thread's shard is answered in this many slots. */
  private static final int WRITE_LAG = 2;

  private final Pace pace;
  private final int place;
  private long readNanos;
  private long readDueNanos;
  private long writeDueNanos;

  Turns(Pace pace, int place, long nowNanos) {
    this.pace = pace;
    this.place = place;
    readNanos = nowNanos;
    readDueNanos = nowNanos;
    writeDueNanos = nowNanos;
  }

  boolean mayRead(long nowNanos) {
    return !pace.isSliced() || nowNanos - readDueNanos >= 0;
  }

  /** It has been read in this turn, and may hold {@code more}. */
  void onRead(int bytes, boolean more, long nowNanos) {
    long slotNanos = pace.nextSlotNanos(place, nowNanos) - nowNanos;
    double fillNanos = (double) (nowNanos - readNanos) * WORTHWHILE_BYTES / (bytes + 1);
    readDueNanos = nowNanos + (more ? 0 : Math.min(slotNanos, (long) fillNanos));
    readNanos = nowNanos;
  }

  boolean mayWrite(int bytes, long nowNanos) {
    return !pace.isSliced() || nowNanos - writeDueNanos >= 0 || bytes >= WORTHWHILE_BYTES;
  }

  void onWritten(long nowNanos) {
    writeDueNanos = pace.nextSlotNanos(place + WRITE_LAG, nowNanos);
  }
}
