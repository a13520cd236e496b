package io.kestrel.lab.wan;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One direction of a connection. A cut holds its bytes and its end back, as TCP's retransmissions
 * would, so a stream that outlasts the cut loses nothing.
 */
final class Pipe extends ChannelInboundHandlerAdapter {
  /** Enough for 1 GB/s at 30 ms. */
  private static final long WINDOW_BYTES = 32 << 20;

  private static final long CUT_WINDOW_BYTES = 256 << 10;
  private static final ByteBuf END = Unpooled.EMPTY_BUFFER;

  private final DelayLine line;
  private final BooleanSupplier isCut;
  private final LongSupplier detourNanos;
  private final ArrayDeque<ByteBuf> detoured = new ArrayDeque<>();
  private final ArrayDeque<ByteBuf> arrived = new ArrayDeque<>();
  private @Nullable Channel source;
  private @Nullable Channel sink;
  private long heldBytes;

  Pipe(DelayLine line, BooleanSupplier isCut, LongSupplier detourNanos) {
    this.detourNanos = detourNanos;
    this.line = line;
    this.isCut = isCut;
  }

  /** Bytes wait until there is a sink. One that is closed discards them. */
  void connect(Channel sink) {
    this.sink = sink;
    forward();
  }

  void arrive(ByteBuf bytes) {
    arrived.add(bytes);
  }

  /** Passes on what has arrived, unless the link is cut. */
  void forward() {
    Channel to = sink;
    if (to == null || arrived.isEmpty() || (isCut.getAsBoolean() && to.isOpen())) {
      return;
    }
    while (!arrived.isEmpty()) {
      ByteBuf bytes = arrived.remove();
      int size = bytes.capacity();
      var written = to.write(bytes);
      var _ = written.addListener(size == 0 ? ChannelFutureListener.CLOSE : _ -> hold(-size));
    }
    to.flush();
  }

  void end() {
    send(END);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    source = context.channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    hold(bytes.capacity());
    send(bytes);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close(); // A reset, from a process that was killed.
  }

  /** Bytes keep their order when a detour ends. */
  private void send(ByteBuf bytes) {
    long nanos = detourNanos.getAsLong();
    if (nanos == 0 && detoured.isEmpty()) {
      line.send(this, bytes);
    } else {
      detoured.add(bytes);
      line.after(nanos, () -> line.send(this, detoured.remove()));
    }
  }

  private void hold(int bytes) {
    heldBytes += bytes;
    if (source != null) {
      long window = isCut.getAsBoolean() ? CUT_WINDOW_BYTES : WINDOW_BYTES;
      source.config().setAutoRead(heldBytes < window);
    }
  }
}
