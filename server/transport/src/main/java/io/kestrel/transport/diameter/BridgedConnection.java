package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose channel runs on another thread than its reactor. It cannot tell what has been
 * delivered: the JDK cannot see an SCTP association's send queue.
 */
final class BridgedConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final int READ_BYTES = 2048;
  private static final int READS_PER_BATCH = 256;
  private static final long TICK_NANOS = 5_000_000;
  private static final long CLOSE_SECONDS = 2;
  private static final WriteBufferWaterMark LONG_QUEUE =
      new WriteBufferWaterMark(256 << 10, 1 << 20);

  /** What lies below the channel. */
  interface Socket {
    List<byte[]> localAddresses() throws IOException;

    List<byte[]> remoteAddresses() throws IOException;

    /** Whether closing drops what is undelivered, also when the process is killed. */
    void setAbortive(boolean abortive) throws IOException;

    void limitDelivery(long nanos) throws IOException;
  }

  private interface Step {
    void run() throws IOException;
  }

  private final Channel channel;
  private final Socket socket;
  private final boolean accepted;
  private final Reactor reactor;
  private final List<byte[]> localAddresses;
  private final List<byte[]> remoteAddresses;
  private final String remoteAddress;
  private volatile @Nullable String fault;
  private volatile boolean closing;
  private volatile boolean keepsReading;

  // These belong to the reactor.
  private @Nullable Listener listener;
  private ChannelFuture lastWrite;

  // These belong to the channel's thread.
  private final StreamFramer framer =
      new StreamFramer(new byte[READ_BYTES], new Message(), this::handOver);
  private long emptyNanos = System.nanoTime();
  private long tickNanos = emptyNanos;
  private long batchNanos;
  private int batchReads;
  private int untakenBatches;
  private boolean quiet;

  private BridgedConnection(Channel channel, Socket socket, boolean accepted, Reactor reactor)
      throws IOException {
    this.channel = channel;
    this.socket = socket;
    this.accepted = accepted;
    this.reactor = reactor;
    localAddresses = socket.localAddresses();
    if (localAddresses.isEmpty()) {
      throw new IOException("it closed at once");
    }
    remoteAddresses = socket.remoteAddresses();
    remoteAddress = Addresses.remote(channel);
    lastWrite = channel.newSucceededFuture();
  }

  /** Call it on the channel's thread, before the first read. */
  static void start(
      Channel channel,
      Socket socket,
      boolean accepted,
      Reactor reactor,
      Function<Connection, Listener> opened)
      throws IOException {
    socket.setAbortive(true);
    var bridge = new BridgedConnection(channel, socket, accepted, reactor);
    channel.config().setWriteBufferWaterMark(LONG_QUEUE);
    // An SCTP read returns one message, so a short one does not show that the socket is empty.
    channel
        .config()
        .setRecvByteBufAllocator(
            new FixedRecvByteBufAllocator(READ_BYTES)
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(READS_PER_BATCH));
    channel.pipeline().addLast(bridge);
    reactor.execute(() -> bridge.listener = opened.apply(bridge));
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
    bridge.decideReading();
  }

  @Override
  public byte[] localAddress() {
    return localAddresses.getFirst();
  }

  @Override
  public List<byte[]> localAddresses() {
    return localAddresses;
  }

  @Override
  public List<byte[]> remoteAddresses() {
    return remoteAddresses;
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
    if (queuedBytes() > MAX_QUEUED_BYTES) {
      fail("it does not read");
    }
    if (!closing) {
      lastWrite = channel.writeAndFlush(Unpooled.wrappedBuffer(message.toBytes()));
    }
  }

  /** Its thread writes at once, so a fresh clock is enough. */
  @Override
  public void sendBy(MessageWriter message, long deadlineNanos, Consumer<Message> ifLate) {
    if (System.nanoTime() - deadlineNanos < 0) {
      send(message);
    } else {
      Message late = new Message().wrap(message.toBytes(), 0);
      reactor.execute(() -> ifLate.accept(late));
    }
  }

  @Override
  public void limitDelivery(long nanos) {
    onChannelThread(() -> socket.limitDelivery(nanos));
  }

  @Override
  public void keepReading(boolean on) {
    keepsReading = on;
    if (!channel.isWritable()) {
      onChannelThread(this::decideReading);
    }
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public long queuedBytes() {
    return channel.isOpen() ? channel.bytesBeforeWritable() : 0;
  }

  @Override
  public void close() {
    if (closing) {
      return;
    }
    closing = true;
    lastWrite.addListener(_ ->
        onChannelThread(() -> {
          socket.setAbortive(false);
          var _ = channel.close();
        }));
    onChannelThread(() -> {
      var _ =
          channel
              .eventLoop()
              .schedule(
                  () -> fail("it did not take our messages in time"),
                  CLOSE_SECONDS,
                  TimeUnit.SECONDS);
    });
  }

  @Override
  public void reset() {
    closing = true;
    var _ = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf received) {
    if (batchReads++ == 0) {
      batchNanos = System.nanoTime();
    }
    framer.add(received);
  }

  private void handOver(Message view) {
    Message message = new Message().wrap(view.copy(), 0);
    long arrivedNanos = emptyNanos;
    reactor.execute(() -> {
      if (!closing) {
        listener().onMessage(message, arrivedNanos);
      }
    });
  }

  /** Reads no more until the reactor has taken this batch. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (batchReads > 0 && batchReads < READS_PER_BATCH) {
      emptyNanos = batchNanos;
    }
    batchReads = 0;
    quiet = false;
    untakenBatches++;
    decideReading();
    reactor.execute(() ->
        onChannelThread(() -> {
          untakenBatches--;
          decideReading();
        }));
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    decideReading();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(String.valueOf(cause.getMessage()));
  }

  /**
   * Only the channel's thread decides, or a stale "stop" could land after the last "go". The side
   * that dialled reads even while its queue is long, or two of us could wait for each other.
   */
  private void decideReading() {
    channel
        .config()
        .setAutoRead(untakenBatches == 0 && (channel.isWritable() || !accepted || keepsReading));
  }

  private void onChannelThread(Step step) {
    if (channel.isOpen()) {
      channel
          .eventLoop()
          .execute(() -> {
            try {
              if (channel.isOpen()) {
                step.run();
              }
            } catch (IOException e) {
              fail(String.valueOf(e.getMessage()));
            }
          });
    }
  }

  private void fail(String why) {
    if (channel.isOpen() && fault == null) {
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
