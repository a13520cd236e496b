package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Command;
import io.kestrel.state.eps.MessageWaiting;
import java.util.function.Consumer;

/**
 * Answers SRRs. One for an absent subscriber must come again as a write, and the local copy guesses
 * which it is.
 */
final class SmsRouting {
  private final Context context;
  private final PartitionLog log;

  SmsRouting(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void serve(Request.RouteSms request, long arrivedNanos, Consumer<Answer> reply) {
    if (request.mayStore()) {
      log.submit(new Command.Call(context.site(), request), arrivedNanos, reply);
      return;
    }
    if (MessageWaiting.mustStore(request, log.state().eps.messageWaiting.route(request))) {
      reply.accept(Refusal.CONFLICT.answer());
      return;
    }
    log.read(
        arrivedNanos,
        new Read(log) {
          @Override
          public void expect() {
            log.expectSrr(request.imsi());
          }

          @Override
          protected void onResult(boolean current) {
            Answer answer =
                current ? log.state().eps.messageWaiting.route(request) : Refusal.BUSY.answer();
            boolean writes = MessageWaiting.mustStore(request, answer);
            reply.accept(writes ? Refusal.CONFLICT.answer() : answer);
          }
        });
  }
}
