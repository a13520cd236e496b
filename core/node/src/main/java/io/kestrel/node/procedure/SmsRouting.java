package io.kestrel.node.procedure;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.SrrCall;
import io.kestrel.raft.Ticket;
import io.kestrel.state.Entries;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.TextRoute;
import org.jspecify.annotations.Nullable;

/**
 * Answers SRRs. One for an absent subscriber must come again as a write, and the local copy guesses
 * which it is. An SRR that waits for the log is only a note in its ticket:
 *
 * <pre>
 * imsi 8 | caller 4 | call's id 8 | for a read: MSISDN 8 | priority 1 | of a gateway 1
 * </pre>
 *
 * <p>A read's subject is the centre that would wait.
 */
final class SmsRouting {
  private final Context context;
  private final PartitionLog log;
  private final Reader reader;
  private final Proposer proposer;
  private final SrrCall noted = new SrrCall();

  SmsRouting(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
    reader =
        new Reader(log) {
          @Override
          public void expect(Ticket ticket) {
            log.expectSrr(ticket.note().getLong());
          }

          @Override
          protected void onResult(boolean current, Ticket ticket) {
            onRead(current, ticket.note(), (ServiceCentre) ticket.subject());
          }
        };
    proposer =
        new Proposer(log) {
          @Override
          protected void onResult(Answer result, Ticket ticket) {
            Decoder note = ticket.note();
            long imsi = note.getLong();
            context.replies.send(note.getInt(), note.getLong(), imsi, result);
          }
        };
  }

  void serve(SrrCall srr, long arrivedNanos, int caller, long callId) {
    if (srr.mayStore) {
      var command = new Command.Call(context.site(), srr.toRequest());
      Encoder out = Entries.write(command, context.level(), log.draft(0, 0));
      log.beginNote();
      putNote(out, srr, caller, callId);
      log.propose(proposer, command.needsDurableCommit(), arrivedNanos);
    } else if (log.state().eps.messageWaiting.route(srr).mustStore()) {
      context.replies.send(caller, callId, srr.imsi, Refusal.CONFLICT.answer());
    } else {
      Encoder note = putNote(log.draftRead(), srr, caller, callId);
      note.putLong(srr.msisdn).putBoolean(srr.priority).putBoolean(srr.ofGateway);
      log.setSubject(srr.waitingCentre);
      log.read(reader, arrivedNanos);
    }
  }

  private void onRead(boolean current, Decoder note, @Nullable ServiceCentre centre) {
    long imsi = note.getLong();
    int caller = note.getInt();
    long callId = note.getLong();
    if (!current) {
      context.replies.send(caller, callId, imsi, Refusal.BUSY.answer());
      return;
    }
    noted.imsi = imsi;
    noted.msisdn = note.getLong();
    noted.priority = note.getBoolean();
    noted.ofGateway = note.getBoolean();
    noted.waitingCentre = centre;
    TextRoute route = log.state().eps.messageWaiting.route(noted);
    context
        .replies
        .begin(caller, callId)
        .put(route.mustStore() ? Refusal.CONFLICT.answer() : route);
    context.replies.end(imsi);
  }

  private static Encoder putNote(Encoder out, SrrCall srr, int caller, long callId) {
    return out.putLong(srr.imsi).putInt(caller).putLong(callId);
  }
}
