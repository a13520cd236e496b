package io.kestrel.transport;

/**
 * The earliest time at which the bytes now read from a socket can have arrived. That is the last
 * poll, unless the socket has had a backlog since: then it is the last poll before the backlog.
 */
public final class ArrivalClock {
  private static final long STALL_NANOS = 100_000_000;

  /** After a stall the sender has a backlog too, which follows once our window reopens. */
  private static final long SETTLE_NANOS = 50_000_000;

  private long arrivedNanos;
  private long heldUntilNanos;

  /** For a socket that may have been receiving since some time before we first poll it. */
  public ArrivalClock(long sinceNanos, long nowNanos) {
    arrivedNanos = sinceNanos;
    onBacklog(nowNanos);
  }

  /**
   * Takes note of a read.
   *
   * @param filled whether it filled its buffer
   */
  public void onRead(boolean filled, long lastPollNanos, long nowNanos) {
    if (lastPollNanos - heldUntilNanos > 0) {
      arrivedNanos = lastPollNanos;
      if (filled && nowNanos - arrivedNanos > STALL_NANOS) {
        onBacklog(nowNanos);
      }
    }
  }

  /** Unread bytes may be waiting: a turn's reading ended at its limit, or reading was paused. */
  public void onBacklog(long nowNanos) {
    heldUntilNanos = nowNanos + (nowNanos - arrivedNanos > STALL_NANOS ? SETTLE_NANOS : 0);
  }

  public long arrivedNanos() {
    return arrivedNanos;
  }
}
