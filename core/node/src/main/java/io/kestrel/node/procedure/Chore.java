package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.state.entry.Command;

/** A command that a replica submits of its own accord: one at a time, and not too often. */
public final class Chore {
  private static final long GAP_NANOS = 100_000_000;

  private final Context context;
  private final PartitionLog log;
  private final int copies;
  private boolean submitted;
  private boolean underWay;
  private long submittedNanos;

  public Chore(Context context, PartitionLog log) {
    this(context, log, 1);
  }

  /** Each command goes into the log so many times. */
  public Chore(Context context, PartitionLog log, int copies) {
    this.copies = copies;
    this.context = context;
    this.log = log;
  }

  /** Reads the state once it is current, unless something is under way. */
  public void query(Runnable read) {
    if (!underWay) {
      underWay = true;
      log.query(
          context.nowNanos(),
          current -> {
            underWay = false;
            if (current) {
              read.run();
            }
          });
    }
  }

  public boolean isTooSoon() {
    return underWay || (submitted && context.nanosSince(submittedNanos) < GAP_NANOS);
  }

  /** Does nothing if it is too soon. The caller asks again for as long as the need lasts. */
  public void submit(Command command) {
    submit(command, () -> {});
  }

  /** The same, with a call if the command may have had no effect. */
  public void submit(Command command, Runnable failed) {
    if (isTooSoon()) {
      return;
    }
    submitted = true;
    underWay = true;
    submittedNanos = context.nowNanos();
    for (int i = 0; i < copies; i++) {
      log.submit(
          command,
          submittedNanos,
          answer -> {
            underWay = false;
            if (answer instanceof Answer.Refused) {
              failed.run();
            }
          });
    }
  }
}
