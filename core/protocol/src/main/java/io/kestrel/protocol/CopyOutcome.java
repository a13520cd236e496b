package io.kestrel.protocol;

/**
 * How one copy of a {@link Notice} ended. After all but {@link #UNDELIVERED}, it can no longer
 * reach its peer.
 */
public enum CopyOutcome {
  /** The peer has acted on it, or does not know the subscriber. */
  ACCEPTED,
  /** The peer will never act on it, so it is given up. */
  REJECTED,
  /** The peer has not acted on it, and is asked again later. */
  REFUSED,
  /** It was not written to any connection, and never will be. */
  UNWRITTEN,
  /** Its time is up. Only the log decides this. */
  UNANSWERED,
  /** Another host has answered. The copy may have been passed on too, so it stays live. */
  UNDELIVERED,
  /** Unwritten, as every copy will be while its IMSI is routed to another HSS. */
  HELD,
  /** From level 10, the refusal of an RTR that only asks for a later try. */
  BUSY;

  public boolean endsDebt() {
    return this == ACCEPTED || this == REJECTED;
  }
}
