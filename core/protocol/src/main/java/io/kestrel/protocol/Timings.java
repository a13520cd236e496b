package io.kestrel.protocol;

import static io.kestrel.codec.Invariant.check;

import java.time.Duration;

/**
 * Every protocol timer, derived from the longest round trip between two sites, and the relations
 * that must hold among them. All processes of a cluster must use one value.
 *
 * <p>Those up to {@link #electionNanos} decide only how soon a fault is worked around. Promises
 * rest on those after it, so none of them is derived from one before.
 */
public final class Timings {
  private static final long MS = 1_000_000;

  /** A longer gap between two turns of a thread was its own pause. */
  public static final long LONGEST_TURN_NANOS = 20 * MS;

  /** How often a shard runs its timers. */
  public static final long TICK_NANOS = 10 * MS;

  /**
   * Limits of a disk's mean flush. They are far apart, so that like disks never pass ownership
   * around.
   */
  public static final long SLOW_FLUSH_NANOS = 50 * MS;

  public static final long TOO_SLOW_FLUSH_NANOS = 150 * MS;

  /** How long a replica gathers the ends of notices for one entry. */
  public static final long GATHER_NANOS = 50 * MS;

  /** How finely an agent knows the age of a ULA or a notice that is on its way. */
  public static final long DELIVERY_MARK_NANOS = 250 * MS;

  /** At this age, it asks the transport whether the message has arrived. */
  public static final long DELIVERY_DOUBT_NANOS = 1000 * MS;

  /** A pause of a process, or jitter, of up to this much must not look like its death. */
  private static final long PAUSE_NANOS = 50 * MS;

  private static final long JITTER_NANOS = 20 * MS;

  /** A phone whose attach was refused tries again after T3411 (TS 24.301 10.2). */
  private static final long T3411_NANOS = 10_000 * MS;

  private static final long LEAST_ROUND_TRIP_NANOS = 60 * MS;

  /** Sites that are 60 ms apart by round trip, or closer. */
  public static final Timings DEFAULT = new Timings(LEAST_ROUND_TRIP_NANOS);

  private final long roundTripNanos;

  private Timings(long roundTripNanos) {
    this.roundTripNanos = roundTripNanos;
    check(
        lostNanos() > pulseNanos() + TICK_NANOS + PAUSE_NANOS + JITTER_NANOS,
        "a pause is not a loss");
    check(fadingNanos() > pulseNanos() + TICK_NANOS + JITTER_NANOS, "an idle link does not fade");
    check(suspectNanos() > 3 * heartbeatNanos(), "one late heartbeat avoids no link");
    check(
        electionNanos() > suspectNanos() + heartbeatNanos() + roundTripNanos,
        "the way through the third site is tried before an election");
    check(electionNanos() > lostNanos() + 2 * TICK_NANOS, "a takeover comes before an election");
    check(
        stragglerNanos() > 2 * roundTripNanos + stallNanos(),
        "a ULR that leaves a stalled site is no straggler");
    check(
        callNanos() > Math.max(electionNanos(), stallNanos()) + 10 * roundTripNanos,
        "a call outlasts an election, with its turns");
    check(
        answerNanos() > callNanos() + 2 * roundTripNanos,
        "the answer of a call that its agent still awaits may be written");
    check(quietNanos() > answerNanos() + deliveryNanos(), "quiet comes after the last delivery");
    check(
        deliveryNanos() > DELIVERY_DOUBT_NANOS + DELIVERY_MARK_NANOS,
        "a late delivery is noticed before its time is up");
    check(
        2 * SLOW_FLUSH_NANOS < TOO_SLOW_FLUSH_NANOS
            && TOO_SLOW_FLUSH_NANOS < loneStallNanos()
            && loneStallNanos() < stallNanos(),
        "a disk is slow, then too slow, then stalled");
    check(blockedNanos() > GATHER_NANOS + 4 * roundTripNanos, "a ULR outwaits a prompt cancel");
    check(
        2 * blockedNanos() + T3411_NANOS > quietNanos() + 4 * roundTripNanos,
        "the next try of a phone that a lost cancel has held up outwaits that cancel");
    check(
        callNanos() > blockedNanos() + 2 * roundTripNanos,
        "a ULR that has waited can still commit");
    check(
        callNanos() > keyLeaseNanos() + electionNanos() + 4 * roundTripNanos,
        "a change of keys outlasts an election and a lease");
    check(
        keyLeaseNanos() > lateNanos() && uselessNanos() > lateNanos(),
        "ownership leaves a site with slow links before they fail anything");
    check(
        relinkNanos() > 2 * uselessNanos() + suspectNanos(),
        "the slowest link answers a dial in time");
    check(retransmissionNanos() > failoverNanos(), "no retransmission is between the two rules");
    check(duplicateNanos() > retransmissionNanos(), "a retransmission is known as a duplicate");
  }

