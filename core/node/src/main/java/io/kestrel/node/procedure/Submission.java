package io.kestrel.node.procedure;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.raft.Proposal;
import io.kestrel.state.Entries;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;

/** The one record of a command on its way through a partition's log. */
public abstract class Submission extends Proposal<Answer> {
  final PartitionLog log;
  long arrivalIndex;
  long sentIndex;
  long askedNanos;
  private boolean asked;
  private long firstAskedNanos;

  protected Submission(PartitionLog log, boolean durableCommit, long bornNanos) {
    super(durableCommit, bornNanos, log.scratch());
    this.log = log;
  }

  /** The same each time, until there is a result. */
  protected abstract Command command();

  /**
   * The command's result, while the state is still as it left it, or else BUSY or FATE_UNKNOWN. The
   * record may then be submitted again.
   */
  protected abstract void onResult(Answer result);

  final void onAsked(long nowNanos) {
    askedNanos = nowNanos;
    firstAskedNanos = asked ? firstAskedNanos : nowNanos;
    asked = true;
  }

  @Override
  public final void encode(Encoder out) {
    Entries.write(command(), log.level(), EntryTimes.reserve(out, arrivalIndex, sentIndex));
  }

  @Override
  protected final void onApplied(Answer result) {
    log.onApplied(firstAskedNanos, askedNanos);
    onResult(result);
  }

  @Override
  protected final void onFailed(boolean mayTakeEffect) {
    onResult((mayTakeEffect ? Refusal.FATE_UNKNOWN : Refusal.BUSY).answer());
  }
}
