package io.kestrel.state;

import io.kestrel.protocol.ClusterClock;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Turn;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When the last writes to take effect had arrived at their agents. It is no part of the replicated
 * state. Whatever it lacks only makes a write yield.
 */
public final class RecentStamps {
  public static final long NOT_OVERTAKEN = Long.MAX_VALUE;

  private static final int ALWAYS_REMEMBERED = 128;
  private static final int MOST_REMEMBERED = 8192;

  /** Longer than a race takes, so that a load's rows do not push its stamps out. */
  private static final long KEPT_NANOS = 5_000_000_000L;

  /**
   * Stamps mislead while an agent has yet to hear the cluster's time. So a write also counts as
   * later if this replica's own clock says so by this much.
   */
  public static final long SURELY_LATER_NANOS = 450_000_000;

  private record Write(long key, long stamp, long index, long arrivedNanos, long seenNanos) {}

  public final OpenWrites open = new OpenWrites();

  private final Deque<Write> writes = new ArrayDeque<>();
  private long beganNanos;
  private long forgottenStamp;
  private long forgottenIndex;

  /** The state has just been loaded, from entries whose times this replica does not know. */
  public void begin(long nowNanos) {
    beganNanos = nowNanos;
    writes.clear();
  }

  void add(long key, Turn turn, long index, long nowNanos) {
    if (turn.isStamped()) {
      writes.add(
          new Write(key, turn.stamp(), index, open.latestArrival(key, turn, nowNanos), nowNanos));
      forgetOld(nowNanos);
    }
  }

  public void forgetOld(long nowNanos) {
    while (writes.size() > MOST_REMEMBERED
        || (writes.size() > ALWAYS_REMEMBERED
            && nowNanos - writes.element().seenNanos > KEPT_NANOS)) {
      Write oldest = writes.remove();
      forgottenStamp = Math.max(forgottenStamp, oldest.stamp);
      forgottenIndex = oldest.index;
    }
  }

  /**
   * The last entry before a write that may have arrived later than this one took effect.
   *
   * @param key or none, for the writes of every key
   * @param stamp by the {@link ClusterClock}
   * @param arrivedNanos it arrived no sooner, by this replica's clock
   * @param earlierIndex the entries up to here are known to have come before it
   * @param slackNanos how much later by that clock a write with an earlier stamp may have arrived
   */
  public long overtakenAfter(
      long key, long stamp, long arrivedNanos, long earlierIndex, long slackNanos) {
    if (arrivedNanos - beganNanos < 0
        || (forgottenIndex > earlierIndex && forgottenStamp > stamp)) {
      return earlierIndex;
    }
    for (Write write : writes) {
      if (write.index > earlierIndex
          && (key == Digits.NONE || key == write.key)
          && write.stamp != stamp
          && (write.stamp > stamp || write.arrivedNanos - arrivedNanos > slackNanos)) {
        return write.index - 1;
      }
    }
    return NOT_OVERTAKEN;
  }
}
