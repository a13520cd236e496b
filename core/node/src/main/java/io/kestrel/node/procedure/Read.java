package io.kestrel.node.procedure;

import io.kestrel.raft.Ticket;

/** A reader of one request, which keeps it as an object. */
public abstract class Read extends Reader {
  protected Read(PartitionLog log) {
    super(log);
  }

  /** Either the state may be read now, or the owner was not reached in time. */
  protected abstract void onResult(boolean current);

  @Override
  protected final void onResult(boolean current, Ticket ticket) {
    onResult(current);
  }

  /** Has the rows that it will read fetched. */
  public void expect() {}

  @Override
  public final void expect(Ticket ticket) {
    expect();
  }
}
