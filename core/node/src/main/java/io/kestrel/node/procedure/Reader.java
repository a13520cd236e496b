package io.kestrel.node.procedure;

import io.kestrel.raft.QueryListener;
import io.kestrel.raft.Ticket;

/** Serves any number of one partition's reads. See {@link PartitionLog#draftRead}. */
public abstract class Reader implements QueryListener {
  private final PartitionLog log;

  protected Reader(PartitionLog log) {
    this.log = log;
  }

  /** Either the state may be read now, or the owner was not reached in time. */
  protected abstract void onResult(boolean current, Ticket ticket);

  @Override
  public final void onDone(boolean current, Ticket ticket) {
    if (current) {
      log.wasCurrentAt(ticket.askedNanos());
    }
    try {
      onResult(current, ticket);
    } catch (RuntimeException | StackOverflowError fault) {
      log.bulkhead().contain(fault, "a read has failed");
      if (current) {
        onDone(false, ticket);
      }
    }
  }
}
