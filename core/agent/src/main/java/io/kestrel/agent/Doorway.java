package io.kestrel.agent;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.AnswerEncoder;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Admission.Verdict;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.overload.Repeats;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Glance;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import org.jspecify.annotations.Nullable;

/** Asks {@link Admission} about each request that we would serve, and writes the refusals. */
final class Doorway {

  private final MessageWriter out = new MessageWriter();
  private final Glance glance = new Glance();
  private final Envelope envelope = new Envelope();

  private final Peers peers;
  private final NodeClient client;
  private final Admission admission;
  private final AnswerEncoder answers;

  Doorway(Peers peers, NodeClient client, Admission admission, AnswerEncoder answers) {
    this.peers = peers;
    this.client = client;
    this.admission = admission;
    this.answers = answers;
  }

  /**
   * While there is no room, has a request wait or refuses it with next to no reading. Returns false
   * if it must be read: it may start, is at fault, may be another HSS's, or is traced.
   */
  boolean setsAside(PeerLink link, Message request, Arrival arrival) {
    Command command = request.command();
    if (command.isFromHss() || !mayGoByGlance()) {
      return false;
    }
    try {
      Handler.Work work = peers.applications().of(command.application()).work(command);
      if (!admission.isInDoubt(work, arrival) || !glance.at(request)) {
        return false;
      }
      Origin origin = link.knownSender(request);
      Envelope echoed = glance.isPlain() ? null : envelope.open(request).keepAll(request);
      return origin != null && !judge(link, origin, work, request, echoed, arrival);
    } catch (DiameterException _) {
      return false;
    }
  }

  /** Whether a request that has been read may start now. If not, it waits or has been refused. */
  boolean admits(
      PeerLink link,
      Origin origin,
      Handler.Work work,
      Message request,
      Envelope echoed,
      Arrival arrival) {
    if (admission.isInDoubt(work, arrival) || !origin.sender().hasRoomForAnswers()) {
      glance.at(request);
    }
    return judge(link, origin, work, request, echoed, arrival);
  }

  /** The same for a request that has a precedent, and names this subscriber. */
  boolean admits(Precedent like, long subscriber, Message request, Arrival arrival) {
    boolean inDoubt = admission.isInDoubt(like.work, arrival) || !like.sender.hasRoomForAnswers();
    if (inDoubt) {
      glance.at(request);
    }
    Verdict verdict =
        admission.admit(
            like.sender, like.maxPerSecond, like.work, request, glance, like.offersDoic, arrival);
    if (verdict == Verdict.WAIT) {
      like.link.begin();
    } else if (verdict == Verdict.REFUSE) {
      boolean plain = inDoubt && glance.isPlain() && mayGoByGlance();
      refuse(
          like.link,
          like.origin,
          like.work,
          request,
          plain ? null : envelope.open(request).keepAll(request),
          subscriber,
          arrival);
    }
    return verdict == Verdict.SERVE;
  }

  private boolean mayGoByGlance() {
    return peers.settings().routes().isEmpty() && !peers.traces().areOn();
  }

  /** {@code echoed} is null for a plain request that has had only a glance. */
  private boolean judge(
      PeerLink link,
      Origin origin,
      Handler.Work work,
      Message request,
      @Nullable Envelope echoed,
      Arrival arrival) {
    int maxPerSecond = origin.rule().maxRequestsPerSecond();
    boolean offersDoic = echoed != null && echoed.offersDoic();
    Verdict verdict =
        admission.admit(origin.sender(), maxPerSecond, work, request, glance, offersDoic, arrival);
    if (verdict == Verdict.WAIT) {
      link.begin();
    } else if (verdict == Verdict.REFUSE) {
      refuse(link, origin, work, request, echoed, link.fields().subscriber(), arrival);
    }
    return verdict == Verdict.SERVE;
  }

  private void refuse(
      PeerLink link,
      Origin origin,
      Handler.Work work,
      Message request,
      @Nullable Envelope echoed,
      long subscriber,
      Arrival arrival) {
    long nowNanos = client.nowNanos();
    Repeats repeats = admission.repeatsOf(origin.sender(), origin.hostKey(), nowNanos);
    repeats.onRefusal(request.endToEndId(), nowNanos);
    Result result =
        Transaction.busy(
            link, origin, request.command(), work, Transaction.mayBeACopy(request, arrival));
    if (result.code() == Result.TOO_BUSY.code()
        && (client.isOverloadedEverywhere()
            || repeats.wouldReturn(request.endToEndId(), nowNanos))) {
      result = request.command().overloadResult();
    }
    if (echoed == null) {
      glance.putAnswer(out, request, result, answers.opening(request.command(), result));
    } else {
      putRefusal(origin, request, echoed, result);
      peers.traces().offer(subscriber, link.host(), false, out.array(), 0);
    }
    link.connection().send(out);
    boolean oneOfMany = echoed == null && arrival.isExcess() && !link.isRelay();
    int more = oneOfMany ? refuseAlike(link.connection(), request, repeats, nowNanos) : 0;
    admission.gate(work).countRefused(more);
    link.metrics().record(request.command(), result, nowNanos - arrival.readNanos(), 1 + more);
    peers.metrics().count(AgentMetrics.Event.SHED, 1 + more);
  }

  /**
   * Gives the refusal that was just sent to the requests that follow, while they are alike. The
   * heavier an overload is, the longer are such runs. Returns their number.
   */
  private int refuseAlike(Connection connection, Message request, Repeats repeats, long nowNanos) {
    int count = 0;
    for (; glance.atNextAlike(request); count++) {
      repeats.onRefusal(request.endToEndId(), nowNanos);
      glance.readdress(out, request);
      connection.send(out);
    }
    return count;
  }

  private void putRefusal(Origin origin, Message request, Envelope echoed, Result result) {
    answers.begin(out, echoed, result);
    if (echoed.offersDoic()) {
      glance.at(request);
      admission.putReport(out, origin.sender(), glance.isHostRouted(), client.nowNanos());
    }
    echoed.endAnswer(out);
  }
}
