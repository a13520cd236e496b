package io.kestrel.diameter.peer;

/**
 * Tells whether a peer's messages are being held up on their way. They carry no time of sending,
 * but all that follows a DWA in a stream was sent after its DWR. It also decides when a DWR is due.
 */
final class Echo {
  /** The gap for a caller that wants no DWR of its own. */
  static final long ONLY_IN_DOUBT = Long.MAX_VALUE;

  private static final long PROMPT_NANOS = 500_000_000;

  /** A message is at most two such waits old, which is within the age of a retransmission. */
  private static final long LONGEST_NANOS = 30_000_000_000L;

  /** A peer that is heard, yet leaves a DWR unanswered for this long, may have dropped it. */
  private static final long REPEAT_NANOS = 5_000_000_000L;

  private int hopByHopId;
  private long awaitedSinceNanos;
  private long heardNanos;
  private long polledNanos;
  private long sentNanos;
  private boolean awaited;
  private boolean late;

  /** Whether a late DWA means anything. A script may read only when it awaits an answer. */
  private boolean watching;

  Echo(long nowNanos) {
    sentNanos = nowNanos;
    heardNanos = nowNanos;
    polledNanos = nowNanos;
  }

  /** Whether to send a DWR now, for a caller that wants one every {@code gapNanos}. */
  boolean isDue(long gapNanos, long nowNanos) {
    if (awaited) {
      // RFC 3539 3.4.1: one at a time. But only a DWA can end the doubt.
      return late && heardNanos - sentNanos > REPEAT_NANOS;
    }
    return late || nowNanos - sentNanos >= gapNanos;
  }

  /** Whether what arrives now may be of any age. */
  boolean isLost(long nowNanos) {
    return isOverdue(nowNanos, LONGEST_NANOS);
  }

  /** True from a sign of delay until a prompt DWA. */
  boolean isLate() {
    return late;
  }

  /** Judges the peer from now on, though it may never have been prompt. */
  void watch() {
    watching = true;
  }

  /** While our machine was frozen, the sender's TCP may have backed off. */
  void onPoll(long nowNanos) {
    late |= nowNanos - polledNanos > PROMPT_NANOS;
    polledNanos = nowNanos;
  }

  void onMessage(long arrivedNanos, long nowNanos) {
    heardNanos = nowNanos;
    // If we are slow to read, our window may have closed. The sender's backlog then looks new.
    late |= nowNanos - arrivedNanos > PROMPT_NANOS || isOverdue(nowNanos, PROMPT_NANOS);
  }

  void onRequest(int hopByHopId, long nowNanos) {
    awaitedSinceNanos = awaited ? awaitedSinceNanos : nowNanos;
    awaited = true;
    this.hopByHopId = hopByHopId;
    sentNanos = nowNanos;
  }

  void onAnswer(int hopByHopId, long nowNanos) {
    if (awaited && hopByHopId == this.hopByHopId) {
      awaited = false;
      boolean prompt = nowNanos - sentNanos <= PROMPT_NANOS;
      late &= !prompt;
      watching |= prompt;
    }
  }

  private boolean isOverdue(long nowNanos, long limitNanos) {
    return (watching || late) && awaited && nowNanos - awaitedSinceNanos > limitNanos;
  }
}
