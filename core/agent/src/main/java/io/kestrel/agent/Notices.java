package io.kestrel.agent;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.messages.NoticeResults;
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
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.flat.DeliverHead;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the notices that nodes ask for, and reports how each copy ended. It ends no copy that may
 * still reach its peer.
 */
final class Notices {
  private final Message view = new Message();
  private final Peers peers;
  private final NodeClient client;
  private final RequestEncoder requests;
  private final LongSupplier wallMillis;
  private final LastPnrs lastPnrs;

  Notices(Peers peers, NodeClient client, RequestEncoder requests, LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
    lastPnrs = new LastPnrs(client);
    this.peers = peers;
    this.client = client;
    this.requests = requests;
  }

  void deliver(Link shard, DeliverHead head, Notice notice) {
    ToAgent.Deliver deliver = head.toMessage(notice);
    if (deliver.notice() instanceof Notice.Cancel clr && clr.isParting()) {
      shard.send(
          deliver.ended(CopyOutcome.ACCEPTED)); // The phone may have returned, so it ends unsent.
      return;
    }
    if (!(deliver.notice() instanceof Notice.Changed pnr)) {
      write(shard, deliver);
      return;
    }
    PeerLink link = peers.find(deliver.connection());
    if (pnr.expirySeconds() < Math.min(wallMillis.getAsLong() / 1000, ShSubscription.NEVER)) {
      shard.send(deliver.ended(CopyOutcome.ACCEPTED)); // TS 29.328 6.1.3.1
    } else if (pnr.ended() && link != null) {
      lastPnrs.check(
          pnr,
          targetOf(deliver, link),
          () -> write(shard, deliver),
          outcome -> shard.send(deliver.ended(outcome)));
    } else {
      write(shard, deliver);
    }
  }

  private static Host targetOf(ToAgent.Deliver deliver, PeerLink link) {
    return Objects.requireNonNullElse(deliver.behindRelay(), link.peerHost());
  }

  private void write(Link shard, ToAgent.Deliver deliver) {
    if (belongsToOtherHss(deliver)) {
      // A cancel or bar stays owed: if the route is taken out again, nothing else names its MME.
      boolean isMoot =
          deliver.notice() instanceof Notice.Update update && !update.subscription().barred();
      shard.send(deliver.ended(isMoot ? CopyOutcome.ACCEPTED : CopyOutcome.HELD));
    } else if (!send(shard, deliver)) {
      drop(shard, deliver);
    }
  }

  /** Returns whether it was written. */
  private boolean send(Link shard, ToAgent.Deliver deliver) {
    PeerLink link = peers.find(deliver.connection());
    if (link == null) {
      return false;
    }
    DiameterApp app = peers.applications().senderOf(deliver.notice());
    Application application = app.application();
    Copy copy = new Copy(app, shard, link, deliver);
    if (!link.mayDeliver(copy.target().name(), application)) {
      copy.noteUnfit(0);
      return false;
    }
    if (!link.takes(application) || !canSendNow(link, deliver)) {
      return false;
    }
    app.write(deliver.notice(), deliver.imsi(), copy);
    return true;
  }

  /** One owner at a time: while an IMSI is routed away, only the other HSS speaks to its MMEs. */
  private boolean belongsToOtherHss(ToAgent.Deliver deliver) {
    return (deliver.notice() instanceof Notice.Update || deliver.notice() instanceof Notice.Cancel)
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

  /**
   * Whether a notice that another host has answered may wait for its peer's return. An update with
   * a bar may not, nor one that a proxy filters out, since a cancel may get through in its place.
   */
  private static boolean mayWait(Notice notice, Message answer) {
    if (!(notice instanceof Notice.Update update)) {
      return notice.application() == NoticeApplication.CX
          || notice.application() == NoticeApplication.SWX;
    }
    return !update.subscription().barred()
        && NoticeResults.outcome(answer.command(), Result.orNone(answer)) != CopyOutcome.REJECTED;
  }

  /** One copy of a notice. It ends when the peer itself has answered all its requests. */
  private final class Copy implements Consumer<@Nullable Message>, DiameterApp.Outbox {
    private final DiameterApp app;
    private final Link shard;
    private final PeerLink link;
    private final ToAgent.Deliver deliver;
    private final long sentNanos = client.nowNanos();
    private CopyOutcome worst = CopyOutcome.ACCEPTED;
    private int unanswered;

    Copy(DiameterApp app, Link shard, PeerLink link, ToAgent.Deliver deliver) {
      this.app = app;
      this.shard = shard;
      this.link = link;
      this.deliver = deliver;
    }

    Host target() {
      return targetOf(deliver, link);
    }

    @Override
    public MessageWriter begin(Command command) {
      return requests.begin(command, link.nextHopByHopId(), target());
    }

    @Override
    public void send(MessageWriter request) {
      unanswered++;
      link.await(view.wrap(request.end().array(), 0), deliver.imsi(), this);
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
        if (mayWait(deliver.notice(), answer)) {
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
      Request sequel = app.sequelTo(deliver.notice(), deliver.imsi(), target().key(), answer);
      if (sequel != null) {
        endAfter(sequel);
      } else {
        end(NoticeResults.outcome(answer.command(), result));
      }
    }

    /** If the call fails, the notice's next copy repeats it. */
    private void endAfter(Request sequel) {
      client.call(
          sequel,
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
