package io.kestrel.simulator.world;

import static io.kestrel.simulator.world.World.MS;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * One end of a TCP connection that carries whole messages: in order, with no gap, or not at all.
 */
public final class Socket {
  /** Stands for the FIN or RST that follows the data. */
  private static final byte[] END = new byte[0];

  private record Packet(byte[] bytes, long sentNanos, long dueNanos) {}

  private final World world;
  private final Network network;
  private final SimProcess owner;
  private final Socket peer;
  private final ArrayDeque<Packet> outgoing = new ArrayDeque<>();
  private Consumer<byte[]> onMessage = _ -> {};
  private Runnable onClose = () -> {};
  private long queuedBytes;
  private long sentBytes;
  private long deliveredBytes;
  private long userTimeoutNanos;
  private boolean timing;
  private boolean stalled;
  private boolean held;
  private boolean moving;
  private boolean closed;
  private boolean forgotten;

  Socket(World world, Network network, SimProcess owner, SimProcess other) {
    this.world = world;
    this.network = network;
    this.owner = owner;
    this.peer = new Socket(this, other);
    owner.onEnd(this::onOwnerEnd);
  }

  private Socket(Socket peer, SimProcess owner) {
    this.world = peer.world;
    this.network = peer.network;
    this.owner = owner;
    this.peer = peer;
    owner.onEnd(this::onOwnerEnd);
  }

  /** Both are called by the kernel, so also while the owner is paused. */
  public void listen(Consumer<byte[]> onMessage, Runnable onClose) {
    this.onMessage = onMessage;
    this.onClose = onClose;
  }

  public void send(byte[] message) {
    if (!closed) {
      world.note(Arrays.hashCode(message));
      sentBytes += message.length;
      enqueue(message);
      watchTimeout();
    }
  }

  /** TCP_USER_TIMEOUT: the kernel resets the connection when a message has waited this long. */
  public void setUserTimeout(long nanos) {
    userTimeoutNanos = nanos;
  }

  public long sentBytes() {
    return sentBytes;
  }

  public long deliveredBytes() {
    return deliveredBytes;
  }

  /** What was sent is still delivered, however long that takes. */
  public void close() {
    if (!closed) {
      enqueue(END);
      shut();
    }
  }

  /** Closes, and drops what is undelivered. */
  public void reset() {
    network.onFault(owner, peer.owner, false);
    dropOutgoing();
    enqueue(END);
    shut();
  }

  /** Holds back what this end sends, or lets it go on at once. */
  public void setStalled(boolean stalled) {
    if (stalled != this.stalled) {
      network.onFault(owner, peer.owner, stalled);
    }
    this.stalled = stalled;
    held &= stalled;
    if (!stalled && !moving) {
      moveAfter(0);
    }
  }

  /** A stall out in the network. Neither a reset nor a loss of power recalls what it holds. */
  public void hold() {
    stalled = true;
    held = true;
  }

  public boolean isStalled() {
    return stalled;
  }

  public long queuedBytes() {
    return queuedBytes;
  }

  public boolean isClosed() {
    return closed;
  }

  public SimProcess owner() {
    return owner;
  }

  public Socket peer() {
    return peer;
  }

  @Override
  public String toString() {
    return owner + ">" + peer.owner;
  }

  /** A path has healed, which TCP finds out at its next retransmission. */
  void retransmit() {
    if (!moving && !outgoing.isEmpty()) {
      moveAfter(network.delayNanos(owner, peer.owner) + world.roughly(MS, 300 * MS));
    }
  }

  boolean isSpent() {
    return closed && outgoing.isEmpty();
  }

  private void onOwnerEnd(boolean powerLost) {
    if (powerLost) {
      dropOutgoing();
      closed = true;
      forgotten = true;
    } else if (!closed && world.chance(0.5)) {
      reset();
    } else {
      close();
    }
  }

  private void watchTimeout() {
    if (timing
        || userTimeoutNanos == 0
        || outgoing.isEmpty()
        || outgoing.element().bytes.length == 0) {
      return;
    }
    long leftNanos = outgoing.element().sentNanos + userTimeoutNanos - world.nowNanos();
    if (leftNanos <= 0) {
      reset();
      return;
    }
    timing = true;
    world.after(
        leftNanos,
        () -> {
          timing = false;
          watchTimeout();
        });
  }

  private void enqueue(byte[] bytes) {
    long delayNanos = network.delayNanos(owner, peer.owner);
    outgoing.add(new Packet(bytes, world.nowNanos(), world.nowNanos() + delayNanos));
    queuedBytes += bytes.length;
    if (!moving && outgoing.size() == 1) {
      moveAfter(delayNanos);
    }
  }

  private void dropOutgoing() {
    if (!held) {
      outgoing.clear();
      queuedBytes = 0;
    }
  }

  private void moveAfter(long delayNanos) {
    moving = true;
    world.after(delayNanos, this::move);
  }

  private void move() {
    while (!outgoing.isEmpty() && !stalled && network.carries(owner, peer.owner)) {
      long waitNanos = outgoing.element().dueNanos - world.nowNanos();
      if (waitNanos > 0) {
        moveAfter(waitNanos);
        return;
      }
      deliver(outgoing.remove().bytes);
    }
    moving = false;
  }

  private void deliver(byte[] bytes) {
    queuedBytes -= bytes.length;
    if (bytes.length == 0) {
      peer.dropOutgoing();
      peer.shut();
    } else if (!peer.closed) {
      deliveredBytes += bytes.length;
      peer.onMessage.accept(bytes);
    } else if (peer.forgotten && !peer.moving) {
      peer.reset(); // RFC 9293 3.5.2: a kernel resets a connection that it does not know.
    }
  }

  private void shut() {
    if (!closed) {
      closed = true;
      onClose.run();
    }
  }
}
