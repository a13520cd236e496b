package io.kestrel.agent;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Sender;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;

/** How an admitted request begins and ends, be it in a {@link Transaction} or in a slot. */
final class Serving {

  /** What that needs to know of a request. A slot's {@link Precedent} has it all. */
  interface Served {
    PeerLink link();

    Sender sender();

    Handler.Work work();

    boolean offersDoic();

    boolean isHostRouted();

    void record(Result result, long waitNanos);

    default boolean isUpdate() {
      return work() == Handler.Work.UPDATE;
    }
  }

  private final Peers peers;
  private final NodeClient client;
  private final Admission admission;
  private final long answerNanos;

  Serving(Peers peers, Admission admission) {
    this.peers = peers;
    this.admission = admission;
    client = peers.client();
    answerNanos = client.timings().answerNanos();
  }

  void begin(Served request) {
    admission.gate(request.work()).enter();
    request.link().begin();
  }

  /** The nodes have answered. Its place is free at once, so that a slow MME holds up no other. */
  void leaveGate(Served request) {
    admission.gate(request.work()).leave();
  }

  /** Its answer is about to be written, so it no longer holds off a graceful close. */
  void end(Served request) {
    request.link().end();
  }

  /** Whether a success may be passed on. A reset for a full queue would lose all that is queued. */
  boolean mayPassOn(Served request, boolean isUla, long arrivedNanos) {
    return !isTooLate(isUla, arrivedNanos) && !request.link().connection().isNearlyFull();
  }

  /** It may not, and its sender is told that its fate is unknown. */
  void onWithheld(boolean isUla, long arrivedNanos) {
    if (isTooLate(isUla, arrivedNanos)) {
      peers.metrics().count(AgentMetrics.Event.ANSWER_TOO_LATE);
    }
  }

  void putReport(MessageWriter answer, Served request) {
    if (request.offersDoic()) {
      admission.putReport(answer, request.sender(), request.isHostRouted(), client.nowNanos());
    }
  }

  /** Sends a finished answer. Only a trace reads the subscriber. */
  void send(
      MessageWriter answer,
      Served request,
      Result result,
      boolean isUla,
      long readNanos,
      long subscriber) {
    PeerLink link = request.link();
    if (isUla) {
      link.sendWatched(answer);
    } else {
      link.connection().send(answer);
    }
    request.record(result, client.nowNanos() - readNanos);
    peers.traces().offer(subscriber, link.host(), false, answer.array(), 0);
  }

  /** A late ULA might arrive after its entry is quiet, and so behind a final cancel. */
  private boolean isTooLate(boolean isUla, long arrivedNanos) {
    return isUla && client.nowNanos() - arrivedNanos >= answerNanos;
  }
}
