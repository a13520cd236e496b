package io.kestrel.agent.overload;

/** One host's share of the load. */
public final class Sender {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final long BURST_NANOS = SECOND_NANOS / 10;

  final OverloadReport report;
  int authenticationsInFlight;
  int othersInFlight;
  private long paidUntilNanos;

  public Sender(long nowNanos) {
    paidUntilNanos = nowNanos;
    report = new OverloadReport(nowNanos);
  }

  /** Counts a request, unless it is beyond the rate. A rate of 0 is no limit. */
  boolean isWithin(int perSecond, long nowNanos) {
    if (perSecond == 0) {
      return true;
    }
    long debtNanos = Math.max(0, paidUntilNanos - nowNanos);
    if (debtNanos > BURST_NANOS) {
      return false;
    }
    paidUntilNanos = nowNanos + debtNanos + SECOND_NANOS / perSecond;
    return true;
  }
}
