package io.kestrel.node.state;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import java.util.function.Consumer;

/**
 * Takes NORs and RDRs through the log. The entry of one that was slow on its way yields to all that
 * came since its arrival. Its replica then sends it again, if it can undo none of that.
 */
final class LateReports {
  private final Context context;
  private final PartitionLog log;

  LateReports(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void serve(PeerReport request, long arrivedNanos, Consumer<Answer> reply) {
    log.submit(new Report(request, arrivedNanos, reply), 0, 0);
  }

  private final class Report extends Submission {
    private final PeerReport request;
    private final long arrivedNanos;
    private final Consumer<Answer> reply;
    private long datedIndex;

    Report(PeerReport request, long arrivedNanos, Consumer<Answer> reply) {
      super(log, false, arrivedNanos);
      this.request = request;
      this.arrivedNanos = arrivedNanos;
      this.reply = reply;
    }

    @Override
    protected Command command() {
      return new Command.Call(context.site(), request);
    }

    @Override
    protected void onResult(Answer result) {
      long index = Refusal.BUSY.matches(result) ? harmlessIndex() : 0;
      if (index > datedIndex) {
        datedIndex = index;
        log.submit(this, index, 0);
      } else {
        reply.accept(result);
      }
    }

    /** The subscriber's last entry, if it has yielded to that and need not. Else 0. */
    private long harmlessIndex() {
      PartitionState state = log.state();
      int row = state.subscribers.find(request.key());
      long index = row == SubscriberTable.NO_ROW ? 0 : state.subscribers.registeredIndex(row);
      long sinceIndex = log.indexAt(arrivedNanos);
      if (index <= sinceIndex) {
        return 0;
      }
      if (!request.mayUndoLaterNews()) {
        return index;
      }
      // A failed text undoes no ULR or purge, and a prompt report could have followed these too.
      boolean harmless =
          request instanceof PeerReport.ReportDelivery
              && index <= log.indexAt(arrivedNanos + context.timings.stragglerNanos())
              && !state.stamps.mayHaveReport(request.key(), sinceIndex);
      return harmless ? index : 0;
    }
  }
}
