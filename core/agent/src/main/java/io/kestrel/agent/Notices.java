package io.kestrel.agent;

import io.kestrel.agent.messages.Features;
import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import org.jspecify.annotations.Nullable;

/** Writes the CLRs, IDRs, DSRs and ALRs that nodes ask for, and reports those that are answered. */
final class Notices {
  /** A message with less time left is not written: it would risk the reset of its connection. */
  static final long DELIVERY_NANOS = 150_000_000;

  private final Message view = new Message();
  private final Peers peers;
  private final NodeClient client;
  private final RequestEncoder requests;

  Notices(Peers peers, NodeClient client, RequestEncoder requests) {
    this.peers = peers;
    this.client = client;
    this.requests = requests;
  }

  void deliver(ToAgent.Deliver deliver) {
    PeerLink link = peers.find(deliver.connection());
    Application application =
        deliver.notice() instanceof Notice.Alert ? Application.S6C : Application.S6A;
    if (link == null || !canSend(link, application, deliver)) {
      peers.metrics().count(AgentMetrics.Event.NOTICE_DROPPED);
      return;
    }
    Copy copy = new Copy(link, deliver);
    Host target = deliver.target();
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

  private boolean canSend(PeerLink link, Application application, ToAgent.Deliver deliver) {
    return link.has(Role.toUse(application))
        && link.takes(application)
        && !link.connection().isBehind()
        && deliver.deadlineNanos() - client.nowNanos() >= DELIVERY_NANOS;
  }

  /** Whether an IDA shows an MME that would go on serving a subscriber whom the IDR barred. */
  private static boolean ignoresBar(Message answer, Result result) {
    if (result.isSuccess()) {
      return !Features.announceBarring(answer);
    }
    return result.equals(Result.COMMAND_UNSUPPORTED)
        || (result.isPermanentFailure() && !result.equals(Result.USER_UNKNOWN));
  }

  /** One attempt at a notice. It is delivered when all its requests are settled. */
  private final class Copy {
    private final PeerLink link;
    private final ToAgent.Deliver deliver;
    private int unsettled;

    Copy(PeerLink link, ToAgent.Deliver deliver) {
      this.link = link;
      this.deliver = deliver;
    }

    void send(MessageWriter request) {
      unsettled++;
      link.await(view.wrap(request.array(), 0), deliver.imsi(), this::onAnswer);
      link.connection().sendBy(request, deliver.deadlineNanos());
    }

    private void onAnswer(@Nullable Message answer) {
      if (answer == null) {
        return;
      }
      Result result = Result.of(answer);
      if (answer.command() == Command.INSERT_SUBSCRIBER_DATA
          && deliver.notice() instanceof Notice.Update update
          && update.subscription().barred()
          && ignoresBar(answer, result)) {
        // A cancel takes the update's place. If this call fails, the update's next copy repeats it.
        var bar = new Request.EnforceBar(deliver.imsi(), deliver.target().key());
        client.call(bar, client.nowNanos(), _ -> {});
        return;
      }
      // An MME that does not know the subscriber has nothing left to cancel or update.
      boolean done = result.isSuccess() || result.equals(Result.USER_UNKNOWN);
      if (!done && result.isPermanentFailure()) {
        peers.metrics().count(AgentMetrics.Event.NOTICE_REJECTED);
        // RFC 7683 section 8: a throttled request gets 5012. And a refused cancel is still owed.
        done =
            !result.equals(Result.UNABLE_TO_COMPLY) && answer.command() != Command.CANCEL_LOCATION;
      }
      if (done && --unsettled == 0) {
        client.delivered(deliver.ticket());
      }
    }
  }
}
