package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.raft.Replica;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.RecentRegistrations;
import io.kestrel.state.table.SubscriberTable;
import java.util.function.Consumer;

/**
 * Takes PURs through the log. A PUR names no registration, so its entry yields to all that came
 * after the entry that dates it. Its replica then tries to place it among those.
 */
final class Purges {
  private final Context context;
  private final PartitionLog log;
  private final Replica<Answer> replica;

  Purges(Context context, PartitionLog log, Replica<Answer> replica) {
    this.context = context;
    this.log = log;
    this.replica = replica;
  }

  void serve(PeerReport.Purge request, long arrivedNanos, Consumer<Answer> reply) {
    new Purge(request, arrivedNanos, reply).submit();
  }

  private final class Purge extends Submission {
    private final PeerReport.Purge request;
    private final Consumer<Answer> reply;

    // It reached its agent between these two times.
    private final long earliestNanos;
    private final long latestNanos;

    /** It follows the entries up to here. */
    private long knownIndex;

    /** And up to here if they stay: a new owner may give their indexes to later requests. */
    private final long tailIndex;

    private final long tailTerm = replica.lastTerm();

    Purge(PeerReport.Purge request, long arrivedNanos, Consumer<Answer> reply) {
      super(log, false, arrivedNanos);
      this.request = request;
      this.reply = reply;
      earliestNanos = arrivedNanos;
      latestNanos = context.nowNanos() - request.ageNanos();
      // One that has only just arrived follows all that our log holds.
      boolean fresh =
          request.ageNanos() == 0
              && context.nanosSince(arrivedNanos) < context.timings.heartbeatNanos();
      knownIndex = fresh ? replica.appliedIndex() : log.indexAt(arrivedNanos);
      tailIndex = fresh ? replica.lastIndex() : 0;
    }

    void submit() {
      long registered = registeredIndex();
      if (obstacle() == 0) {
        knownIndex = Math.max(knownIndex, registered);
      }
      log.submit(this, knownIndex, 0);
    }

    @Override
    protected Command command() {
      return new Command.Call(context.site(), request);
    }

    @Override
    protected void onResult(Answer result) {
      if (!Refusal.STRAGGLER.matches(result)) {
        reply.accept(result);
        return;
      }
      if (replica.term() == tailTerm && replica.appliedIndex() >= tailIndex) {
        knownIndex = Math.max(knownIndex, tailIndex);
      }
      long obstacle = obstacle();
      RecentRegistrations.Stamp ulr = log.state().eps.recent.at(obstacle);
      if (obstacle == 0) {
        submit();
      } else if (ulr != null && ulr.registersAnew && ulr.appliedNanos - latestNanos > 0) {
        // It arrived before that ULA left, so it counts as having come just before the ULR.
        boolean served = ulr.formerHostKey == request.hostKey();
        reply.accept(served ? Answer.DONE : Refusal.NOT_SERVING_NODE.answer());
      } else {
        reply.accept(result);
      }
    }

    /**
     * The subscriber's last entry that may be a registration since the PUR's arrival, or 0. A
     * report is none: a purge outlasts it in either order.
     */
    private long obstacle() {
      return log.state()
          .eps
          .recent
          .obstacle(
              registeredIndex(),
              knownIndex,
              stamp -> stamp.report || stamp.askedNanos - earliestNanos <= 0);
    }

    private long registeredIndex() {
      SubscriberTable table = log.state().subscribers;
      int row = table.find(request.imsi());
      return row == SubscriberTable.NO_ROW ? 0 : table.registeredIndex(row);
    }
  }
}
