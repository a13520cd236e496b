package io.kestrel.protocol;

/**
 * Tells the replicas when a write of the API arrived, so that rivals take effect in that order. It
 * needs level 8.
 *
 * @param ticket the same in all attempts of one request, or 0 if it takes no turn
 * @param ageMillis how long its agent had had the request when it sent this attempt
 * @param stamp the {@link ClusterClock}'s time at its arrival. A load's rows and a swap's first
 *     steps have it and an age, but no ticket: they wait for earlier writes, and none waits for
 *     them.
 */
public record Turn(int ticket, int ageMillis, int flags, long stamp) {
  public static final Turn NONE = new Turn(0, 0, 0, ClusterClock.NONE);

  /** It tries again if it loses, so later writes wait for it. */
  public static final int PERSISTS = 1;

  /** It has lost a race that it entered in time. */
  public static final int RACED = 1 << 1;

  /** Its replica knows of an earlier write that still waits. It is refused as a conflict. */
  public static final int DEFERRED = 1 << 2;

  private static final int FLAG_BITS = 3;
  private static final int MAX_AGE_MILLIS = -1 >>> FLAG_BITS;
  private static final long MILLI = 1_000_000;

  public static Turn of(long ticket, long ageNanos, int flags, long stamp) {
    return new Turn(
        (int) ticket | 1, Math.clamp(ageNanos / MILLI, 0, MAX_AGE_MILLIS), flags, stamp);
  }

  public static Turn withoutTicket(long ageNanos, long stamp) {
    return new Turn(0, of(0, ageNanos, 0, stamp).ageMillis, 0, stamp);
  }

  public static Turn unpack(long bits, long stamp) {
    int low = (int) bits;
    return new Turn(
        (int) (bits >>> Integer.SIZE), low >>> FLAG_BITS, low & (1 << FLAG_BITS) - 1, stamp);
  }

  /** All but the stamp. */
  public long pack() {
    return (long) ticket << Integer.SIZE | (long) ageMillis << FLAG_BITS | flags;
  }

  public boolean isNone() {
    return ticket == 0;
  }

  public boolean isStamped() {
    return stamp != ClusterClock.NONE;
  }

  public boolean has(int flag) {
    return (flags & flag) != 0;
  }

  public Turn with(int flag) {
    return new Turn(ticket, ageMillis, flags | flag, stamp);
  }

  /** It arrived no sooner, if this attempt was sent no sooner than that. */
  public long earliestArrival(long sentNanos) {
    return sentNanos - (ageMillis + 1L) * MILLI;
  }

  /** It arrived no later, if this attempt had been sent by then. */
  public long latestArrival(long seenNanos) {
    return seenNanos - ageMillis * MILLI;
  }
}
