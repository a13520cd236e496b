package io.kestrel.agent.settings;

/**
 * Bounds for each of an agent's threads.
 *
 * @param maxInFlight of each class of request; the gates take their other sizes from it
 * @param queueDelayMillis the longest wait for a place in an overload
 * @param defaultPriority the DRMP of a request that has none: 0, the highest, to 15
 * @param watchdogSeconds Tw of RFC 3539
 * @param probeMillis between the DWRs that show whether a peer is held up; 0 for none
 */
public record Limits(
    int maxConnections,
    int maxInFlight,
    int queueDelayMillis,
    int defaultPriority,
    int watchdogSeconds,
    int probeMillis) {
  public static final Limits DEFAULT = new Limits(2048, 40_000, 100, 10, 30, 1000);

  public Limits {
    Checks.require(
        maxConnections > 0 && maxInFlight > 0 && queueDelayMillis > 0, "limits must be above 0");
    Checks.require(defaultPriority >= 0 && defaultPriority <= 15, "a priority is from 0 to 15");
    Checks.require(watchdogSeconds >= 6, "the watchdog needs at least 6 seconds");
    Checks.require(probeMillis >= 0, "probeMillis must be 0 or more");
  }

  public Limits withMaxInFlight(int places) {
    return new Limits(
        maxConnections, places, queueDelayMillis, defaultPriority, watchdogSeconds, probeMillis);
  }
}
