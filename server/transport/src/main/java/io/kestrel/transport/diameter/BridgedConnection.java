package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose channel runs on another thread than its reactor. It cannot tell what has been
 * delivered: the JDK cannot see an SCTP association's send queue.
 */
final class BridgedConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final int READS_PER_BATCH = 256;
  private static final long TICK_NANOS = 5_000_000;

  private final Channel channel;
  private final Reactor reactor;
  private final byte[] localAddress;
  private final String remoteAddress;
  private @Nullable Listener listener;
  private volatile @Nullable String fault;

  // These belong to the channel's thread.
  private long emptyNanos = System.nanoTime();
  private long tickNanos = emptyNanos;
  private long batchNanos;
  private int batchReads;
  private boolean quiet;

  private BridgedConnection(Channel channel, Reactor reactor) {
    this.channel = channel;
    this.reactor = reactor;
    localAddress = Addresses.local(channel);
    remoteAddress = Addresses.remote(channel);
  }

  /** Call it on the channel's thread, before the first read. */
  static void start(Channel channel, DiameterListener.Loop loop) {
    Reactor reactor = loop.sockets().reactor();
    BridgedConnection bridge = new BridgedConnection(channel, reactor);
    // An SCTP read returns one message, so a short one does not show that the socket is empty.
    channel
        .config()
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(2048)
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(READS_PER_BATCH));
    channel.pipeline().addLast(new Framer(), bridge);
    reactor.execute(() -> bridge.listener = loop.accept().apply(bridge));
    var ticks =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(bridge::tick, 0, TICK_NANOS, TimeUnit.NANOSECONDS);
    channel
        .closeFuture()
        .addListener(_ -> {
          ticks.cancel(false);
          reactor.execute(() -> bridge.listener().onClose());
        });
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
  public Optional<String> fault() {
    return Optional.ofNullable(fault);
  }

  @Override
  public void send(MessageWriter message) {
    var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(message.toBytes()));
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void close() {
    var _ = channel.close();
  }

  @Override
  public void reset() {
    close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    if (batchReads++ == 0) {
      batchNanos = System.nanoTime();
    }
    Message message = new Message().wrap(ByteBufUtil.getBytes(frame), 0);
    long arrivedNanos = emptyNanos;
    reactor.execute(() -> listener().onMessage(message, arrivedNanos));
  }

  /** Reads no more until the reactor has taken this batch. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (batchReads > 0 && batchReads < READS_PER_BATCH) {
      emptyNanos = batchNanos;
    }
    batchReads = 0;
    quiet = false;
    channel.config().setAutoRead(false);
    reactor.execute(() -> channel.config().setAutoRead(channel.isWritable()));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(String.valueOf(cause.getMessage()));
  }

  private void fail(String why) {
    if (channel.isOpen()) {
      fault = why;
    }
    reset();
  }

  /** A socket that was polled between two ticks and gave nothing was empty at the first. */
  private void tick() {
    if (quiet && channel.config().isAutoRead()) {
      emptyNanos = tickNanos;
    }
    tickNanos = System.nanoTime();
    quiet = channel.config().isAutoRead();
  }

  private Listener listener() {
    return Objects.requireNonNull(listener, "the reactor's first task sets it");
  }
}
