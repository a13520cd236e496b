package io.kestrel.raft;

/**
 * Hears how proposals end: each in exactly one call. One listener may serve any number of them.
 *
 * @param <R> the result of a command
 */
public interface ProposalListener<R> {
  /** It is on disk at two sites, and is the last entry that this replica has applied. */
  void onApplied(R result, Ticket ticket);

  /** Unless {@code mayTakeEffect}, it has not taken effect and never will. */
  void onFailed(boolean mayTakeEffect, Ticket ticket);
}
