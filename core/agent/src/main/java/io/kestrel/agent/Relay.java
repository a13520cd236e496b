package io.kestrel.agent;

import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.util.List;
import java.util.function.Consumer;

/** Carries the requests that are not ours to another peer, and their answers back. */
final class Relay {
  private static final int MAX_RELAYED_BYTES = 16 << 20;

  /** The request itself may be what ends each connection. */
  private static final int MAX_RESENDS = 2;

  /** What became of a request that was to be carried. */
  sealed interface Outcome {}

  record Answered(Message answer) implements Outcome {}

  enum Unanswered implements Outcome {
    NO_WAY,
    TIMED_OUT,
    CONNECTION_LOST
  }

  /** Takes a request to the first of some hosts that can be reached, from whichever thread. */
  interface Carrier {
    void carry(List<String> hosts, byte[] request, Consumer<Outcome> done);
  }

  private final MessageWriter out = new MessageWriter();
  private final Peers peers;
  private final Transactions transactions;
  private final Carrier carrier;
  private int relayedBytes;

  Relay(Peers peers, Transactions transactions, Carrier carrier) {
    this.peers = peers;
    this.transactions = transactions;
    this.carrier = carrier;
  }

  /**
   * Copies the request in hand as the next hop is to see it, and returns the step that sends it to
   * some hosts.
   */
  Consumer<List<String>> prepare(PeerLink link, Message request) {
    boolean pinnedToUs = peers.settings().isOurHost(link.fields().destinationHost());
    out.beginLike(request, 0);
    for (AvpReader avps = request.avps(); avps.next(); ) {
      if (avps.avp() != Avp.DESTINATION_HOST || !pinnedToUs) {
        out.putAvp(avps);
      }
    }
    byte[] bytes = out.putText(Avp.ROUTE_RECORD, link.host()).end().toBytes();
    int hopByHopId = request.hopByHopId();
    return hosts -> forward(link, hopByHopId, bytes, hosts);
  }

  /** Sends a request that any thread has prepared, if this one has a way to the host. */
  boolean send(String host, byte[] bytes, Consumer<Outcome> done) {
    Message request = new Message().wrap(bytes, 0);
    PeerLink link = peers.toward(host, request.command().application());
    if (link == null) {
      return false;
    }
    link.connection().send(out.beginLike(request, link.nextHopByHopId()).putAvpsOf(request).end());
    link.await(
        request.wrap(out.array(), 0),
        Digits.NONE,
        answer ->
            done.accept(
                answer != null
                    ? new Answered(new Message().wrap(answer.copy(), 0))
                    : isGone(link) ? Unanswered.CONNECTION_LOST : Unanswered.TIMED_OUT));
    return true;
  }

  private void forward(PeerLink link, int hopByHopId, byte[] bytes, List<String> hosts) {
    if (relayedBytes > MAX_RELAYED_BYTES) {
      rejectUndelivered(link, hopByHopId, bytes);
      return;
    }
    relayedBytes += bytes.length;
    link.begin();
    peers.metrics().count(AgentMetrics.Event.FORWARDED);
    carry(
        link,
        hosts,
        bytes,
        MAX_RESENDS,
        outcome -> {
          relayedBytes -= bytes.length;
          link.end();
          if (outcome instanceof Answered(Message answer)) {
            out.beginLike(answer, hopByHopId).putAvpsOf(answer).end();
            link.connection().send(out);
          } else {
            rejectUndelivered(link, hopByHopId, bytes);
          }
        });
  }

  /** A request that was pending on a lost connection takes another way (RFC 6733 5.5.4). */
  private void carry(
      PeerLink sender, List<String> hosts, byte[] bytes, int resends, Consumer<Outcome> done) {
    carrier.carry(
        hosts,
        bytes,
        outcome -> {
          if (outcome == Unanswered.CONNECTION_LOST && resends > 0 && !isGone(sender)) {
            new Message().wrap(bytes, 0).markRetransmitted();
            carry(sender, hosts, bytes, resends - 1, done);
          } else {
            done.accept(outcome);
          }
        });
  }

  private boolean isGone(PeerLink link) {
    return peers.find(link.id()) == null;
  }

  private void rejectUndelivered(PeerLink link, int hopByHopId, byte[] bytes) {
    Message request = new Message().wrap(bytes, 0);
    request.wrap(out.beginLike(request, hopByHopId).putAvpsOf(request).end().array(), 0);
    transactions.reject(
        link,
        Envelope.of(request),
        request.command(),
        Digits.NONE,
        new DiameterException(Result.UNABLE_TO_DELIVER));
  }
}
