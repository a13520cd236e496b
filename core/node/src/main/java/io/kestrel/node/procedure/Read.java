package io.kestrel.node.procedure;

import io.kestrel.raft.Query;

/** The one record of a read that waits for a partition's state to be current. */
public abstract class Read implements Query {
  private final PartitionLog log;
  long askedNanos;

  protected Read(PartitionLog log) {
    this.log = log;
  }

  /** Either the state may be read now, or the owner was not reached in time. */
  protected abstract void onResult(boolean current);

  @Override
  public final void onDone(boolean current) {
    if (current) {
      log.wasCurrentAt(askedNanos);
    }
    onResult(current);
  }
}
