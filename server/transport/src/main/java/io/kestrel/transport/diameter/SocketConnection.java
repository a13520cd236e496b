package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One TCP or TLS connection. A turn's messages leave in one write. The socket lingers for no time,
 * so that even a killed process leaves nothing behind to arrive late.
 */
final class SocketConnection implements Connection {
  private static final int LEAST_GATHER_BYTES = 1 << 10;

  /** An array that shrank and grew with each burst would fill the old generation. */
  private static final int FADING_TURNS = 4096;

  private static final WriteBufferWaterMark LONG_QUEUE =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  private static final long BEHIND_BYTES = 64 << 10;

  private static final long CLOSE_NANOS = 2_000_000_000;

  private final DiameterSockets sockets;
  private final Reactor reactor;
  private final Channel channel;
  private final Socket socket;
  private final byte[] localAddress;
  private final String remoteAddress;
  private final boolean accepted;
  private final ArrivalClock arrivals;
  private byte[] gathered = new byte[LEAST_GATHER_BYTES];
  private int gatheredBytes;
  private final Deadlines deadlines = new Deadlines();
  private final Consumer<Message> onLate = this::onLate;
  private Consumer<Message> ifLate = _ -> {};

  /** The most that one turn has gathered lately. It fades, and the array then shrinks. */
  private int peakBytes;

  private long gatheredNanos;
  private long writtenBytes;
  private long sentBytes;
  private long askedNanos;
  private long limitNanos = Long.MAX_VALUE;
  private boolean plain;
  private boolean heard;
  private boolean keepsReading;
  private boolean awaitsEndOfTurn;
  private boolean closing;
  private long closeByNanos;
  private @Nullable String fault;

  SocketConnection(DiameterSockets sockets, Channel channel, boolean accepted, long sinceNanos) {
    this.sockets = sockets;
    this.reactor = sockets.reactor();
    this.channel = channel;
    socket = (Socket) ((UnixChannel) channel).fd();
    this.accepted = accepted;
    localAddress = Addresses.local(channel);
    remoteAddress = Addresses.remote(channel);
    arrivals = new ArrivalClock(sinceNanos, System.nanoTime());
  }

  void start(@Nullable SslHandler tls, Function<Connection, Listener> opened) {
    setOption(ChannelOption.TCP_NODELAY, true);
    setOption(ChannelOption.SO_LINGER, 0);
    channel.config().setWriteBufferWaterMark(LONG_QUEUE);
    channel.config().setRecvByteBufAllocator(sockets.budget().forConnection(accepted));
    channel.pipeline().addLast(new Meter());
    plain = tls == null;
    if (tls != null) {
      channel.pipeline().addLast(tls);
    }
    Listener listener = opened.apply(this);
    channel.pipeline().addLast(new Receiver(listener));
    channel.closeFuture().addListener(closed -> reactor.execute(listener::onClose));
    channel.config().setAutoRead(true);
  }

  @Override
  public byte[] localAddress() {
    return localAddress;
  }

  @Override
  public String remoteAddress() {
    return remoteAddress;
  }

  @Override
  public List<byte[]> remoteAddresses() {
    return Addresses.remotes(channel);
  }

  @Override
  public boolean isTls() {
    return !plain;
  }

