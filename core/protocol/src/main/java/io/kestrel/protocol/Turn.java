package io.kestrel.protocol;

/**
 * When a write of the API arrived at its agent, so that it undoes none that arrived later. It needs
 * level 8.
 *
 * @param ticket 0 for a load's row or a swap's step. It names a request in its announcements.
 * @param ageMillis how long its agent had had the request when it sent this attempt
 * @param stamp the {@link ClusterClock}'s time at its arrival
 */
public record Turn(int ticket, int ageMillis, int flags, long stamp) {
  public static final Turn NONE = new Turn(0, 0, 0, ClusterClock.NONE);

  /** In an {@link Provision.Announce}, it asks others to wait. */
  public static final int PERSISTS = 1;

  /** It was ready within half a second of its arrival, so it may pass the writes that it races. */
  public static final int IN_TIME = 1 << 1;

  /** A replica of release 0.8.1 has put it off. Its entry is refused as a conflict. */
  public static final int DEFERRED = 1 << 2;

  private static final int FLAG_BITS = 3;
  private static final int MAX_AGE_MILLIS = -1 >>> FLAG_BITS;
  private static final long MILLI = 1_000_000;

  public static Turn of(long ticket, long ageNanos, int flags, long stamp) {
    return new Turn(
        (int) ticket | 1, Math.clamp(ageNanos / MILLI, 0, MAX_AGE_MILLIS), flags, stamp);
  }

  public static Turn unpack(long bits, long stamp) {
    int low = (int) bits;
    return new Turn(
        (int) (bits >>> Integer.SIZE), low >>> FLAG_BITS, low & (1 << FLAG_BITS) - 1, stamp);
  }

  public Turn withoutTicket() {
    return new Turn(0, ageMillis, flags, stamp);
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

  /** It arrived no sooner, if this attempt was sent no sooner than that. */
  public long earliestArrival(long sentNanos) {
    return sentNanos - (ageMillis + 1L) * MILLI;
  }

  /** It arrived no later, if this attempt had been sent by then. */
  public long latestArrival(long seenNanos) {
    return seenNanos - ageMillis * MILLI;
  }
}
