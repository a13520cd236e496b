package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.RecentRegistrations;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A PUR on its way through the log. It names no registration, so its entry yields to all that came
 * after its date, however young it is.
 */
final class Purge extends LateRequest {
  private final Context context;
  private final PeerReport.Purge request;
  private final Age age;

  // It reached its agent between these two times.
  private final long earliestNanos;
  private final long latestNanos;

  /** It follows the entries up to here if they stay: a new owner may reuse their indexes. */
  private final long tailIndex;

  private final long tailTerm;

  Purge(
      Context context,
      PartitionLog log,
      PeerReport.Purge request,
      Age age,
      long arrivedNanos,
      Consumer<Answer> reply) {
    super(log, arrivedNanos, reply);
    this.context = context;
    this.request = request;
    this.age = age;
    earliestNanos = arrivedNanos;
    latestNanos = context.nowNanos() - request.ageNanos();
    // One that has only just arrived follows all that our log holds.
    boolean fresh =
        request.ageNanos() == 0
            && context.nanosSince(arrivedNanos) < context.timings.heartbeatNanos();
    tailIndex = fresh ? log.replica.lastIndex() : 0;
    tailTerm = log.replica.lastTerm();
    if (!age.mayBeACopy()) {
      datedIndex = fresh ? log.appliedIndex() : log.indexAt(arrivedNanos);
      if (obstacle(datedIndex) == 0) {
        datedIndex = Math.max(datedIndex, registeredIndex());
      }
    }
  }

  @Override
  long imsi() {
    return request.imsi();
  }

  @Override
  protected Command command() {
    return new Command.Call(
        context.site(), age.mayBeACopy() ? new Request.Retransmitted(request) : request);
  }

  @Override
  long sentIndex() {
    return age.isHeldUp() ? log.indexAt(earliestNanos - age.heldUpNanos()) : 0;
  }

  @Override
  boolean hasYielded(Answer result) {
    return Refusal.STRAGGLER.matches(result) && !age.mayBeACopy();
  }

  @Override
  boolean mayFollow(long registeredIndex) {
    return obstacle(knownIndex()) == 0;
  }

  @Override
  void conclude(Answer result) {
    RecentRegistrations.Stamp ulr = hasYielded(result) ? ulrToPrecede() : null;
    if (ulr != null) {
      boolean served = ulr.formerHostKey() == request.hostKey();
      reply.accept(served ? Answer.DONE : Refusal.NOT_SERVING_NODE.answer());
    } else {
      reply.accept(result);
    }
  }

  /** What lies behind that ULR does not matter, since the ULR has left no trace of it. */
  private RecentRegistrations.@Nullable Stamp ulrToPrecede() {
    RecentRegistrations recent = log.state().eps.recent;
    RecentRegistrations.Stamp ulr =
        recent.at(
            recent.obstacle(
                registeredIndex(), knownIndex(), stamp -> isHarmless(stamp) && !mayPrecede(stamp)));
    return ulr != null && mayPrecede(ulr) ? ulr : null;
  }

  /** It arrived before that ULA left, so it can count as having come just before the ULR. */
  private boolean mayPrecede(RecentRegistrations.Stamp ulr) {
    return ulr.registersAnew() && ulr.appliedNanos() - latestNanos > 0;
  }

  /** A purge outlasts a report in either order. */
  private boolean isHarmless(RecentRegistrations.Stamp stamp) {
    return stamp.report() || stamp.askedNanos() - earliestNanos <= 0;
  }

  private long knownIndex() {
    boolean tailStays = log.replica.term() == tailTerm && log.appliedIndex() >= tailIndex;
    return tailStays ? Math.max(datedIndex, tailIndex) : datedIndex;
  }

  /** The subscriber's last entry that may be a registration since the PUR's arrival, or 0. */
  private long obstacle(long knownIndex) {
    return log.state().eps.recent.obstacle(registeredIndex(), knownIndex, this::isHarmless);
  }
}
