package io.kestrel.agent;

import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries the requests that are not ours to another peer, and their answers back. */
final class Relay {
  private static final int MAX_RELAYED_BYTES = 16 << 20;

  /** Takes a request to the first of some hosts that can be reached, from whichever thread. */
  interface Carrier {
    /** {@code done} gets the answer, or null if there was none. */
    void carry(List<String> hosts, byte[] request, Consumer<byte @Nullable []> done);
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
  Consumer<List<String>> prepare(PeerLink link, Envelope envelope, Message request) {
    boolean pinnedToUs = peers.settings().isOurHost(link.fields().destinationHost());
    out.beginLike(request, 0);
    for (AvpReader avps = request.avps(); avps.next(); ) {
      if (avps.avp() != Avp.DESTINATION_HOST || !pinnedToUs) {
        out.putAvp(avps);
      }
    }
    byte[] bytes = out.putText(Avp.ROUTE_RECORD, link.host()).end().toBytes();
    Command command = request.command();
    return hosts -> forward(link, envelope, command, bytes, hosts);
  }

  /** Sends a request that any thread has prepared, if this one has a way to the host. */
  boolean send(String host, byte[] bytes, Consumer<byte @Nullable []> done) {
    Message request = new Message().wrap(bytes, 0);
    PeerLink link = peers.toward(host, request.command().application());
    if (link == null) {
      return false;
    }
    link.connection().send(out.beginLike(request, link.nextHopByHopId()).putAvpsOf(request).end());
    link.await(
        request.wrap(out.array(), 0),
        Digits.NONE,
        answer -> done.accept(answer == null ? null : answer.copy()));
    return true;
  }

  private void forward(
      PeerLink link, Envelope envelope, Command command, byte[] bytes, List<String> hosts) {
    if (relayedBytes > MAX_RELAYED_BYTES) {
      rejectUndelivered(link, envelope, command);
      return;
    }
    relayedBytes += bytes.length;
    link.begin();
    peers.metrics().count(AgentMetrics.Event.FORWARDED);
    carrier.carry(
        hosts,
        bytes,
        answered -> {
          relayedBytes -= bytes.length;
          link.end();
          if (answered == null) {
            rejectUndelivered(link, envelope, command);
          } else {
            Message answer = new Message().wrap(answered, 0);
            out.beginLike(answer, envelope.hopByHopId()).putAvpsOf(answer).end();
            link.connection().send(out);
          }
        });
  }

  private void rejectUndelivered(PeerLink link, Envelope envelope, Command command) {
    transactions.reject(
        link, envelope, command, Digits.NONE, new DiameterException(Result.UNABLE_TO_DELIVER));
  }
}
