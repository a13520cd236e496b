package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.ArrivalClock;
import io.kestrel.transport.Reactor;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One connection, by TCP, TLS or SCTP. Its {@link Turns} say when it is read and written.
 *
 * <pre>
 *  Wire ─► (TlsSession) ─► StreamFramer ─► Listener
 *  Wire ◄─ SendQueue ◄─ (TlsSession) ◄─ Gathered ◄─ send
 * </pre>
 */
final class SocketConnection implements Connection, Watch.Watcher {
  private static final long BEHIND_BYTES = 64 << 10;

  /**
   * More would save no system call. And arrays that grow at the start of an overload make the
   * collector's pauses long (journal/first-touches.md).
   */
  private static final int MOST_GATHERED_BYTES = 240 << 10;

  private static final long HANDSHAKE_NANOS = 10_000_000_000L;
  private static final long CLOSE_NANOS = 2_000_000_000;

  private final DiameterSockets sockets;
  private final Reactor reactor;
  private final Wire wire;
  private final Watch watch;
  private final boolean accepted;
  private final Turns turns;
  private final ReadShares.Share share;
  private final ArrivalClock arrivals;
  private final StreamFramer framer;
  private final Gathered gathered = new Gathered();
  private final SendQueue queue;
  private final @Nullable TlsSession tls;
  private final Consumer<Message> onLate = this::onLate;
  private final Listener listener;
  private List<InetAddress> localHosts = List.of();
  private List<InetAddress> remoteHosts = List.of();
  private Consumer<Message> ifLate = _ -> {};

  /** Whether bytes may have come since the last read. */
  private boolean unread;

  /** If so, when the last poll began after which the socket was still empty. */
  private long emptyNanos;

  private long gatheredNanos;
  private long sentBytes;
  private long askedNanos;
  private long limitNanos = Long.MAX_VALUE;
  private boolean heard;
  private boolean reading = true;
  private boolean watched = true;
  private boolean keepsReading;
  private boolean awaitsEndOfTurn;
  private boolean closing;
  private boolean closed;
  private long closeByNanos;
  private @Nullable String fault;

  /** Takes over a connected wire, which may have been receiving since some time. */
  SocketConnection(
      DiameterSockets sockets,
      Wire wire,
      @Nullable SslHandler handler,
      boolean accepted,
      long sinceNanos,
      Function<Connection, Listener> opened) {
    this.sockets = sockets;
    this.wire = wire;
    this.accepted = accepted;
    reactor = sockets.reactor();
    watch = new Watch(reactor, wire.descriptor(), this);
    turns = sockets.newTurns();
    share = sockets.shares().newShare(accepted);
    arrivals = new ArrivalClock(sinceNanos, System.nanoTime());
    framer = sockets.newFramer(this::deliver);
    queue = new SendQueue(wire);
    tls = handler == null ? null : new TlsSession(handler, queue);
    try {
      open();
    } catch (IOException broken) {
      onBroken(broken);
    }
    listener = opened.apply(this);
  }

  private void open() throws IOException {
    wire.open();
    localHosts = wire.localHosts();
    remoteHosts = wire.remoteHosts();
    if (tls != null) {
      tls.proceed();
      reactor.executeIn(HANDSHAKE_NANOS, this::requireHandshake);
    }
    updateWatch();
  }

  @Override
  public byte[] localAddress() {
    return localAddresses().getFirst();
  }

  @Override
  public List<byte[]> localAddresses() {
    return localHosts.isEmpty() ? List.of(new byte[4]) : octetsOf(localHosts);
  }

  @Override
  public String remoteAddress() {
    return remoteHosts.isEmpty() ? UNKNOWN_ADDRESS : remoteHosts.getFirst().getHostAddress();
  }

  @Override
  public List<byte[]> remoteAddresses() {
    return octetsOf(remoteHosts);
  }

  @Override
  public boolean isTls() {
    return tls != null;
  }

  @Override
  public List<String> certifiedNames() {
    return tls == null ? List.of() : tls.peerNames();
  }

  @Override
  public void send(MessageWriter message) {
    if (closing) {
      return;
    }
    if (gathered.size() == 0) {
      awaitEndOfTurn();
      gatheredNanos = reactor.nowNanos();
    }
    int length = message.length();
    System.arraycopy(message.array(), 0, gathered.claim(length), gathered.size(), length);
    gathered.extend(length);
    if (gathered.size() >= MOST_GATHERED_BYTES) {
      write(); // The rest of this turn's keep their slot.
    }
  }

