package io.kestrel.node;

import io.kestrel.node.context.Context;
import io.kestrel.node.procedure.Chore;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.state.entry.Command;

/**
 * What follows when a returning site has a committed entry that the other two went on without. They
 * record the loss, and it stops and keeps its disk.
 */
final class Fork {
  private final int id;
  private final Context context;
  private final PartitionLog log;
  private final Chore chore;
  private boolean owesACover;
  private boolean isLeftBehind;
  private long leftBehindNanos;

  Fork(int id, Context context, PartitionLog log) {
    this.id = id;
    this.context = context;
    this.log = log;
    chore = new Chore(context, log);
  }

  void onLostHistory() {
    owesACover = true;
  }

  void onLeftBehind() {
    if (!isLeftBehind) {
      isLeftBehind = true;
      leftBehindNanos = context.listenedNanos();
    }
  }

  void tick() {
    owesACover &= !log.state().epochs.hasUnwaivedLoss;
    if (owesACover) {
      chore.submit(new Command.CoverLoss());
    }
    // The node's other partitions must first show their owners what they have.
    if (isLeftBehind
        && context.listenedNanos() - leftBehindNanos > 2 * context.timings.callNanos()) {
      throw SupersededException.byLostHistory(id);
    }
  }
}
