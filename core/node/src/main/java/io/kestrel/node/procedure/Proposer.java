package io.kestrel.node.procedure;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.raft.ProposalListener;
import io.kestrel.raft.Ticket;

/** Takes the results of any number of one partition's proposals. See {@link PartitionLog#draft}. */
public abstract class Proposer implements ProposalListener<Answer> {
  final PartitionLog log;

  protected Proposer(PartitionLog log) {
    this.log = log;
  }

  /**
   * A command's result, while the state is still as it left it, or else BUSY or FATE_UNKNOWN. It
   * may propose again.
   */
  protected abstract void onResult(Answer result, Ticket ticket);

  /** When the request was first proposed. */
  long firstAskedNanos(Ticket ticket) {
    return ticket.askedNanos();
  }

  @Override
  public final void onApplied(Answer result, Ticket ticket) {
    try {
      log.onApplied(firstAskedNanos(ticket), ticket.askedNanos());
      onResult(result, ticket);
    } catch (RuntimeException | StackOverflowError fault) {
      log.bulkhead().contain(fault, "the answer to a change has failed");
      onFailed(true, ticket);
    }
  }

  @Override
  public final void onFailed(boolean mayTakeEffect, Ticket ticket) {
    Refusal refusal = mayTakeEffect ? Refusal.FATE_UNKNOWN : Refusal.BUSY;
    log.bulkhead().run(() -> onResult(refusal.answer(), ticket));
  }
}
