package io.kestrel.lab.wan;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One connection between two sites. The target hears nothing of it while the link is cut. */
final class Crossing {
  private final Channel caller;
  private final InetSocketAddress target;
  private final BooleanSupplier isCut;
  private final Consumer<Crossing> finished;
  private final Pipe outward;
  private final Pipe homeward;
  private @Nullable Channel callee;

  Crossing(
      Channel caller,
      InetSocketAddress target,
      DelayLine line,
      BooleanSupplier isCut,
      LongSupplier detourNanos,
      Consumer<Crossing> finished) {
    this.caller = caller;
    this.target = target;
    this.isCut = isCut;
    this.finished = finished;
    outward = new Pipe(line, isCut, detourNanos);
    homeward = new Pipe(line, isCut, detourNanos);
    caller.pipeline().addLast(outward);
    homeward.connect(caller);
    var _ = caller.closeFuture().addListener(_ -> onClosed());
  }

  /** Does whatever the link now allows. Any thread may call it. */
  void proceed() {
    caller
        .eventLoop()
        .execute(() -> {
          if (callee == null && caller.isOpen() && !isCut.getAsBoolean()) {
            dial();
          }
          outward.forward();
          homeward.forward();
        });
  }

  private void dial() {
    ChannelFuture connected =
        new Bootstrap()
            .group(caller.eventLoop())
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.RECVBUF_ALLOCATOR, Wan.READS)
            .handler(homeward)
            .connect(target);
    callee = connected.channel();
    var _ = callee.closeFuture().addListener(_ -> onClosed());
    var _ =
        connected.addListener(_ -> {
          outward.connect(connected.channel());
          if (!connected.isSuccess()) {
            homeward.end();
          }
        });
  }

  private void onClosed() {
    if (caller.isOpen() || (callee != null && callee.isOpen())) {
      return;
    }
    if (callee == null) {
      outward.connect(caller); // A closed sink frees what the caller had sent.
    }
    outward.forward();
    homeward.forward();
    finished.accept(this);
  }
}
