package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Command;
import java.util.function.Consumer;

/**
 * A NOR or an RDR on its way through the log. The entry of one that was slow yields to all that
 * came since its arrival, and that of one that may be a copy yields as a retransmission does.
 */
final class Report extends LateRequest {
  private final Context context;
  private final PeerReport request;
  private final Age age;
  private final long sentNanos;

  Report(
      Context context,
      PartitionLog log,
      PeerReport request,
      Age age,
      long arrivedNanos,
      Consumer<Answer> reply) {
    super(log, age.isHeldUp() ? asStraggler(context, arrivedNanos) : arrivedNanos, reply);
    this.context = context;
    this.request = request;
    this.age = age;
    sentNanos = age.isHeldUp() ? arrivedNanos - age.heldUpNanos() : arrivedNanos;
  }

  /** The second entry of one that was held up must yield to all that follows the first. */
  private static long asStraggler(Context context, long arrivedNanos) {
    return arrivedNanos
        - Math.max(0, context.timings.stragglerNanos() + 1 - context.nanosSince(arrivedNanos));
  }

  @Override
  long imsi() {
    return request.key();
  }

  @Override
  protected Command command() {
    return new Command.Call(
        context.site(),
        age.mayBeACopy() && datedIndex == 0 ? new Request.Retransmitted(request) : request);
  }

  @Override
  boolean hasYielded(Answer result) {
    // A proposal that failed is BUSY too, but leaves the state as old as it was.
    return Refusal.BUSY.matches(result)
        && log.stalenessNanos() <= context.nanosSince(askedNanos)
        && !age.equals(Age.RETRANSMITTED);
  }

  @Override
  boolean mayFollow(long index) {
    long sentIndex = log.indexAt(sentNanos);
    if (index <= sentIndex || !request.mayUndoLaterNews()) {
      return true;
    }
    // A failed text undoes no ULR or purge, and a prompt report could have followed these too.
    return request instanceof PeerReport.ReportDelivery
        && index <= log.indexAt(sentNanos + context.timings.stragglerNanos())
        && !log.state().eps.recent.mayHaveReport(request.key(), sentIndex);
  }
}
