package io.kestrel.sbi;

import static java.util.Objects.requireNonNull;

import io.kestrel.transport.ArrivalClock;
import io.kestrel.transport.Reactor;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that one turn of a thread spends on HTTP input, handshakes included. A shard
 * shares the thread, and a long turn would look like its death. Connections with more take turns.
 */
final class ReadTurns {
  private static final long TURN_NANOS = 2_000_000;
  private static final int READ_BYTES = 16 * 1024;

  private final Reactor reactor;
  private final Queue<Reader> waiting = new ArrayDeque<>();
  private long spentNanos;

  ReadTurns(Reactor reactor) {
    this.reactor = reactor;
    reactor.beforeSleep(this::endTurn);
  }

  /** Puts the first handler into a channel's pipeline, which keeps this clock. */
  void govern(Channel channel, ArrivalClock arrivals) {
    channel
        .config()
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(4));
    channel.pipeline().addFirst(new Reader(arrivals));
  }

  private void endTurn() {
    while (!waiting.isEmpty() && spentNanos < TURN_NANOS) {
      waiting.remove().resume();
    }
    spentNanos = 0;
    if (!waiting.isEmpty()) {
      reactor.execute(() -> {}); // The thread must not sleep.
    }
  }

  /** It also reads nothing from a peer that does not read our answers. */
  private final class Reader extends ChannelDuplexHandler {
    private final Queue<ByteBuf> held = new ArrayDeque<>(2);
    private final ArrivalClock arrivals;
    private @Nullable ChannelHandlerContext context;

    Reader(ArrivalClock arrivals) {
      this.arrivals = arrivals;
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) {
      boolean filled = !((ByteBuf) bytes).isWritable();
      reactor.tick();
      arrivals.onRead(filled, reactor.lastPollNanos(), reactor.nowNanos());
      if (filled) {
        arrivals.onBacklog(reactor.nowNanos());
      }
      if (spentNanos < TURN_NANOS && waiting.isEmpty()) {
        pass(ctx, bytes);
        return;
      }
      if (held.isEmpty()) {
        waiting.add(this);
      }
      context = ctx;
      held.add((ByteBuf) bytes);
      review(ctx);
    }

    /** The handlers behind this one ask for more whenever reading is off. */
    @Override
    public void read(ChannelHandlerContext ctx) {
      if (ctx.channel().config().isAutoRead()) {
        ctx.read();
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext ctx) {
      review(ctx);
      ctx.fireChannelWritabilityChanged();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext ctx) {
      held.forEach(ByteBuf::release);
      held.clear();
    }

    void resume() {
      ChannelHandlerContext ctx = requireNonNull(context);
      while (!held.isEmpty()) {
        pass(ctx, held.remove());
      }
      ctx.fireChannelReadComplete();
      review(ctx);
    }

    private void pass(ChannelHandlerContext ctx, Object bytes) {
      reactor.tick();
      long startNanos = reactor.nowNanos();
      ctx.fireChannelRead(bytes);
      spentNanos += System.nanoTime() - startNanos;
    }

    private void review(ChannelHandlerContext ctx) {
      boolean reads = held.isEmpty() && ctx.channel().isWritable();
      if (reads && !ctx.channel().config().isAutoRead()) {
        arrivals.onBacklog(System.nanoTime());
      }
      ctx.channel().config().setAutoRead(reads);
    }
  }
}
