package io.kestrel.node.notice;

import io.kestrel.node.context.Context;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Timings;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Settlement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers a replica's evidence and claims, so that many share one entry of the log. */
final class Settler {
  private static final long RETRY_NANOS = 100_000_000;

  /** How long evidence goes out at once after a ULR has had to wait for some. */
  private static final long HURRY_NANOS = 200_000_000;

  private final Context context;
  private final PartitionLog log;
  private final ArrayDeque<Settlement> failed = new ArrayDeque<>();
  private final List<Runnable> claimFailures = new ArrayList<>();
  private @Nullable Settlement open;
  private int usualEnds;
  private int underWay;
  private long dueNanos;
  private long retryNanos;
  private long hurryUntilNanos;

  Settler(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
    retryNanos = context.nowNanos();
    hurryUntilNanos = context.nowNanos();
  }

  boolean isIdle() {
    return open == null && underWay == 0;
  }

  void addEnd(long copyId, CopyOutcome outcome) {
    open().addEnd(copyId, outcome);
  }

  void addClaim(Settlement.Claim claim, Runnable ifFailed) {
    open().claims.add(claim);
    claimFailures.add(ifFailed);
    dueNanos = context.nowNanos();
  }

  void hurry() {
    hurryUntilNanos = context.nowNanos() + HURRY_NANOS;
  }

  void tick() {
    if (open != null
        && (context.nanosSince(dueNanos) >= 0 || context.nanosSince(hurryUntilNanos) < 0)) {
      submitOpen();
    }
    if (context.nanosSince(retryNanos) >= RETRY_NANOS) {
      retryNanos = context.nowNanos();
      for (int left = failed.size(); left > 0; left--) {
        submit(failed.remove(), List.of());
      }
      // Only an entry can end a copy or a hold whose time is up, and an idle partition has none.
      if (isIdle() && log.isOwner() && isAnyTimeUp()) {
        open();
      }
    }
  }

  private boolean isAnyTimeUp() {
    return log.state().notices.hasCopyUpTo(log.quietIndex())
        || (log.state().endsHolds()
            && log.state().eps.messageWaiting.hasHoldUpTo(log.retransmissionIndex()));
  }

  private Settlement open() {
    if (open == null) {
      open = new Settlement(usualEnds);
      dueNanos = context.nowNanos() + Timings.GATHER_NANOS;
    }
    return open;
  }

  private void submitOpen() {
    Settlement batch = open();
    open = null;
    usualEnds = batch.ends() + batch.ends() / 2;
    List<Runnable> ifFailed = List.copyOf(claimFailures);
    claimFailures.clear();
    submit(batch, ifFailed);
  }

  /** Evidence stays true, so it is repeated until the log has it. A claim goes back to rest. */
  private void submit(Settlement batch, List<Runnable> ifFailed) {
    underWay++;
    log.submit(
        new Command.Settle(context.site(), batch),
        context.nowNanos(),
        answer -> {
          underWay--;
          if (!(answer instanceof Answer.Done)) {
            ifFailed.forEach(Runnable::run);
            batch.claims.clear();
            if (batch.ends() > 0) {
              failed.add(batch);
            }
          }
        });
  }
}