  @Override
  public void sendBy(MessageWriter message, long deadlineNanos, Consumer<Message> ifLate) {
    if (!closing) {
      this.ifLate = ifLate;
      gathered.setDeadline(deadlineNanos);
      send(message);
    }
  }

  /** What has gathered gets its place in the stream only as it is written. */
  @Override
  public long writtenBytes() {
    flush();
    return queue.position();
  }

  @Override
  public boolean hasDelivered(long position) {
    return !closed && wire.showsDelivery() && queue.position() - undeliveredBytes() >= position;
  }

  @Override
  public void limitDelivery(long nanos) {
    limitNanos = nanos;
    try {
      if (!closed) {
        wire.limitDelivery(nanos);
      }
    } catch (IOException refused) {
      fail(String.valueOf(refused.getMessage()));
    }
  }

  @Override
  public void readInFull() {
    share.stopGivingWay();
  }

  @Override
  public void keepReading(boolean on) {
    keepsReading = on;
    try {
      updateWatch();
    } catch (IOException broken) {
      onBroken(broken);
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && !queue.isLong() && gathered.size() < SendQueue.LONG_BYTES;
  }

  @Override
  public long queuedBytes() {
    return closed ? 0 : queue.bytes() + gathered.size();
  }

  @Override
  public boolean isBehind() {
    // The kernel is asked only if the answer may be yes, and once for a batch of notices.
    long nowNanos = reactor.nowNanos();
    if (queue.position() - sentBytes > BEHIND_BYTES && askedNanos != nowNanos && !closed) {
      askedNanos = nowNanos;
      sentBytes = queue.position() - queue.bytes() - wire.unsentBytes();
    }
    return queue.position() - sentBytes > BEHIND_BYTES;
  }

  @Override
  public Optional<String> fault() {
    return Optional.ofNullable(fault);
  }

  @Override
  public void close() {
    if (!closing) {
      closing = true;
      closeByNanos = reactor.nowNanos() + CLOSE_NANOS;
      awaitEndOfTurn();
    }
  }

  @Override
  public void reset() {
    end(false);
  }

  @Override
  public void onStop() {
    reset();
  }

  @Override
  public void onReady(int events) {
    try {
      if ((events & Watch.WRITABLE) != 0 && !closed) {
        queue.proceed();
        updateWatch();
      }
      boolean ended = (events & Watch.ENDED) != 0;
      if ((ended || (reading && (events & Watch.READABLE) != 0)) && !closed) {
        noteUnread();
        if (ended || turns.mayRead(reactor.pollNanos())) {
          read();
        } else if (watched) {
          // Every poll would find it again, until its turn.
          watched = false;
          sockets.unwatch(this);
          updateWatch();
        }
      }
    } catch (IOException broken) {
      onBroken(broken);
    }
  }

  /** Reads if that is due. Returns whether it is still too busy to be worth polling. */
  boolean readUnwatched() {
    try {
      if (reading && !closed && !turns.mayRead(reactor.pollNanos())) {
        return true;
      }
      if (reading && !closed && read() > 0 && reactor.pace().isSliced()) {
        unread = true;
        emptyNanos = reactor.pollNanos();
        return true;
      }
      watched = true;
      updateWatch();
    } catch (IOException broken) {
      onBroken(broken);
    }
    return false;
  }

  void review(DiameterTls settings) {
    if (tls != null && !tls.isTrustedBy(settings)) {
      fail("its certificate is no longer trusted");
    }
  }

  /** Writes what has gathered, if that is due. Returns whether it needs the next turn's end too. */
  boolean endTurn() {
    if (closing
        || gathered.hasDeadlines()
        || turns.mayWrite(gathered.size(), reactor.pollNanos())) {
      flush();
    }
    if (closing && !closed) {
      finishClose();
    }
    awaitsEndOfTurn = !closed && (closing || gathered.size() > 0);
    return awaitsEndOfTurn;
  }

  private void noteUnread() {
    if (!unread) {
      unread = true;
      emptyNanos = reactor.lastPollNanos();
    }
  }

  /** Returns how many bytes it has read. */
  private int read() throws IOException {
    int total = 0;
    boolean more;
    do {
      ByteBuffer room = framer.room(Math.max(share.leftBytes(), ReadShares.LEAST_BYTES));
      int bytes = wire.read(room);
      if (bytes < 0) {
        reset();
        return 0;
      }
      more = !room.hasRemaining();
      if (bytes > 0) {
        heard = true;
        total += bytes;
        reactor.tick();
        long startNanos = reactor.nowNanos();
        arrivals.onRead(more, emptyNanos, startNanos);
        take(room, bytes);
        sockets.shares().spend(System.nanoTime() - startNanos);
      }
      share.count(bytes, more);
    } while (more && share.leftBytes() > 0 && reading && !closed);
    if (more) {
      arrivals.onBacklog(System.nanoTime());
    }
    unread = false;
    sockets.burden().onRead(total);
    turns.onRead(total, more, reactor.pollNanos());
    return total;
  }

  private void take(ByteBuffer room, int bytes) throws IOException {
    if (tls == null) {
      framer.cut();
      return;
    }
    boolean established = tls.isEstablished();
    tls.decrypt(room.flip().position(room.limit() - bytes));
    if (!established && tls.isEstablished()) {
      sockets.onCertified(this);
    }
    for (ByteBuf plain; !closed && (plain = tls.nextPlain()) != null; ) {
      try {
        while (plain.isReadable()) {
          plain.readBytes(framer.room(plain.readableBytes()));
          framer.cut();
        }
      } finally {
        plain.release();
      }
    }
    updateWatch();
  }

  private void deliver(Message message) {
    if (!closing) {
      listener.onMessage(message, arrivals.arrivedNanos());
    }
  }

  /**
   * A peer that does not read its answers is not read either. The side that dialled reads on, or
   * two of us could wait for each other.
   */
  private void updateWatch() throws IOException {
    if (closed) {
      return;
    }
    boolean reads = !accepted || keepsReading || !queue.isLong();
    if (reads != reading) {
      reading = reads;
      if (reads) {
        arrivals.onBacklog(System.nanoTime());
      } else {
        noteUnread();
        arrivals.onRead(false, emptyNanos, System.nanoTime());
      }
    }
    watch.want((reads && watched ? Watch.READABLE : 0) | (queue.bytes() > 0 ? Watch.WRITABLE : 0));
  }

  private void awaitEndOfTurn() {
    if (!awaitsEndOfTurn) {
      awaitsEndOfTurn = true;
      sockets.atEndOfTurn(this);
    }
  }

  private void flush() {
    if (gathered.size() > 0) {
      turns.onWritten(reactor.pollNanos());
      write();
    }
  }

  private void write() {
    // A fresh clock: the process may have been paused since these messages were judged.
    long nowNanos = System.nanoTime();
    ByteBuffer bytes = gathered.take(nowNanos, onLate);
    if (nowNanos - gatheredNanos > limitNanos) {
      fail("we were too late to write to it");
    } else if (queue.bytes() > MAX_QUEUED_BYTES) {
      fail("it does not read");
    } else if (!closed && bytes.hasRemaining()) {
      try {
        if (tls == null) {
          queue.write(bytes);
        } else {
          tls.encrypt(bytes);
        }
        updateWatch();
      } catch (IOException broken) {
        onBroken(broken);
      }
    }
  }

  private void onLate(Message message) {
    reactor.execute(() -> ifLate.accept(message));
  }

  private long undeliveredBytes() {
    return queue.bytes() + wire.undeliveredBytes();
  }

  private void finishClose() {
    if (undeliveredBytes() == 0) {
      try {
        if (tls != null) {
          tls.finish();
        }
        end(true);
      } catch (IOException gone) {
        reset();
      }
    } else if (reactor.nowNanos() - closeByNanos > 0) {
      fail("it did not take our messages in time");
    }
  }

  private void requireHandshake() {
    if (tls != null && !tls.isEstablished()) {
      fail("it did not finish the TLS handshake in time");
    }
  }

  /** A broken socket, failed TLS or a stream that cannot be framed. */
  private void onBroken(IOException cause) {
    if (heard || !accepted || !wire.getsHealthChecks()) {
      fail(String.valueOf(cause.getMessage()));
    }
    reset();
  }

  private void fail(String why) {
    if (!closed) {
      fault = why;
    }
    reset();
  }

  private void end(boolean orderly) {
    if (closed) {
      return;
    }
    closing = true;
    closed = true;
    watch.cancel();
    wire.close(orderly);
    queue.discard();
    if (tls != null) {
      tls.discard();
    }
    sockets.forget(this);
    reactor.execute(() -> listener.onClose());
  }

  private static List<byte[]> octetsOf(List<InetAddress> hosts) {
    return hosts.stream().map(InetAddress::getAddress).toList();
  }
}
