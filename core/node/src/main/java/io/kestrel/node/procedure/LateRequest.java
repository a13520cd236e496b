package io.kestrel.node.procedure;

import io.kestrel.protocol.Answer;
import io.kestrel.state.table.SubscriberTable;
import java.util.function.Consumer;

/**
 * A peer's request, which may be older than its subscriber's registration. The rule is the same for
 * all. Its entry names the last entry that surely came before it, and yields if the registration
 * has changed since. Its replica knows more than the log does, and submits it again, dated after
 * those changes, if it would undo none of them.
 *
 * <p>For example, a link holds a NOR "ready for SM" for 0.6 s, while a ULR is committed. The NOR's
 * entry yields. It can at worst alert a centre twice, so it is submitted again, after the ULR.
 */
abstract class LateRequest extends Submission {
  final Consumer<Answer> reply;

  /** It counts as having arrived after this entry. */
  long datedIndex;

  LateRequest(PartitionLog log, long bornNanos, Consumer<Answer> reply) {
    super(log, false, bornNanos);
    this.reply = reply;
  }

  abstract long imsi();

  /** Whether its entry has yielded, and a later date could help. */
  abstract boolean hasYielded(Answer result);

  /** Whether it would undo none of its subscriber's entries from its date up to this one. */
  abstract boolean mayFollow(long registeredIndex);

  /** Takes any result that the rule leaves standing. */
  void conclude(Answer result) {
    reply.accept(result);
  }

  /** Even as a retransmission, it was sent after this entry. */
  long sentIndex() {
    return 0;
  }

  void submit() {
    log.submit(this, datedIndex, sentIndex());
  }

  @Override
  protected final void onResult(Answer result) {
    long index = hasYielded(result) ? registeredIndex() : 0;
    if (index > datedIndex && mayFollow(index)) {
      datedIndex = index;
      submit();
    } else {
      conclude(result);
    }
  }

  /** The last entry that changed the registration, or reported the phone reachable. */
  final long registeredIndex() {
    SubscriberTable table = log.state().subscribers;
    int row = table.find(imsi());
    return row == SubscriberTable.NO_ROW ? 0 : table.registeredIndex(row);
  }
}