  public static Timings forRoundTrip(Duration roundTrip) {
    return new Timings(Math.max(roundTrip.toNanos(), LEAST_ROUND_TRIP_NANOS));
  }

  public long roundTripNanos() {
    return roundTripNanos;
  }

  /**
   * The start of the period that holds this time. A process's threads have one clock, so timers
   * that count from here ring together, and their heartbeats share packets.
   */
  public static long beatOf(long nowNanos, long periodNanos) {
    return nowNanos - Math.floorMod(nowNanos, periodNanos);
  }

  /** The gap between heartbeats on a link between two shards. */
  public long pulseNanos() {
    return 20 * MS;
  }

  /** The gap between heartbeats on an agent's links, and in the ownership log. */
  public long heartbeatNanos() {
    return 50 * MS;
  }

  /** A follower tells the other of this much silence, which it then knows by {@link #lostNanos}. */
  public long fadingNanos() {
    return lostNanos() - roundTripNanos / 2;
  }

  /** Two followers replace an owner whose links were silent for this long. TCP mends sooner. */
  public long lostNanos() {
    return 2 * roundTripNanos;
  }

  /** A link that came back from fading is lossy for this long, and gets a round trip more. */
  public long lossyNanos() {
    return 10_000 * MS;
  }

  /** A link that was silent for this long is avoided while there is another way. */
  public long suspectNanos() {
    return 200 * MS;
  }

  /** A flush that takes this long marks its disk as stalled, and an owner then resigns. */
  public long stallNanos() {
    return 300 * MS;
  }

  /** So does a wait this long, for one flush or two, while both other sites flush quickly. */
  public long loneStallNanos() {
    return 200 * MS;
  }

  /** An owner that was silent for this long is replaced, whatever its links say. */
  public long electionNanos() {
    return 280 * MS + 2 * roundTripNanos;
  }

  /** A round trip of this long is far more than the cluster file says. */
  public long farNanos() {
    return 2 * roundTripNanos + heartbeatNanos();
  }

  /** A link whose round trip stays above this is used only where there is no better way. */
  public long lateNanos() {
    return electionNanos();
  }

  /** A link with this round trip leaves a call no time, and counts as cut. */
  public long uselessNanos() {
    return callNanos() - 4 * roundTripNanos;
  }

  /** A ULR older than this may not replace a registration that was made after it arrived. */
  public long stragglerNanos() {
    return 380 * MS + 2 * roundTripNanos;
  }

  /** A backup ends with a round of reads, one in each partition, that takes no longer than this. */
  public long roundNanos() {
    return 260 * MS + 4 * roundTripNanos;
  }

  /** The least time between two steps of a SIM swap. No such round can fit both. */
  public long swapPauseNanos() {
    return roundNanos() + PAUSE_NANOS;
  }

  /**
   * A retransmitted request may not undo a registration that is younger than this. A peer fails
   * over after up to two watchdog periods (RFC 3539 3.4.1), which is 64 s by default.
   */
  public long retransmissionNanos() {
    return 70_000 * MS;
  }

  /** No peer fails over later than this, so a ULR that is known to be older is refused. */
  public long failoverNanos() {
    return 66_000 * MS;
  }

  /**
   * After this long, a ULR with a known End-to-End id and no T flag is a new one. Ids are unique
   * for 4 minutes (RFC 6733 3), and the difference covers the way into the log.
   */
  public long duplicateNanos() {
    return 232_000 * MS;
  }

  /**
   * A replica that was current this recently authenticates without asking. So a change of keys
   * waits this long for a site that is suspended.
   */
  public long keyLeaseNanos() {
    return 280 * MS + 6 * roundTripNanos;
  }

  /**
   * A process that resumes with its links closed has had an answer to a dial in this time, unless
   * it is cut off. TCP and TLS each take a round trip.
   */
  public long relinkNanos() {
    return 2 * callNanos();
  }

  /**
   * From that answer to the first announcement on a link with this round trip. The other end's own
   * dial may be half a second behind.
   */
  public long restOfLinkingNanos(long seenRoundTripNanos) {
    return 2 * Math.min(seenRoundTripNanos, uselessNanos()) + 500 * MS;
  }

  /** A node answers every call within this time of the request's arrival at the agent. */
  public long callNanos() {
    return 280 * MS + stragglerNanos() + 12 * roundTripNanos;
  }

  /** A ULR waits this long for the answer to a notice that its MME was sent by another route. */
  public long blockedNanos() {
    return 520 * MS + 12 * roundTripNanos;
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
