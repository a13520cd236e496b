package io.kestrel.agent;

import io.kestrel.agent.messages.Features;
import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Link;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the CLRs, IDRs, DSRs and ALRs that nodes ask for, and reports how each copy ended. It ends
 * no copy that may still reach its peer.
 */
final class Notices {
  private final Message view = new Message();
  private final Peers peers;
  private final NodeClient client;
  private final RequestEncoder requests;
  private final UnreportedUlas unreported;

  Notices(Peers peers, NodeClient client, RequestEncoder requests, UnreportedUlas unreported) {
    this.unreported = unreported;
    this.peers = peers;
    this.client = client;
    this.requests = requests;
  }

  void deliver(Link shard, ToAgent.Deliver deliver) {
    PeerLink link = peers.find(deliver.connection());
    Application application =
        deliver.notice() instanceof Notice.Alert ? Application.S6C : Application.S6A;
    if (belongsToOtherHss(deliver)) {
      // A withdrawal or bar stays owed: if the route is taken out again, nothing else names its
      // MME.
      boolean isMoot =
          deliver.notice() instanceof Notice.Update update && !update.subscription().barred();
      shard.send(deliver.ended(isMoot ? CopyOutcome.ACCEPTED : CopyOutcome.HELD));
      return;
    }
    if (link == null) {
      drop(shard, deliver);
      return;
    }
    Copy copy = new Copy(shard, link, deliver);
    Host target = copy.target();
    if (!link.mayDeliver(target.name(), application)) {
      copy.noteUnfit(0);
      drop(shard, deliver);
      return;
    }
    boolean hasReturned =
        deliver.notice() instanceof Notice.Cancel && unreported.has(deliver.imsi(), target.key());
    if (hasReturned || !link.takes(application) || !canSendNow(link, deliver)) {
      drop(shard, deliver);
      return;
    }
    long imsi = deliver.imsi();
    switch (deliver.notice()) {
      case Notice.Cancel cancel ->
          copy.send(requests.cancelLocation(link.nextHopByHopId(), target, imsi, cancel));
      case Notice.Alert alert ->
          copy.send(requests.alert(link.nextHopByHopId(), target, imsi, alert));
      case Notice.Update update -> {
        // The IDR first: an MME refuses to delete the APN that is still its default.
        copy.send(requests.insertData(link.nextHopByHopId(), target, imsi, update));
        if (update.withdrawn() != 0) {
          copy.send(requests.deleteData(link.nextHopByHopId(), target, imsi, update));
        }
      }
    }
  }

  /** While an IMSI is routed away, its subscription is the other HSS's to change or withdraw. */
  private boolean belongsToOtherHss(ToAgent.Deliver deliver) {
    return (deliver.notice() instanceof Notice.Update
            || (deliver.notice() instanceof Notice.Cancel cancel && cancel.withdrawal()))
        && peers.settings().routesAway(deliver.imsi());
  }

  private boolean canSendNow(PeerLink link, ToAgent.Deliver deliver) {
    // Asked for every notice, so that each id is charged when it is used, and not all at once.
    boolean idsToSpare = requests.hasIdsToSpare(client.nowNanos());
    return !link.connection().isBehind()
        && deliver.deadlineNanos() - client.nowNanos() >= 0
        && (!(deliver.notice() instanceof Notice.Update) || idsToSpare);
  }

  private void drop(Link shard, ToAgent.Deliver deliver) {
    peers.metrics().count(AgentMetrics.Event.NOTICE_DROPPED);
    shard.send(deliver.ended(CopyOutcome.UNWRITTEN));
  }

  /** Whether an IDA shows an MME that would go on serving a subscriber whom the IDR barred. */
  private static boolean ignoresBar(Message answer, Result result) {
    return result.isSuccess()
        ? !Features.announceBarring(answer)
        : NoticeResults.isLasting(result) && !result.equals(Result.USER_UNKNOWN);
  }

  /**
   * Whether an update that another host has answered may wait for its MME's return. A bar may not,
   * nor one that a proxy filters out, since a cancel may get through in its place.
   */
  private static boolean mayWait(Notice.Update update, Message answer) {
    return !update.subscription().barred()
        && NoticeResults.outcome(answer.command(), Result.orNone(answer)) != CopyOutcome.REJECTED;
  }

  /** One copy of a notice. It ends when the peer itself has answered all its requests. */
  private final class Copy implements Consumer<@Nullable Message> {
    private final Link shard;
    private final PeerLink link;
    private final ToAgent.Deliver deliver;
    private final long sentNanos = client.nowNanos();
    private CopyOutcome worst = CopyOutcome.ACCEPTED;
    private int unanswered;

    Copy(Link shard, PeerLink link, ToAgent.Deliver deliver) {
      this.shard = shard;
      this.link = link;
      this.deliver = deliver;
    }

    Host target() {
      Host behindRelay = deliver.behindRelay();
      return behindRelay == null ? link.peerHost() : behindRelay;
    }

    void send(MessageWriter request) {
      unanswered++;
      link.await(view.wrap(request.array(), 0), deliver.imsi(), this);
      link.sendWatched(request);
    }

    void noteUnfit(long obeyedBy) {
      if (isBehindRelay()) {
        link.relayRecord().onUnfit(target().key(), obeyedBy);
      }
    }

    private void noteMiss() {
      if (isBehindRelay()) {
        link.relayRecord().onMissed(target().key(), sentNanos);
      }
    }

    /** Another's answer does not show that the request was never passed on (RFC 6733 5.5.4). */
    @Override
    public void accept(@Nullable Message answer) {
      if (answer == null) {
        noteMiss();
      } else if (!link.isWordOf(target(), answer)) {
        link.onStrayAnswer(target(), answer);
        if (NoticeResults.isAcceptance(Result.orNone(answer))) {
          noteUnfit(link.senderOf(answer));
        } else {
          noteMiss();
        }
        if (deliver.notice() instanceof Notice.Update update && mayWait(update, answer)) {
          shard.send(deliver.ended(CopyOutcome.UNDELIVERED));
        }
      } else {
        if (isBehindRelay()) {
          link.relayRecord().onReached(target().key());
        }
        try {
          onAnswer(answer, Result.orNone(answer));
        } catch (DiameterException unreadable) {
          end(CopyOutcome.REFUSED);
        }
      }
    }

    private boolean isBehindRelay() {
      return target().key() != link.peerHost().key();
    }

    private void onAnswer(Message answer, Result result) {
      if (!NoticeResults.isAcceptance(result)) {
        peers.metrics().count(AgentMetrics.Event.NOTICE_REJECTED);
        link.onRefusal(target(), answer.command(), result);
      }
      if (answer.command() == Command.INSERT_SUBSCRIBER_DATA
          && deliver.notice() instanceof Notice.Update update
          && update.subscription().barred()
          && ignoresBar(answer, result)) {
        enforceBar();
      } else {
        end(NoticeResults.outcome(answer.command(), result));
      }
    }

    /** A cancel takes the update's place. If the call fails, the update's next copy repeats it. */
    private void enforceBar() {
      client.call(
          new Request.EnforceBar(deliver.imsi(), target().key()),
          client.nowNanos(),
          answer ->
              end(
                  answer instanceof Answer.Done || Refusal.CONFLICT.matches(answer)
                      ? CopyOutcome.ACCEPTED
                      : CopyOutcome.REFUSED));
    }

    private void end(CopyOutcome outcome) {
      worst = outcome.compareTo(worst) > 0 ? outcome : worst;
      if (--unanswered == 0) {
        shard.send(deliver.ended(worst));
      }
    }
  }
}
