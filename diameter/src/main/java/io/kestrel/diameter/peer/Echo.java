package io.kestrel.diameter.peer;

/**
 * Tells whether a peer's messages are being held up on their way. They carry no time of sending,
 * but all that follows a DWA was sent after its DWR.
 */
final class Echo {
  private static final long PROMPT_NANOS = 500_000_000;

  private int hopByHopId;
  private long sentNanos;
  private boolean awaited;
  private boolean late;

  Echo(long nowNanos) {
    sentNanos = nowNanos - PROMPT_NANOS;
  }

  /** Whether a DWR may be sent, without a flood of them. */
  boolean isRested(long nowNanos) {
    return !awaited && nowNanos - sentNanos >= PROMPT_NANOS;
  }

  /** Whether the DWA should have come before a message that arrived at this time. */
  boolean isOverdue(long arrivedNanos) {
    return awaited && arrivedNanos - sentNanos > PROMPT_NANOS;
  }

  /** True from an overdue DWA until a prompt one. */
  boolean isLate() {
    return late;
  }

  /** A DWR that replaces an unanswered one shows that the peer is late. */
  void onRequest(int hopByHopId, long nowNanos) {
    late = awaited;
    awaited = true;
    this.hopByHopId = hopByHopId;
    sentNanos = nowNanos;
  }

  void onAnswer(int hopByHopId) {
    if (hopByHopId == this.hopByHopId) {
      awaited = false;
      late = false;
    }
  }
}
