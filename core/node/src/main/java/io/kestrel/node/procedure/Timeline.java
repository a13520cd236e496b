package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Dating;
import io.kestrel.state.entry.EntryTimes;

/** How far this replica had applied at moments of the recent past. */
public final class Timeline implements Dating {
  private final Context context;
  private final Timings timings;
  private int servingSites;
  private final Marks fine;
  private final Marks coarse;
  private final Marks latest;
  private long retransmissionIndex;
  private long quietIndex;
  private long expiredIndex;

  public Timeline(Context context) {
    this.context = context;
    timings = context.timings;
    servingSites = 1 << context.site();
    fine = new Marks(1200, timings.retransmissionNanos() + 2 * timings.callNanos());
    latest = new Marks(32, 16 * Timings.TICK_NANOS);
    coarse = new Marks(128, timings.duplicateNanos() * 11 / 10);
  }

  /** {@code sites} has a bit for each site that may be given the notices of the next entries. */
  public void tick(long appliedIndex, int sites) {
    servingSites = sites;
    long nowNanos = context.nowNanos();
    latest.mark(nowNanos, appliedIndex);
    if (fine.mark(nowNanos, appliedIndex)) {
      raise(
          fine.indexAt(nowNanos - timings.retransmissionNanos()),
          fine.indexAt(nowNanos - timings.quietNanos()));
      if (coarse.mark(nowNanos, appliedIndex)) {
        expiredIndex = coarse.indexAt(nowNanos - timings.duplicateNanos());
      }
    }
  }

  @Override
  public long nowNanos() {
    return context.nowNanos();
  }

  @Override
  public void stamp(byte[] bytes, int commandOffset, long bornNanos) {
    boolean stale = context.nanosSince(bornNanos) > timings.stragglerNanos();
    EntryTimes.write(
        bytes,
        commandOffset,
        fine.indexAt(bornNanos),
        stale,
        retransmissionIndex,
        quietIndex,
        expiredIndex,
        servingSites);
  }

  /** A replica has no marks from before its start, but others have put theirs into the log. */
  @Override
  public void learn(Applying entry, boolean hasOwnDate) {
    raise(hasOwnDate ? 0 : entry.retransmissionIndex(), entry.quietIndex());
  }

  private void raise(long retransmission, long quiet) {
    retransmissionIndex = Math.max(retransmissionIndex, retransmission);
    quietIndex = Math.max(quietIndex, quiet);
  }

  long retransmissionIndex() {
    return retransmissionIndex;
  }

  long quietIndex() {
    return quietIndex;
  }

  long indexAt(long nanos) {
    long index = latest.indexAt(nanos);
    return index > 0 ? index : fine.indexAt(nanos);
  }

  /** A ring of times and indexes, evenly spread over a span. */
  private static final class Marks {
    private static final int RECENT_MARKS = 2;

    private final long gapNanos;
    private final long[] times;
    private final long[] indexes;
    private long marks;

    // The last mark, which is the one that most requests need.
    private long lastNanos;
    private long lastIndex;

    // The one before, for a request that came through the other site.
    private long priorNanos;
    private long priorIndex;

    Marks(int count, long spanNanos) {
      gapNanos = spanNanos / count;
      times = new long[count];
      indexes = new long[count];
    }

    /** Returns whether it was time for a mark. */
    boolean mark(long nowNanos, long appliedIndex) {
      if (marks > 0 && nowNanos - lastNanos < gapNanos) {
        return false;
      }
      int at = placeOf(marks++);
      times[at] = nowNanos;
      indexes[at] = appliedIndex;
      priorNanos = lastNanos;
      priorIndex = lastIndex;
      lastNanos = nowNanos;
      lastIndex = appliedIndex;
      return true;
    }

    /** An index that was committed by the given time. Too low is always safe. */
    long indexAt(long nanos) {
      if (lastNanos - nanos <= 0) {
        return lastIndex;
      }
      return marks > 1 && priorNanos - nanos <= 0 ? priorIndex : search(nanos);
    }

    private long search(long nanos) {
      long found = 0;
      long low = Math.max(0, marks - times.length);
      long high = marks - 1;
      // Most times are of a moment ago, and a search from the middle would miss the cache at each
      // step.
      if (high - RECENT_MARKS > low && times[placeOf(high - RECENT_MARKS)] - nanos <= 0) {
        low = high - RECENT_MARKS;
      }
      while (low <= high) {
        long middle = (low + high) >>> 1;
        if (times[placeOf(middle)] - nanos <= 0) {
          found = indexes[placeOf(middle)];
          low = middle + 1;
        } else {
          high = middle - 1;
        }
      }
      return found;
    }

    private int placeOf(long mark) {
      return (int) (mark % times.length);
    }
  }
}
