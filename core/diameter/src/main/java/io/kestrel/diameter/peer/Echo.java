package io.kestrel.diameter.peer;

/**
 * Tells whether a peer's messages are being held up on their way. They carry no time of sending,
 * but all that follows an answer in a stream was sent after its request. So any answer is a probe,
 * and a DWR is due only when none has come lately.
 */
final class Echo {
  /** The gap for a caller that wants no DWR of its own. */
  static final long ONLY_IN_DOUBT = Long.MAX_VALUE;

  /** An answer is prompt if it takes no more than this beyond the peer's fastest DWA. */
  private static final long PROMPT_NANOS = 500_000_000;

  /** A DWA that takes longer is never taken for the peer's usual pace. */
  private static final long SLOWEST_USUAL_NANOS = 1_500_000_000;

  /** A message is at most two such waits old, which is within the age of a retransmission. */
  private static final long LONGEST_NANOS = 30_000_000_000L;

  /** A peer that is heard, yet leaves a DWR unanswered for this long, may have dropped it. */
  private static final long REPEAT_NANOS = 5_000_000_000L;

  /** The least Tw of RFC 3539 3.4.1. */
  private static final long STRICT_GAP_NANOS = 6_000_000_000L;

  /** How old a message of a strict peer may be, and still count as new. */
  private static final long STRICT_AGE_NANOS = 1_500_000_000;

  private int hopByHopId;
  private long awaitedSinceNanos;
  private long heardNanos;
  private long polledNanos;
  private long sentNanos;
  private long echoNanos;
  private long fastestNanos = Long.MAX_VALUE;
  private boolean awaited;
  private boolean late;
  private boolean strict;

  /** Whether a late DWA means anything. A script may read only when it awaits an answer. */
  private boolean watching;

  Echo(long nowNanos) {
    sentNanos = nowNanos;
    heardNanos = nowNanos;
    polledNanos = nowNanos;
    echoNanos = nowNanos;
  }

  /** A strict peer gets no DWR within 6 s of the last, so its messages are often of unknown age. */
  void setStrict(boolean strict) {
    this.strict = strict;
  }

  /** Whether to send a DWR now, for a caller that wants an answer every {@code gapNanos}. */
  boolean isDue(long gapNanos, long nowNanos) {
    if (strict && nowNanos - sentNanos < STRICT_GAP_NANOS) {
      return false;
    }
    if (awaited) {
      // RFC 3539 3.4.1: one at a time. But only an answer can end the doubt.
      return late && heardNanos - sentNanos > REPEAT_NANOS;
    }
    return late || Math.min(nowNanos - sentNanos, nowNanos - echoNanos) >= gapNanos;
  }

  /** Whether what arrives now may be of any age. */
  boolean isLost(long nowNanos) {
    return isOverdue(nowNanos, LONGEST_NANOS);
  }

  /** True from a sign of delay until a prompt answer. */
  boolean isLate() {
    return late;
  }

  /** Whether what arrives now may be old, with or without a sign of that. */
  boolean isInDoubt(long nowNanos) {
    return late || (strict && nowNanos - echoNanos > STRICT_AGE_NANOS);
  }

  /** When the last request left that has been answered. Nothing that arrives is older. */
  long echoNanos() {
    return echoNanos;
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
    late |= nowNanos - arrivedNanos > PROMPT_NANOS || isOverdue(nowNanos, promptNanos());
  }

  void onWatchdogRequest(int hopByHopId, long nowNanos) {
    awaitedSinceNanos = awaited ? awaitedSinceNanos : nowNanos;
    awaited = true;
    this.hopByHopId = hopByHopId;
    sentNanos = nowNanos;
  }

  void onWatchdogAnswer(int hopByHopId, long nowNanos) {
    if (awaited && hopByHopId == this.hopByHopId) {
      awaited = false;
      watching |= onAnswer(sentNanos, nowNanos);
      if (nowNanos - sentNanos <= SLOWEST_USUAL_NANOS) {
        fastestNanos = Math.min(fastestNanos, nowNanos - sentNanos);
      }
    }
  }

  /** The peer has answered a request of any kind. Returns whether that was prompt. */
  boolean onAnswer(long requestNanos, long nowNanos) {
    echoNanos = requestNanos - echoNanos > 0 ? requestNanos : echoNanos;
    boolean prompt = nowNanos - requestNanos <= promptNanos();
    late &= !prompt;
    return prompt;
  }

  private long promptNanos() {
    return PROMPT_NANOS + (fastestNanos == Long.MAX_VALUE ? 0 : fastestNanos);
  }

  private boolean isOverdue(long nowNanos, long limitNanos) {
    return (watching || late)
        && awaited
        && Math.min(nowNanos - awaitedSinceNanos, nowNanos - echoNanos) > limitNanos;
  }
}
