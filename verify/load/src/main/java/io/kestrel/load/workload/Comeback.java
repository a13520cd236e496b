package io.kestrel.load.workload;

/**
 * How far the return of all phones has come. Its times are those of the phones' clock.
 *
 * @param away the phones that have yet to attach
 * @param lastNanos from the beginning until the latest of them attached
 * @param idleNanos how long no phone will do anything
 */
public record Comeback(long away, long lastNanos, long idleNanos) {
  /** Of the phones of both. */
  public Comeback and(Comeback other) {
    return new Comeback(
        away + other.away,
        Math.max(lastNanos, other.lastNanos),
        Math.min(idleNanos, other.idleNanos));
  }
}
