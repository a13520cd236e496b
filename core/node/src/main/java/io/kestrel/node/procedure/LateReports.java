package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.SubscriberTable;
import java.util.function.Consumer;

/**
 * Takes NORs and RDRs through the log. The entry of one that was slow on its way yields to all that
 * came since its arrival, and that of one that was held up as a retransmission does. Its replica
 * then sends it again, if it can undo none of that.
 */
final class LateReports {
  private final Context context;
  private final PartitionLog log;

  LateReports(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void serve(PeerReport request, long heldUpNanos, long arrivedNanos, Consumer<Answer> reply) {
    boolean heldUp = heldUpNanos > 0;
    // The second entry of one that was held up must yield to all that follows the first.
    long staleNanos = context.timings.stragglerNanos() + 1 - context.nanosSince(arrivedNanos);
    long bornNanos = arrivedNanos - (heldUp ? Math.max(0, staleNanos) : 0);
    log.submit(new Report(request, heldUp, arrivedNanos - heldUpNanos, bornNanos, reply), 0, 0);
  }

  private final class Report extends Submission {
    private final PeerReport request;
    private final boolean heldUp;
    private final long sentNanos;
    private final Consumer<Answer> reply;

    /** The entry after which it was last sent again, or 0. */
    private long datedIndex;

    Report(
        PeerReport request,
        boolean heldUp,
        long sentNanos,
        long bornNanos,
        Consumer<Answer> reply) {
      super(log, false, bornNanos);
      this.request = request;
      this.heldUp = heldUp;
      this.sentNanos = sentNanos;
      this.reply = reply;
    }

    @Override
    protected Command command() {
      return new Command.Call(
          context.site(), heldUp && datedIndex == 0 ? new Request.Retransmitted(request) : request);
    }

    @Override
    protected void onResult(Answer result) {
      // A proposal that failed is BUSY too, but leaves the state as old as it was.
      boolean yielded =
          Refusal.BUSY.matches(result) && log.stalenessNanos() <= context.nanosSince(askedNanos);
      long index = yielded ? registeredIndex() : 0;
      if (index > datedIndex && undoesNothingUpTo(index)) {
        datedIndex = index;
        log.submit(this, index, 0);
      } else {
        reply.accept(result);
      }
    }

    private boolean undoesNothingUpTo(long index) {
      long sentIndex = log.indexAt(sentNanos);
      if (index <= sentIndex || !request.mayUndoLaterNews()) {
        return true;
      }
      // A failed text undoes no ULR or purge, and a prompt report could have followed these too.
      return request instanceof PeerReport.ReportDelivery
          && index <= log.indexAt(sentNanos + context.timings.stragglerNanos())
          && !log.state().eps.recent.mayHaveReport(request.key(), sentIndex);
    }

    private long registeredIndex() {
      SubscriberTable table = log.state().subscribers;
      int row = table.find(request.key());
      return row == SubscriberTable.NO_ROW ? 0 : table.registeredIndex(row);
    }
  }
}