  @Override
  public List<String> certifiedNames() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null ? List.of() : DiameterTls.peerNames(tls);
  }

  @Override
  public void send(MessageWriter message) {
    if (closing) {
      return;
    }
    if (gatheredBytes == 0) {
      awaitEndOfTurn();
      gatheredNanos = reactor.nowNanos();
    }
    int end = gatheredBytes + message.length();
    if (end > gathered.length) {
      gathered = Arrays.copyOf(gathered, 2 * end);
    }
    System.arraycopy(message.array(), 0, gathered, gatheredBytes, message.length());
    gatheredBytes = end;
  }

  @Override
  public void sendBy(MessageWriter message, long deadlineNanos, Consumer<Message> ifLate) {
    if (!closing) {
      this.ifLate = ifLate;
      deadlines.add(gatheredBytes, deadlineNanos);
      send(message);
    }
  }

  private void onLate(Message message) {
    reactor.execute(() -> ifLate.accept(message));
  }

  @Override
  public long writtenBytes() {
    return writtenBytes;
  }

  @Override
  public boolean hasDelivered(long position) {
    return channel.isOpen() && writtenBytes - SendQueue.undeliveredBytes(channel) >= position;
  }

  @Override
  public void limitDelivery(long nanos) {
    limitNanos = nanos;
    setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) (nanos / 1_000_000));
  }

  @Override
  public void keepReading(boolean on) {
    keepsReading = on;
    decideReading();
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable() && gatheredBytes < LONG_QUEUE.high();
  }

  @Override
  public long queuedBytes() {
    return channel.isOpen() ? channel.bytesBeforeWritable() + gatheredBytes : 0;
  }

  @Override
  public boolean isBehind() {
    // The kernel is asked only if the answer may be yes, and once for a batch of notices.
    long nowNanos = reactor.nowNanos();
    if (writtenBytes - sentBytes > BEHIND_BYTES && askedNanos != nowNanos && channel.isOpen()) {
      askedNanos = nowNanos;
      sentBytes = writtenBytes - SendQueue.unsentBytes(channel);
    }
    return writtenBytes - sentBytes > BEHIND_BYTES;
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
    closing = true;
    // Past the TLS handler, whose orderly close would first flush what is queued.
    channel.unsafe().close(channel.voidPromise());
  }

  void review(DiameterTls settings) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null && !settings.trusts(tls)) {
      fail("its certificate is no longer trusted");
    }
  }

  /** Writes what was gathered. Returns whether it needs the end of the next turn too. */
  boolean endTurn() {
    flush();
    if (closing && channel.isOpen()) {
      finishClose();
    }
    awaitsEndOfTurn = closing && channel.isOpen();
    return awaitsEndOfTurn;
  }

  /**
   * A peer that does not read its answers is not read either. The side that dialled reads on, or
   * two of us could wait for each other.
   */
  private void decideReading() {
    boolean reads = !accepted || keepsReading || channel.isWritable();
    if (reads != channel.config().isAutoRead() && channel.isOpen()) {
      long nowNanos = System.nanoTime();
      if (reads) {
        arrivals.onBacklog(nowNanos);
      } else {
        arrivals.onRead(false, reactor.lastPollNanos(), nowNanos);
      }
      channel.config().setAutoRead(reads);
    }
  }

  private void awaitEndOfTurn() {
    if (!awaitsEndOfTurn) {
      awaitsEndOfTurn = true;
      sockets.atEndOfTurn(this);
    }
  }

  private void flush() {
    if (gatheredBytes == 0) {
      return;
    }
    // A fresh clock: the process may have been paused since these messages were judged.
    long nowNanos = System.nanoTime();
    boolean late = nowNanos - gatheredNanos > limitNanos;
    int bytes = deadlines.cutLate(gathered, gatheredBytes, nowNanos, onLate);
    gatheredBytes = 0;
    if (late || channel.bytesBeforeWritable() > MAX_QUEUED_BYTES) {
      fail(late ? "we were too late to write to it" : "it does not read");
    } else if (channel.isOpen() && bytes > 0) {
      write(bytes);
    }
    peakBytes = Math.max(Math.max(bytes, LEAST_GATHER_BYTES), peakBytes - peakBytes / FADING_TURNS);
    if (gathered.length > 8 * peakBytes) {
      gathered = new byte[2 * peakBytes];
    }
  }

  /**
   * Netty's pipeline and queue cost a sixth as much as the kernel, so only a remainder uses them.
   */
  private void write(int bytes) {
    int sent = 0;
    if (plain && SendQueue.channelBytes(channel) == 0) {
      try {
        sent = sockets.send(socket, gathered, bytes);
        writtenBytes += sent;
      } catch (IOException broken) {
        channel.pipeline().fireExceptionCaught(broken);
        return;
      }
    }
    if (sent < bytes) {
      ByteBuf rest =
          channel.alloc().ioBuffer(bytes - sent).writeBytes(gathered, sent, bytes - sent);
      var _ = channel.writeAndFlush(rest, channel.voidPromise());
    }
  }

  private void finishClose() {
    if (hasDelivered(writtenBytes)) {
      setOption(ChannelOption.SO_LINGER, -1);
      var _ = channel.close();
    } else if (reactor.nowNanos() - closeByNanos > 0) {
      fail("it did not take our messages in time");
    }
  }

  private void fail(String why) {
    if (channel.isOpen()) {
      fault = why;
    }
    reset();
  }

  private <T> void setOption(ChannelOption<T> option, T value) {
    if (channel.isOpen()) {
      channel.config().setOption(option, value);
    }
  }

  /** Sits next to the socket, below TLS: counts what is written and times what is read. */
  private final class Meter extends ChannelDuplexHandler {
    private boolean filled;

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      writtenBytes += ((ByteBuf) bytes).readableBytes();
      var _ = context.write(bytes, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      reactor.tick();
      heard = true;
      filled = !((ByteBuf) bytes).isWritable();
      arrivals.onRead(filled, reactor.lastPollNanos(), reactor.nowNanos());
      long startNanos = reactor.nowNanos();
      context.fireChannelRead(bytes);
      sockets.budget().spend(System.nanoTime() - startNanos);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (filled) {
        arrivals.onBacklog(System.nanoTime());
      }
      context.fireChannelReadComplete();
    }

    /** Decoders ask for more when they hold part of a message, even while reading is paused. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (channel.config().isAutoRead()) {
        context.read();
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      decideReading();
    }
  }

  private final class Receiver extends SimpleChannelInboundHandler<ByteBuf> {
    private final Listener listener;

    private final StreamFramer framer = sockets.newFramer(this::deliver);

    Receiver(Listener listener) {
      this.listener = listener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      framer.add(bytes);
    }

    private void deliver(Message message) {
      if (closing) {
        return;
      }
      try {
        listener.onMessage(message, arrivals.arrivedNanos());
      } catch (RuntimeException | Error failure) {
        reactor.fail(failure);
      }
    }

    /** A handshake that times out closes the channel with no exception. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent handshake
          && handshake.cause() instanceof SslHandshakeTimeoutException) {
        fail("it did not finish the TLS handshake in time");
      } else if (SslHandshakeCompletionEvent.SUCCESS.equals(event)) {
        sockets.onCertified(SocketConnection.this, channel);
      }
    }

    /** A broken socket, failed TLS or a stream that cannot be framed (RFC 6733 2.1). */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      // Health checks connect, say nothing and reset.
      if (fault == null && (heard || !accepted)) {
        fault = String.valueOf(cause.getMessage());
      }
      reset();
    }
  }
}
