package io.kestrel.agent;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.messages.NoticeResults;
import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.Waiter;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.codec.Spares;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.DeliveredReport;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ShSubscription;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the notices that nodes ask for, and reports how each copy ended. It ends no copy that may
 * still reach its peer.
 */
final class Notices {

  private final Message view = new Message();
  private final Spares<Copy> spare = new Spares<>(Copy::new);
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
    Copy copy = spare.take();
    copy.open(shard, head, notice);
    if (notice instanceof Notice.Cancel clr && clr.isParting()) {
      copy.report(CopyOutcome.ACCEPTED); // The phone may have returned, so it ends unsent.
    } else if (notice instanceof Notice.Changed pnr) {
      deliver(copy, pnr);
    } else {
      write(copy);
    }
  }

  private void deliver(Copy copy, Notice.Changed pnr) {
    PeerLink link = peers.find(copy.connection);
    if (pnr.expirySeconds() < Math.min(wallMillis.getAsLong() / 1000, ShSubscription.NEVER)) {
      copy.report(CopyOutcome.ACCEPTED); // TS 29.328 6.1.3.1
    } else if (pnr.ended() && link != null) {
      lastPnrs.check(pnr, copy.targetOn(link), () -> write(copy), copy::report);
    } else {
      write(copy);
    }
  }

  private void write(Copy copy) {
    if (belongsToOtherHss(copy)) {
      // A cancel or bar stays owed: if the route is taken out again, nothing else names its MME.
      boolean isMoot =
          copy.notice instanceof Notice.AaaPush
              || (copy.notice instanceof Notice.Update update && !update.subscription().barred());
      copy.report(isMoot ? CopyOutcome.ACCEPTED : CopyOutcome.HELD);
    } else if (!send(copy)) {
      peers.metrics().count(AgentMetrics.Event.NOTICE_DROPPED);
      copy.report(CopyOutcome.UNWRITTEN);
    }
  }

  /** Returns whether it was written. */
  private boolean send(Copy copy) {
    PeerLink link = peers.find(copy.connection);
    if (link == null) {
      return false;
    }
    DiameterApp app = peers.applications().senderOf(copy.notice);
    Application application = app.application();
    copy.leaveBy(app, link);
    if (!link.mayDeliver(copy.target, application)) {
      copy.noteUnfit(0);
      return false;
    }
    if (!link.takes(application) || !canSendNow(link, copy)) {
      return false;
    }
    app.write(copy.notice, copy.imsi, copy);
    return true;
  }

  /** One owner at a time: while an IMSI is routed away, only the other HSS speaks to its nodes. */
  private boolean belongsToOtherHss(Copy copy) {
    return (copy.notice instanceof Notice.Update
            || copy.notice instanceof Notice.Cancel
            || copy.notice instanceof Notice.AaaPush
            || copy.notice instanceof Notice.AaaTermination)
        && peers.settings().routesAway(copy.imsi);
  }

  private boolean canSendNow(PeerLink link, Copy copy) {
    // Asked for every notice, so that each id is charged when it is used, and not all at once.
    boolean idsToSpare = requests.hasIdsToSpare(client.nowNanos());
    return !link.connection().isBehind()
        && copy.deadlineNanos - client.nowNanos() >= 0
        && (!(copy.notice instanceof Notice.Update) || idsToSpare);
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

  /**
   * One copy of a notice. It ends when the peer itself has answered all its requests. The record is
   * then used for another.
   */
  // Only a record that has been opened is read.
  @SuppressWarnings("NullAway.Init")
  private final class Copy implements Waiter, DiameterApp.Outbox {
    private Link shard;
    private Notice notice;
    private int partition;
    private long copyId;
    private long connection;
    private long deadlineNanos;
    private long imsi;
    private @Nullable Host behindRelay;

    // From when it has a connection.
    private DiameterApp app;
    private PeerLink link;
    private Host target;
    private long sentNanos;
    private CopyOutcome worst;
    private int unanswered;

    void open(Link shard, DeliverHead head, Notice notice) {
      this.shard = shard;
      this.notice = notice;
      partition = head.partition;
      copyId = head.copyId;
      connection = head.connection;
      deadlineNanos = head.deadlineNanos;
      imsi = head.imsi;
      behindRelay = head.behindRelay;
    }

    void leaveBy(DiameterApp app, PeerLink link) {
      this.app = app;
      this.link = link;
      target = targetOn(link);
      sentNanos = client.nowNanos();
      worst = CopyOutcome.ACCEPTED;
    }

    Host targetOn(PeerLink by) {
      return behindRelay == null ? by.peerHost() : behindRelay;
    }

    /** Tells the shard how it has ended. Nothing may hold the record any longer. */
    void report(CopyOutcome outcome) {
      tell(outcome);
      spare.giveBack(this);
    }

    private void tell(CopyOutcome outcome) {
      Encoder out = shard.begin();
      DeliveredReport.put(out, partition, copyId, outcome);
      shard.end(out);
    }

    @Override
    public MessageWriter begin(Command command) {
      return requests.begin(command, link.nextHopByHopId(), target);
    }

    @Override
    public void send(MessageWriter request) {
      unanswered++;
      link.await(view.wrap(request.end().array(), 0), imsi, this);
      link.sendWatched(request);
    }

    void noteUnfit(long obeyedBy) {
      if (isBehindRelay()) {
        link.relayRecord().onUnfit(target.key(), obeyedBy);
      }
    }

    private void noteMiss() {
      if (isBehindRelay()) {
        link.relayRecord().onMissed(target.key(), sentNanos);
      }
    }

    /** Another's answer does not show that the request was never passed on (RFC 6733 5.5.4). */
    @Override
    public void accept(@Nullable Message answer) {
      if (answer == null) {
        noteMiss();
      } else if (!link.isWordOf(target, answer)) {
        onStrayAnswer(answer);
      } else {
        if (isBehindRelay()) {
          link.relayRecord().onReached(target.key());
        }
        try {
          onAnswer(answer, Result.orNone(answer));
        } catch (DiameterException unreadable) {
          end(CopyOutcome.REFUSED);
        }
      }
    }

    @Override
    public long fetch() {
      return copyId + (worst == CopyOutcome.ACCEPTED ? 0 : 1);
    }

    private boolean isBehindRelay() {
      return target.key() != link.peerKey();
    }

    private void onStrayAnswer(Message answer) {
      link.onStrayAnswer(target, answer);
      if (NoticeResults.isAcceptance(Result.orNone(answer))) {
        noteUnfit(link.senderOf(answer));
      } else {
        noteMiss();
      }
      if (mayWait(notice, answer)) {
        tell(CopyOutcome.UNDELIVERED); // Another of its requests may still be open.
      }
    }

    private void onAnswer(Message answer, Result result) {
      if (!NoticeResults.isAcceptance(result)) {
        peers.metrics().count(AgentMetrics.Event.NOTICE_REJECTED);
        link.onRefusal(target, answer.command(), result);
      }
      Request sequel = app.sequelTo(notice, imsi, target.key(), answer);
      if (sequel != null) {
        endAfter(sequel);
      } else {
        boolean isPutOff =
            (notice instanceof Notice.Termination || notice instanceof Notice.AaaTermination)
                && NoticeResults.asksForLater(result)
                && client.level().atLeast(Level.V10);
        end(isPutOff ? CopyOutcome.BUSY : NoticeResults.outcome(answer.command(), result));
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
        report(worst);
      }
    }
  }
}
