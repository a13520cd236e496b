package io.kestrel.load.peer;

import static java.util.Objects.requireNonNull;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection of a client. It dials again when it closes, trying each agent in turn. */
final class AgentLink implements Peer.Handler {
  private static final long REDIAL_NANOS = 500_000_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Client client;
  private final Network network;
  private final Dialler dialler;
  private final LocalNode local;
  private final List<InetSocketAddress> agents;
  private final Pending<Transaction> pending = new Pending<>();
  private @Nullable Connection connection;
  private @Nullable Peer peer;

  /** Whether the peer was open after its last event. Every request asks this several times. */
  private boolean open;

  private int nextAgent;
  private long dialAtNanos;
  private long openedNanos;
  private long heardNanos;

  /** The length of the last refusal without the E bit, by which the next is guessed unread. */
  private int refusalBytes;

  private String problem = "it does not answer";

  AgentLink(
      Client client,
      Network network,
      Dialler dialler,
      LocalNode local,
      List<InetSocketAddress> agents) {
    this.client = client;
    this.network = network;
    this.dialler = dialler;
    this.local = local;
    this.agents = agents;
    dialAtNanos = network.nowNanos();
  }

  boolean isOpen() {
    return open;
  }

  boolean isUsable() {
    return isOpen() && connection != null && (connection.isWritable() || client.isMoving());
  }

  long openedNanos() {
    return openedNanos;
  }

  /** Why it last failed to open. */
  String problem() {
    return problem;
  }

  int pending() {
    return pending.size();
  }

  /** Takes a transaction whose request is sent next, and returns its Hop-by-Hop id. */
  int expect(Transaction transaction) {
    int hopByHopId = peer == null ? 0 : peer.nextHopByHopId();
    pending.add(hopByHopId, transaction);
    return hopByHopId;
  }

  void send(MessageWriter message) {
    if (connection != null) {
      connection.send(message);
    }
  }

  void dialIfDue(long extraWaitNanos) {
    if (network.nowNanos() - extraWaitNanos >= dialAtNanos && !agents.isEmpty()) {
      dialAtNanos = NEVER;
      dialler.dial(
          agents.get(nextAgent++ % agents.size()), this::onConnected, this::onNotConnected);
    }
  }

  void poll() {
    long nowNanos = network.nowNanos();
    if (peer != null) {
      peer.poll();
      open = peer.isOpen();
    }
    for (int i = 0;
        !pending.isEmpty() && nowNanos - oldest().sentNanos >= network.timeoutNanos();
        i++) {
      foreseeOldest(i);
      Transaction oldest = removeOldest();
      // Nothing at all has come for a whole timeout, so the agent is frozen or cut off.
      if (heardNanos < oldest.sentNanos && connection != null) {
        connection.reset();
        client.beginMove();
      }
      client.onFailed(oldest, Transaction.TIMED_OUT);
    }
  }

  void disconnect() {
    if (peer != null) {
      peer.disconnect();
      open = peer.isOpen();
    }
  }

  @Override
  public void onOpen(RemoteNode remote) {
    openedNanos = network.nowNanos();
  }

  @Override
  public void onMessage(Message message, long arrivedNanos) {
    heardNanos = network.nowNanos();
    if (message.isRequest()) {
      send(client.answer(message));
      return;
    }
    Transaction transaction = pending.remove(message.hopByHopId());
    if (transaction != null) {
      Result result = resultOf(message, transaction);
      refusalBytes = result.isSuccess() || message.isError() ? refusalBytes : message.length();
      client.onAnswer(transaction, message, result);
    }
  }

  @Override
  public boolean isIdle() {
    return pending.isEmpty();
  }

  @Override
  public void onFault(Command command, Result result) {
    problem =
        command.abbreviation()
            + " failed with "
            + result
            + (result.equals(Result.UNKNOWN_PEER) ? ": the allow list lacks this peer" : "");
  }

  @Override
  public void onClose() {
    peer = null;
    open = false;
    connection = null;
    redial();
    if (!pending.isEmpty()) {
      client.beginMove();
    }
    for (int i = 0; !pending.isEmpty(); i++) {
      foreseeOldest(i);
      client.onFailed(removeOldest(), Transaction.CONNECTION_LOST);
    }
  }

  /** Once for each batch of those that fail in a row. */
  private void foreseeOldest(int failed) {
    if (failed % Lookout.BATCH == 0) {
      for (int i = 0; i < Lookout.BATCH; i++) {
        Object transaction = pending.peek(pending.firstId() + i);
        if (transaction != null) {
          network.lookout().willEnd(transaction, false);
        }
      }
      network.lookout().fetch();
    }
  }

  /** Something must be pending. */
  private Transaction oldest() {
    return requireNonNull(pending.get(pending.firstId()));
  }

  private Transaction removeOldest() {
    return requireNonNull(pending.remove(pending.firstId()));
  }

  private static Result resultOf(Message answer, Transaction transaction) {
    if (answer.command() != transaction.command()
        || answer.endToEndId() != transaction.endToEndId) {
      return Transaction.MALFORMED;
    }
    try {
      return Result.of(answer);
    } catch (DiameterException e) {
      return Transaction.MALFORMED;
    }
  }

  private Dialler.Listener onConnected(Connection opened) {
    connection = opened;
    peer = new Peer(opened, local, this, network.clock(), network.random());
    peer.initiate();
    return new Ear(peer);
  }

  private void onNotConnected(Throwable cause) {
    problem = String.valueOf(cause.getMessage());
    redial();
  }

  private void redial() {
    dialAtNanos = network.nowNanos() + REDIAL_NANOS + network.random().nextLong(REDIAL_NANOS);
  }

  private final class Ear implements Dialler.Listener {
    private final Peer base;

    Ear(Peer base) {
      this.base = base;
    }

    @Override
    public void foresee(Message message) {
      if (message.isRequest()) {
        network.lookout().willAnswer(message);
        return;
      }
      Object transaction = pending.peek(message.hopByHopId());
      if (transaction != null) {
        network
            .lookout()
            .willEnd(transaction, !message.isError() && message.length() != refusalBytes);
      }
    }

    @Override
    public void onMessage(Message message, long arrivedNanos) {
      base.onMessage(message, arrivedNanos);
      open = base.isOpen();
    }

    @Override
    public void onClose() {
      base.onClose();
    }
  }
}
