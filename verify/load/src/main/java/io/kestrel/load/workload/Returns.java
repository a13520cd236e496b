package io.kestrel.load.workload;

import io.kestrel.codec.Endpoint;
import io.kestrel.load.workload.Setbacks.Cause;
import io.kestrel.load.workload.Setbacks.Timer;
import java.util.Arrays;

/** Some phones that have come back, and what had held them up. */
public final class Returns {
  private final long[] bySite = new long[Endpoint.SITES];
  private final long[] byCause = new long[Cause.values().length];
  private final long[] waits = new long[Timer.values().length];
  private double seconds;

  void add(int site, int setbacks, long afterNanos) {
    bySite[site]++;
    byCause[Setbacks.cause(setbacks)]++;
    for (int timer = 0; timer < waits.length; timer++) {
      waits[timer] += Setbacks.waits(setbacks, timer);
    }
    seconds += afterNanos / 1e9;
  }

  public Returns add(Returns other) {
    Arrays.setAll(bySite, i -> bySite[i] + other.bySite[i]);
    Arrays.setAll(byCause, i -> byCause[i] + other.byCause[i]);
    Arrays.setAll(waits, i -> waits[i] + other.waits[i]);
    seconds += other.seconds;
    return this;
  }

  public long phones() {
    return Arrays.stream(bySite).sum();
  }

  /** Those that this site registered. */
  public long at(int site) {
    return bySite[site];
  }

  /** Those whose last failure had this cause. */
  public long after(Cause cause) {
    return byCause[cause.ordinal()];
  }

  public long waits(Timer timer) {
    return waits[timer.ordinal()];
  }

  /** How long they were away, all together. */
  public double seconds() {
    return seconds;
  }
}
