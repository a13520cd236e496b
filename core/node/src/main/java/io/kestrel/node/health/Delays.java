package io.kestrel.node.health;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Counter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * How long flushes and round trips have lately taken, for the alarms. See journal/grey-alarms.md.
 */
final class Delays {
  private static final int WINDOWS = 15;
  private static final long MILLISECOND = 1_000_000;

  /** The mean that a third of the last windows reached. A narrow link's queue comes and goes. */
  private static final class Trend {
    private final long[] means = new long[WINDOWS];
    private int oldest;
    private long nanosBefore;
    private long countBefore;

    void endWindow(long totalNanos, long totalCount) {
      means[oldest] = (totalNanos - nanosBefore) / Math.max(1, totalCount - countBefore);
      oldest = (oldest + 1) % WINDOWS;
      nanosBefore = totalNanos;
      countBefore = totalCount;
    }

    long nanos() {
      return Arrays.stream(means).sorted().toArray()[WINDOWS - WINDOWS / 3];
    }
  }

  private final Context context;
  private final Trend flushes = new Trend();
  private final Trend[] roundTrips = new Trend[Endpoint.SITES];

  Delays(Context context) {
    this.context = context;
    Arrays.setAll(roundTrips, _ -> new Trend());
  }

  void endWindow(long[] echoNanos, long[] echoes) {
    flushes.endWindow(context.total(Stat.FLUSH_NANOS), context.total(Stat.FLUSHES));
    for (int site = 0; site < Endpoint.SITES; site++) {
      roundTrips[site].endWindow(echoNanos[site], echoes[site]);
    }
  }

  List<Counter> counters() {
    List<Counter> counters = new ArrayList<>();
    counters.add(new Counter("flush_millis", flushes.nanos() / MILLISECOND));
    int slowLinks = 0;
    for (int site = 0; site < Endpoint.SITES; site++) {
      long nanos = roundTrips[site].nanos();
      counters.add(new Counter("site" + (site + 1) + "_round_trip_millis", nanos / MILLISECOND));
      slowLinks |= nanos >= context.timings.farNanos() ? 1 << site : 0;
    }
    counters.add(new Counter("slow_links", slowLinks));
    return counters;
  }
}
