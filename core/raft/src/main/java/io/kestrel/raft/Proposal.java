package io.kestrel.raft;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A command on its way into the log. It encodes as the same bytes each time, at least one. Each
 * proposing ends in exactly one call, of {@link #onApplied} or {@link #onFailed}.
 *
 * @param <R> the result of a command
 */
public abstract class Proposal<R> implements Encodable {
  private final boolean durableCommit;
  private final Encoder scratch;
  final long bornNanos;
  long id;

  /** The only term in which it can still be appended, once it has been sent. */
  long term;

  long sentNanos;

  /** Its birth by the owner's clock, as it was last forwarded. */
  long datedNanos;

  /**
   * Nothing is encoded yet: an array for each proposal in flight would lengthen every collection.
   *
   * @param durableCommit whether its effect must outlast a restart at each replica that applied it
   * @param bornNanos when its request arrived; it expires {@link Pace#expiryNanos} later
   * @param scratch is overwritten whenever the proposal is sent
   */
  protected Proposal(boolean durableCommit, long bornNanos, Encoder scratch) {
    this.durableCommit = durableCommit;
    this.bornNanos = bornNanos;
    this.scratch = scratch;
  }

  /** It lasts until the next proposal with this scratch is sent. */
  Entry entry() {
    return Entry.draft(id, durableCommit, this, scratch);
  }

  /** Brings what {@link #onApplied} reads into the processor's cache. The sum means nothing. */
  protected long fetch() {
    return 0;
  }

  /** It is on disk at two sites, and is the last entry that this replica has applied. */
  protected abstract void onApplied(R result);

  /** Unless {@code mayTakeEffect}, it has not taken effect and never will. */
  protected abstract void onFailed(boolean mayTakeEffect);
}
