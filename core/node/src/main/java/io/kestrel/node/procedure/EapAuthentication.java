package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Fate;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingRequest;
import java.util.function.Consumer;

/**
 * Decides whether a MAR of SWx goes on to the lane (TS 29.273 8.1.2.1.2). The usual one stores
 * nothing, and waits for no other site. See journal/serving-nodes.md.
 */
final class EapAuthentication {
  /** Has the log take a server's write, behind any RTR that the server is yet to answer. */
  interface Assigner {
    void assign(ServingRequest.AssignAaa sar, long arrivedNanos, Consumer<Answer> reply);
  }

  private final Assigner assigner;
  private final Context context;
  private final PartitionLog log;

  EapAuthentication(Context context, PartitionLog log, Assigner assigner) {
    this.assigner = assigner;
    this.context = context;
    this.log = log;
  }

  void serve(
      long imsi,
      ServingRequest.Eap mar,
      long arrivedNanos,
      Consumer<Consumer<Answer>> issue,
      Consumer<Answer> reply) {
    if (!mar.takesOver() && log.state().serving.aaa.objection(imsi, mar) == null) {
      issue.accept(reply);
      return;
    }
    log.query(
        arrivedNanos,
        current -> {
          Answer objection = log.state().serving.aaa.objection(imsi, mar);
          if (objection instanceof Answer.Refused) {
            reply.accept(current ? objection : Refusal.VECTORS_UNAVAILABLE.answer());
          } else if (mar.takesOver() && !current) {
            reply.accept(Refusal.BUSY.answer());
          } else if (objection == null || !current) {
            // A vector registers nobody, so a site that is cut off need not know the server.
            issue.accept(reply);
          } else if (mar.takesOver() && context.level().atLeast(Level.V9)) {
            var takeOver =
                new ServingRequest.AssignAaa(imsi, mar.sender(), ServingRequest.AaaStep.TAKE_OVER);
            assigner.assign(
                takeOver,
                arrivedNanos,
                answer -> {
                  if (answer instanceof Answer.Refused) {
                    reply.accept(answer);
                  } else {
                    issue.accept(vector -> reply.accept(Fate.afterAWrite(vector)));
                  }
                });
          } else {
            reply.accept(objection);
          }
        });
  }
}
