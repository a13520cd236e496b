package io.kestrel.protocol;

/**
 * How long before it reached its agent a peer's request may have been sent. A request that may be
 * old must not undo what has happened since.
 *
 * @param mayBeACopy whether it has the T flag, or its connection was held up
 * @param heldUpNanos its greatest age if it has no T flag, and else {@link #UNKNOWN}
 */
public record Age(boolean mayBeACopy, long heldUpNanos) {
  private static final long UNKNOWN = -1;

  public static final Age PROMPT = new Age(false, UNKNOWN);
  public static final Age RETRANSMITTED = new Age(true, UNKNOWN);

  public static Age heldUp(long nanos) {
    return new Age(true, Math.max(0, nanos));
  }

  public static Age of(Request.Retransmitted copy) {
    return copy.heldUpNanos() > 0 ? heldUp(copy.heldUpNanos()) : RETRANSMITTED;
  }

  public boolean isHeldUp() {
    return heldUpNanos != UNKNOWN;
  }

  /** The request in the form that tells a shard of this age. A ULR has its own T flag. */
  public Request mark(Request request) {
    if (isHeldUp() && request instanceof Request.UpdateLocation update) {
      return new Request.HeldUp(heldUpNanos, update);
    }
    return mayBeACopy && request instanceof PeerReport report && report.mayUndoLaterNews()
        ? new Request.Retransmitted(report, isHeldUp() ? Math.max(1, heldUpNanos) : 0)
        : request;
  }
}
