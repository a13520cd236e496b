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
import io.kestrel.codec.Invariant;
import io.kestrel.diameter.AnswerRun;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Gist;
import io.kestrel.diameter.Glance;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.PackedEnvelope;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.protocol.Digits;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Asks {@link Admission} about each request that we would serve, and writes the refusals. */
final class Doorway {

  private static final int GLANCED_AT_ONCE = 8;

  private final MessageWriter out = new MessageWriter();
  private final Glance glance = new Glance();
  private final AnswerRun run = new AnswerRun();
  private final Envelope envelope = new Envelope();

  /** That of the request in hand, if it has a precedent. */
  final Gist gist = new Gist();

  private final ToLongFunction<Message> subscriberByGlance = glance::subscriberHash;
  private final ToLongFunction<Message> subscriberByGist = gist::subscriberHash;
  private final byte[] packed = new byte[Gist.MOST_BYTES];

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
    if (admission.isInDoubt(work, arrival) || admission.mayHoldBack(origin.sender())) {
      glance.at(request);
    }
    return judge(link, origin, work, request, echoed, arrival);
  }

  /** As the other {@code setsAside}, for a request that has a precedent. */
  boolean setsAside(Precedent like, Message request, Arrival arrival) {
    if (!admission.isInDoubt(like.work, arrival) || !mayGoByGlance()) {
      return false;
    }
    boolean admitted = admits(like, Digits.NONE, request, arrival);
    if (arrival.waits() && !arrival.isHeldUp() && glancesAtRun(like, request)) {
      setAlikeAside(like, request, arrival);
    }
    return !admitted;
  }

  /** Those that follow a request which waits cannot start either, so a glance is enough. */
  private void setAlikeAside(Precedent like, Message request, Arrival arrival) {
    for (int count; (count = glance.countAlike(request, GLANCED_AT_ONCE)) > 1; ) {
      for (; count > 1; count--) {
        glance.moveOn(request, 1);
        boolean starts = judge(like.link, like.origin, like.work, request, null, arrival.renew());
        Invariant.check(!starts, "no request passes one that waits");
        if (!arrival.waits()) {
          return;
        }
      }
    }
  }

  /** Whether the next request may be like this one, and both be refused by a glance. */
  private boolean glancesAtRun(Precedent like, Message request) {
    return !like.offersDoic
        && mayBeOneOfMany(like.link, request)
        && mayGoByGlance()
        && glance.at(request)
        && glance.isPlain();
  }

  /** As the other {@code admits}. The subscriber is for traces. */
  boolean admits(Precedent like, long subscriber, Message request, Arrival arrival) {
    Verdict verdict =
        admission.admit(
            like.sender,
            like.maxPerSecond,
            like.work,
            request,
            like.priority,
            subscriberByGist,
            like.offersDoic,
            arrival);
    if (verdict == Verdict.SERVE) {
      verdict =
          admission.admitToShard(
              like.sender, like.work, request, like.priority, subscriber, arrival);
    }
    if (verdict == Verdict.WAIT) {
      like.link.begin();
    } else if (verdict == Verdict.REFUSE) {
      refuse(like, subscriber, request, arrival);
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
    int priority = glance.priorityOr(peers.settings().limits().defaultPriority());
    Verdict verdict =
        admission.admit(
            origin.sender(),
            maxPerSecond,
            work,
            request,
            priority,
            subscriberByGlance,
            offersDoic,
            arrival);
    if (verdict == Verdict.SERVE) {
      long key = link.fields().subscriber();
      verdict = admission.admitToShard(origin.sender(), work, request, priority, key, arrival);
    }
    if (verdict == Verdict.WAIT) {
      link.begin();
    } else if (verdict == Verdict.REFUSE) {
      refuse(link, origin, work, request, echoed, arrival);
    }
    return verdict == Verdict.SERVE;
  }

  private void refuse(
      PeerLink link,
      Origin origin,
      Handler.Work work,
      Message request,
      @Nullable Envelope echoed,
      Arrival arrival) {
    Repeats repeats = admission.repeatsOf(origin.sender(), origin.hostKey(), client.nowNanos());
    Result result =
        refusalOf(
            Transaction.busy(
                link, origin, request.command(), work, Transaction.mayBeACopy(request, arrival)),
            repeats,
            request);
    if (echoed == null) {
      glance.putAnswer(out, request, result, answers.opening(request.command(), result));
    } else {
      putRefusal(origin, request, echoed, result);
      peers.traces().offer(link.fields().subscriber(), link.host(), false, out.array(), 0);
    }
    send(
        link,
        work,
        request,
        result,
        echoed == null && arrival.isExcess() && mayBeOneOfMany(link, request) ? repeats : null,
        echoed != null && echoed.offersDoic(),
        arrival);
  }

  private void refuse(Precedent like, long subscriber, Message request, Arrival arrival) {
    Repeats repeats = admission.repeatsOf(like.sender, like.hostKey, client.nowNanos());
    Result result =
        refusalOf(
            Transaction.busy(like.link, like.origin, like.command, like.work, false),
            repeats,
            request);
    gist.packEnvelope(request, packed, 0);
    PackedEnvelope.beginAnswer(out, like.command.application(), packed, 0)
        .putEncoded(answers.opening(like.command, result));
    if (result.isProtocolError()) {
      out.markError();
    }
    if (like.offersDoic) {
      admission.putReport(out, like.sender, like.hostRouted, client.nowNanos());
    }
    PackedEnvelope.endAnswer(out, packed, 0);
    peers.traces().offer(subscriber, like.link.host(), false, out.array(), 0);
    boolean goesOn = arrival.isExcess() && glancesAtRun(like, request);
    send(like.link, like.work, request, result, goesOn ? repeats : null, like.offersDoic, arrival);
  }

  private Result refusalOf(Result busy, Repeats repeats, Message request) {
    long nowNanos = client.nowNanos();
    repeats.onRefusal(request.endToEndId(), nowNanos);
    boolean hasNoOtherWay =
        busy.code() == Result.TOO_BUSY.code()
            && (client.isOverloadedEverywhere()
                || repeats.wouldReturn(request.endToEndId(), nowNanos));
    return hasNoOtherWay ? request.command().overloadResult() : busy;
  }

  private static boolean mayBeOneOfMany(PeerLink link, Message request) {
    return Glance.mayHaveNextAlike(request) && !link.isRelay();
  }

  /**
   * With {@code ofRun}, the requests that follow and are alike get the same refusal. One with an
   * overload report is never held.
   */
  private void send(
      PeerLink link,
      Handler.Work work,
      Message request,
      Result result,
      @Nullable Repeats ofRun,
      boolean offersDoic,
      Arrival arrival) {
    long nowNanos = client.nowNanos();
    long delayNanos =
        !offersDoic && sendsPhoneAway(request, result, arrival)
            ? admission.lateRefusals().delayNanos(arrival, nowNanos)
            : 0;
    if (ofRun == null) {
      run.ofOne();
    } else {
      takeAlike(request, ofRun, nowNanos);
    }
    int more = run.count() - 1;
    if (delayNanos > 0
        && admission.lateRefusals().holds(link.id(), out, run, nowNanos + delayNanos)) {
      link.begin(run.count());
    } else {
      link.connection().sendEach(out, run);
    }
    admission.gate(work).countRefused(more);
    link.metrics()
        .record(request.command(), result, nowNanos + delayNanos - arrival.readNanos(), 1 + more);
    peers.metrics().count(AgentMetrics.Event.SHED, 1 + more);
  }

  private boolean sendsPhoneAway(Message request, Result result, Arrival arrival) {
    return request.command() == Command.AUTHENTICATION_INFORMATION
        && arrival.isExcess()
        && !result.isProtocolError()
        && client.isOverloadedEverywhere();
  }

  /** Sends refusals that were held, unless their connection has gone or they would be far late. */
  static void sendLate(@Nullable PeerLink link, MessageWriter answer, AnswerRun run) {
    if (link != null) {
      link.end(run.count());
      if (link.connection().queuedBytes() < Connection.MAX_QUEUED_BYTES / 4) {
        link.connection().sendEach(answer, run);
      }
    }
  }

  /** The heavier an overload is, the longer are such runs. */
  private void takeAlike(Message request, Repeats repeats, long nowNanos) {
    glance.takeAlike(request, run);
    for (int i = 1, count = run.count(); i < count; i++) {
      repeats.onRefusal(run.endToEndId(i), nowNanos);
    }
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
