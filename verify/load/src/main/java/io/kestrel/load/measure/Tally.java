package io.kestrel.load.measure;

import org.HdrHistogram.Histogram;

/** How the requests of one kind ended. One thread uses it at a time. */
public final class Tally {
  /** Waits that are longer count as this long. */
  private static final long MAX_MICROS = 100_000_000;

  private final Histogram waitsMicros = new Histogram(MAX_MICROS, 2);
  private long failed;
  private long onTime;

  /**
   * The figures of a tally. The waits are those of all requests, until their answer or failure.
   *
   * @param onTime succeeded within the target, and was never refused
   */
  public record Summary(
      long count,
      long failed,
      long onTime,
      double p50Millis,
      double p99Millis,
      double p999Millis,
      double maxMillis) {

    public double onTimeShare() {
      return count == 0 ? 0 : (double) onTime / count;
    }
  }

  public void add(long waitNanos, boolean success, boolean inTime) {
    waitsMicros.recordValue(Math.clamp(waitNanos / 1000, 0, MAX_MICROS));
    failed += success ? 0 : 1;
    onTime += inTime ? 1 : 0;
  }

  public Tally add(Tally other) {
    waitsMicros.add(other.waitsMicros);
    failed += other.failed;
    onTime += other.onTime;
    return this;
  }

  public Summary summary() {
    return new Summary(
        waitsMicros.getTotalCount(),
        failed,
        onTime,
        millis(50),
        millis(99),
        millis(99.9),
        millis(100));
  }

  private double millis(double percentile) {
    return waitsMicros.getValueAtPercentile(percentile) / 1000.0;
  }
}
