package io.kestrel.protocol;

import java.time.Duration;

/**
 * Every protocol timer, derived from the longest round trip between two sites. All processes of a
 * cluster must use one value.
 */
public record Timings(long roundTripNanos) {
  private static final long MS = 1_000_000;

  /** Sites that are 60 ms apart by round trip, or closer. */
  public static final Timings DEFAULT = new Timings(60 * MS);

  public static Timings forRoundTrip(Duration roundTrip) {
    return new Timings(Math.max(roundTrip.toNanos(), DEFAULT.roundTripNanos));
  }

  /** The gap between heartbeats, on links and in the ownership log. */
  public long heartbeatNanos() {
    return 50 * MS;
  }

  /** A link that was silent for this long is avoided while there is another way. */
  public long suspectNanos() {
    return 200 * MS;
  }

  /** An owner that was silent for this long is replaced. */
  public long electionNanos() {
    return 280 * MS + 2 * roundTripNanos;
  }

  /** A ULR older than this may not replace a registration that was made after it arrived. */
  public long stragglerNanos() {
    return 380 * MS + 2 * roundTripNanos;
  }

  /**
   * A retransmitted request may not undo a registration that is younger than this. A peer fails
   * over after up to two watchdog periods (RFC 3539 3.4.1), which is 64 s by default.
   */
  public long retransmissionNanos() {
    return 70_000 * MS;
  }

  /**
   * After this long, a ULR with a known End-to-End id and no T flag is a new one. Ids are unique
   * for 4 minutes (RFC 6733 3), and the difference covers the way into the log.
   */
  public long duplicateNanos() {
    return 232_000 * MS;
  }

  /** A node answers every call within this time of the request's arrival at the agent. */
  public long callNanos() {
    return electionNanos() + stragglerNanos() + 10 * roundTripNanos;
  }

  /** A successful ULA or a notice is written within this time of its cause, or never. */
  public long answerNanos() {
    return callNanos() + 380 * MS + 2 * roundTripNanos;
  }

  /** A connection ends when a ULA or a notice has been on its way for this long. */
  public long deliveryNanos() {
    return 8000 * MS;
  }

  /** The ULA or notice of an entry this old has arrived, or never will. */
  public long quietNanos() {
    return answerNanos() + deliveryNanos() + 2000 * MS;
  }
}
