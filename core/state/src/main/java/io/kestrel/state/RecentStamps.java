package io.kestrel.state;

import io.kestrel.protocol.ClusterClock;
import io.kestrel.protocol.Digits;
import java.util.ArrayDeque;
import java.util.Deque;

/** The {@link ClusterClock}'s times at which the last writes to take effect had arrived. */
public final class RecentStamps {
  public static final long NOT_OVERTAKEN = Long.MAX_VALUE;

  private static final int ALWAYS_REMEMBERED = 128;
  private static final int MOST_REMEMBERED = 8192;

  /** Longer than a race takes, so that a load's rows do not push its stamps out. */
  private static final long KEPT_NANOS = 5_000_000_000L;

  private record Write(long key, long stamp, long index, long seenNanos) {}

  private final Deque<Write> writes = new ArrayDeque<>();
  private long beganNanos;
  private long forgottenStamp;
  private long forgottenIndex;

  void begin(long nowNanos) {
    beganNanos = nowNanos;
  }

  void add(long key, long stamp, long index, long nowNanos) {
    writes.add(new Write(key, stamp, index, nowNanos));
    forgetOld(nowNanos);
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
   * @param arrivedNanos it arrived no sooner, by this replica's clock
   * @param earlierIndex the entries up to here are known to have come before it
   */
  public long overtakenAfter(long key, long stamp, long arrivedNanos, long earlierIndex) {
    if (stamp == ClusterClock.NONE) {
      return NOT_OVERTAKEN;
    }
    if (arrivedNanos - beganNanos < 0
        || (forgottenIndex > earlierIndex && forgottenStamp > stamp)) {
      return earlierIndex;
    }
    for (Write write : writes) {
      if (write.index > earlierIndex
          && write.stamp > stamp
          && (key == Digits.NONE || key == write.key)) {
        return write.index - 1;
      }
    }
    return NOT_OVERTAKEN;
  }
}
