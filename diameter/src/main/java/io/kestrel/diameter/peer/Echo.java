package io.kestrel.diameter.peer;

/**
 * Tells whether a peer's messages are being held up on their way. They carry no time of sending,
 * but all that follows a DWA in a stream was sent after its DWR.
 */
final class Echo {
  private static final long PROMPT_NANOS = 500_000_000;

  /** A message is at most two such waits old, which is within the age of a retransmission. */
  private static final long LONGEST_NANOS = 30_000_000_000L;

  private int hopByHopId;
  private long sentNanos;
  private boolean awaited;
  private boolean late;

  Echo(long nowNanos) {
    sentNanos = nowNanos - PROMPT_NANOS;
  }

  boolean isAwaited() {
    return awaited;
  }

  /** Whether another DWR would not make a flood of them. */
  boolean isRested(long nowNanos) {
    return nowNanos - sentNanos >= PROMPT_NANOS;
  }

  /** Whether what arrives now may be of any age. */
  boolean isLost(long nowNanos) {
    return awaited && nowNanos - sentNanos > LONGEST_NANOS;
  }

  /** True from a sign of delay until a prompt DWA. */
  boolean isLate() {
    return late;
  }

  void onMessage(long arrivedNanos, long nowNanos) {
    // If we are slow to read, our window may have closed. The sender's backlog then looks new.
    late |=
        nowNanos - arrivedNanos > PROMPT_NANOS || (awaited && nowNanos - sentNanos > PROMPT_NANOS);
  }

  void onRequest(int hopByHopId, long nowNanos) {
    awaited = true;
    this.hopByHopId = hopByHopId;
    sentNanos = nowNanos;
  }

  void onAnswer(int hopByHopId, long nowNanos) {
    if (awaited && hopByHopId == this.hopByHopId) {
      awaited = false;
      late = nowNanos - sentNanos > PROMPT_NANOS;
    }
  }
}
