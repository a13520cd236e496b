package io.kestrel.node.procedure;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.UlrCall;
import io.kestrel.raft.Ticket;
import io.kestrel.state.Entries;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.UlrEntry;
import java.util.Objects;

/**
 * Takes the usual ULR from its call's bytes to its entry's, and from that entry's success to the
 * bytes of its reply, with no object. Any other goes to {@link LocationUpdates}, and so does one
 * whose entry is refused.
 *
 * <pre>
 * the proposal's note:  caller 4 | call id 8 | IMSI 8 | dated index 8
 * its subject:          the MME
 * </pre>
 */
final class PromptUlrs extends Proposer {
  private final Context context;
  private final LocationUpdates others;
  private final UlrEntry entry = new UlrEntry();

  PromptUlrs(Context context, PartitionLog log, LocationUpdates others) {
    super(log);
    this.context = context;
    this.others = others;
  }

  /** {@code route} is the way that the ULA will take. */
  void serve(UlrCall ulr, long route, long arrivedNanos, int caller, long callId) {
    long fingerprint = ulr.mme.fingerprint();
    if (ulr.retransmitted
        || !log.state().eps.registrations.holds(fingerprint)
        || others.isLate(others.leastAgeNanos(ulr.mme, ulr.requestKey, route, arrivedNanos))) {
      context.count(Stat.UPDATES_OFF_FLAT_PATH);
      var reply = context.replies.to(caller, callId, ulr.imsi);
      others.serve(ulr.toRequest(), route, Age.PROMPT, arrivedNanos, reply);
      return;
    }
    long datedIndex = log.indexAt(arrivedNanos);
    Encoder out = Entries.mark(context.level(), log.draft(datedIndex, 0));
    entry.copy(context.site(), ulr, fingerprint, route).write(out, context.level());
    log.beginNote();
    out.putInt(caller).putLong(callId).putLong(ulr.imsi).putLong(datedIndex);
    log.setSubject(ulr.mme);
    log.propose(this, false, arrivedNanos);
  }

  @Override
  protected void onResult(Answer result, Ticket ticket) {
    Decoder note = ticket.note();
    int caller = note.getInt();
    long callId = note.getLong();
    long imsi = note.getLong();
    if (result instanceof Answer.Done) {
      PartitionState state = log.state();
      int row = state.subscribers.find(imsi);
      state.eps.records.putRegistered(row, context.replies.begin(caller, callId));
      context.replies.end();
    } else {
      context.count(Stat.UPDATES_OFF_FLAT_PATH);
      long datedIndex = note.getLong();
      Request.UpdateLocation request = requestOf(ticket);
      check(request.imsi() == imsi, "an entry reads as it was written");
      others.resume(request, datedIndex, result, ticket, context.replies.to(caller, callId, imsi));
    }
  }

  /** Its connection is its route. */
  private Request.UpdateLocation requestOf(Ticket ticket) {
    var mme = (ServingNode) Objects.requireNonNull(ticket.subject());
    Decoder command = ticket.command();
    EntryTimes.skipReserved(command);
    return entry.read(command, Entries.readLevel(command)).toRequest(mme);
  }
}
