package io.kestrel.agent.overload;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import java.util.function.LongSupplier;

/**
 * What one host is asked to withhold, by the loss algorithm of DOIC (RFC 7683).
 *
 * <p>All agents have one name, and the host keeps whichever of their reports has the highest
 * number. So a report is numbered by the time of day plus a lead for each percent, and the most
 * overloaded agent's stands.
 */
final class OverloadReport {
  private static final long PERIOD_NANOS = 250_000_000;
  private static final int VALIDITY_SECONDS = 2;
  private static final long VALIDITY_NANOS = VALIDITY_SECONDS * 1_000_000_000L;
  private static final int MAX_PERCENT = 95;
  private static final long LEAD_MILLIS_PER_PERCENT = 25;
  private static final long LOSS_ALGORITHM = 1;
  private static final byte[] FEATURES =
      new MessageWriter()
          .beginGroup(Avp.OC_SUPPORTED_FEATURES)
          .putInt64(Avp.OC_FEATURE_VECTOR, LOSS_ALGORITHM)
          .endGroup()
          .toBytes();
  private static final int HOST_REPORT = 0;
  private static final int REALM_REPORT = 1;

  private long periodStartNanos;
  private int offered;
  private int refused;
  private int percent;
  private long sequence;
  private long endingUntilNanos;

  OverloadReport(long nowNanos) {
    periodStartNanos = nowNanos;
    endingUntilNanos = nowNanos;
  }

  /**
   * Counts a request that offered DOIC.
   *
   * @param wallMillis numbers the reports, which must rise across agents and restarts (5.2.1.4)
   */
  void count(boolean admitted, long nowNanos, LongSupplier wallMillis) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      // A steeper fall would need a lower number than the last.
      long least = percent - elapsedNanos / 1_000_000 / LEAD_MILLIS_PER_PERCENT;
      int next = (int) Math.max(least, elapsedNanos > VALIDITY_NANOS ? 0 : nextPercent());
      if (next > 0 || percent > 0) {
        sequence = Math.max(sequence + 1, wallMillis.getAsLong() + next * LEAD_MILLIS_PER_PERCENT);
        endingUntilNanos = nowNanos + VALIDITY_NANOS;
      }
      percent = next;
      periodStartNanos = nowNanos;
      offered = 0;
      refused = 0;
    }
    offered++;
    refused += admitted ? 0 : 1;
  }

  boolean isInForce() {
    return percent > 0;
  }

  static void putFeatures(MessageWriter out) {
    out.putEncoded(FEATURES);
  }

  void put(MessageWriter out, boolean hostRouted, long nowNanos) {
    putFeatures(out);
    if (nowNanos - endingUntilNanos < 0) {
      out.beginGroup(Avp.OC_OLR)
          .putInt64(Avp.OC_SEQUENCE_NUMBER, sequence)
          .putInt32(Avp.OC_REPORT_TYPE, hostRouted ? HOST_REPORT : REALM_REPORT)
          .putInt32(Avp.OC_REDUCTION_PERCENTAGE, percent)
          .putInt32(Avp.OC_VALIDITY_DURATION, percent == 0 ? 0 : VALIDITY_SECONDS)
          .endGroup();
    }
  }

  /**
   * A tenth more may come than we have taken. So a few refusals go on while the overload lasts, and
   * keep the report steady. With none, half as much again may come.
   */
  private int nextPercent() {
    long passing = 100L - percent;
    passing =
        refused == 0
            ? passing * 3 / 2 + 5
            : Math.ceilDiv(passing * (offered - refused) * 11, 10L * offered);
    return Math.clamp(100 - passing, 0, MAX_PERCENT);
  }
}
