package io.kestrel.load.peer;

import static java.util.Objects.requireNonNull;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import java.util.List;
import java.util.function.Consumer;

/** One connection of a {@link RoutingAgent}, to the HSS or to a client (RFC 6733 6.1.9, 6.2.2). */
final class RelayLink implements Peer.Handler {
  private static final int RELAY_APPLICATION = 0xffffffff;

  /** Below the queue at which a connection is reset. */
  private static final int FULL_BYTES = 12 << 20;

  private record Hop(RelayLink from, int hopByHopId, long sentNanos) {}

  final Peer peer;
  String host = "";

  private final RoutingAgent agent;
  private final Connection connection;
  private final Pending<Hop> pending = new Pending<>();
  private final MessageWriter out = new MessageWriter();
  private byte[] routeRecord = {};
  private long heardNanos;

  RelayLink(RoutingAgent agent, Connection connection) {
    this.agent = agent;
    this.connection = connection;
    peer = new Peer(connection, agent.local, this, agent.clock, agent.random);
  }

  /** Sends a request on, which has come by another link. That may be another thread's. */
  void forward(Message request, RelayLink from) {
    if (from.agent.owner.equals(agent.owner)) {
      send(request, from);
    } else {
      handOver(request, copy -> send(copy, from));
    }
  }

  /** Answers a request that has come by this link, in the relay's own name. */
  void refuse(Message request, Result result) {
    connection.send(refusal(request, result));
  }

  /** Forgets what no one waits for any longer, and drops a peer that was silent for that long. */
  void poll(long timeoutNanos) {
    peer.poll();
    while (!pending.isEmpty()) {
      long sentNanos = requireNonNull(pending.get(pending.firstId())).sentNanos();
      if (agent.clock.getAsLong() - sentNanos < timeoutNanos) {
        return;
      }
      pending.remove(pending.firstId());
      if (heardNanos < sentNanos) {
        connection.reset();
      }
    }
  }

  private void send(Message request, RelayLink from) {
    if (!peer.isOpen() || connection.queuedBytes() > FULL_BYTES) {
      byte[] refusal = refusal(request, Result.UNABLE_TO_DELIVER).toBytes();
      from.answer(new Message().wrap(refusal, 0), request.hopByHopId(), this);
      return;
    }
    int id = peer.nextHopByHopId();
    pending.add(id, new Hop(from, request.hopByHopId(), agent.clock.getAsLong()));
    connection.send(
        out.beginLike(request, id).putAvpsOf(request).putEncoded(from.routeRecord).end());
  }

  private void answer(Message answer, int hopByHopId, RelayLink by) {
    if (by.agent.owner.equals(agent.owner)) {
      connection.send(out.beginLike(answer, hopByHopId).putAvpsOf(answer).end());
    } else {
      handOver(answer, copy -> answer(copy, hopByHopId, this));
    }
  }

  private void handOver(Message message, Consumer<Message> task) {
    Message copy = new Message().wrap(message.copy(), 0);
    agent.owner.execute(() -> task.accept(copy));
  }

  private MessageWriter refusal(Message request, Result result) {
    Envelope envelope = Envelope.of(request);
    return envelope.endAnswer(envelope.beginAnswer(out, result).putEncoded(agent.local.origin()));
  }

  @Override
  public List<Integer> relayedFor(String remoteHost) {
    return List.of(RELAY_APPLICATION);
  }

  @Override
  public void onOpen(RemoteNode remote) {
    host = remote.host();
    routeRecord = new MessageWriter().putText(Avp.ROUTE_RECORD, host).toBytes();
    agent.onOpen(this);
  }

  @Override
  public void onMessage(Message message, long arrivedNanos) {
    heardNanos = arrivedNanos;
    if (message.isRequest()) {
      agent.route(message, this);
      return;
    }
    Hop hop = pending.remove(message.hopByHopId());
    if (hop != null) {
      hop.from().answer(message, hop.hopByHopId(), this);
    }
  }

  @Override
  public boolean isIdle() {
    return pending.isEmpty();
  }

  @Override
  public void onClose() {
    agent.onClose(this);
  }

  /** What hears the connection. */
  Dialler.Listener ear() {
    return new Dialler.Listener() {
      @Override
      public void foresee(Message message) {}

      @Override
      public void onMessage(Message message, long arrivedNanos) {
        peer.onMessage(message, arrivedNanos);
      }

      @Override
      public void onClose() {
        peer.onClose();
      }
    };
  }
}
