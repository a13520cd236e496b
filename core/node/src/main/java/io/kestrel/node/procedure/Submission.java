package io.kestrel.node.procedure;

import io.kestrel.protocol.Answer;
import io.kestrel.raft.Ticket;
import io.kestrel.state.entry.Command;

/** A proposer of one request, which keeps it as an object. */
public abstract class Submission extends Proposer {
  final boolean durableCommit;
  final long bornNanos;

  /** When it was last submitted. */
  long askedNanos;

  private boolean asked;
  private long firstAskedNanos;

  protected Submission(PartitionLog log, boolean durableCommit, long bornNanos) {
    super(log);
    this.durableCommit = durableCommit;
    this.bornNanos = bornNanos;
  }

  /** It is asked for at each submission. */
  protected abstract Command command();

  /**
   * The command's result, while the state is still as it left it, or else BUSY or FATE_UNKNOWN. The
   * record may then be submitted again.
   */
  protected abstract void onResult(Answer result);

  @Override
  protected final void onResult(Answer result, Ticket ticket) {
    askedNanos = ticket.askedNanos();
    wasFirstAskedAt(askedNanos);
    onResult(result);
  }

  /** For a request that another proposer has tried. Only the first call counts. */
  public final void wasFirstAskedAt(long nanos) {
    firstAskedNanos = asked ? firstAskedNanos : nanos;
    asked = true;
  }

  @Override
  final long firstAskedNanos(Ticket ticket) {
    return asked ? firstAskedNanos : ticket.askedNanos();
  }
}
