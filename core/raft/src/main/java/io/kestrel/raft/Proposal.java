package io.kestrel.raft;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A command on its way into the log. Exactly one of its two methods is called.
 *
 * @param <R> the result of a command
 */
public abstract class Proposal<R> {
  private final Entry entry;
  final long bornNanos;
  long id;

  /** The only term in which it can still be appended, once it has been sent. */
  long term;

  long sentNanos;

  /**
   * Takes a command of at least one byte.
   *
   * @param durableCommit whether its effect must outlast a restart at each replica that applied it
   * @param bornNanos when its request arrived; it expires {@link Pace#expiryNanos} later
   * @param scratch is overwritten, and not kept
   */
  protected Proposal(Encodable command, boolean durableCommit, long bornNanos, Encoder scratch) {
    entry = Entry.draft(durableCommit, command, scratch);
    this.bornNanos = bornNanos;
  }

  Entry entry() {
    entry.setProposalId(id);
    return entry;
  }

  /** It is on disk at two sites, and is the last entry that this replica has applied. */
  protected abstract void onApplied(R result);

  /** Unless {@code mayTakeEffect}, it has not taken effect and never will. */
  protected abstract void onFailed(boolean mayTakeEffect);
}
