package io.kestrel.sbi;

import io.kestrel.transport.ArrivalClock;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.link.Complaints;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Accepts connections, and gives them to the threads in turn. */
public final class SbiListener implements AutoCloseable {
  private final Channel listening;
  private int next;

  /** Call it from outside the threads. */
  public SbiListener(InetSocketAddress address, List<SbiServer> servers) throws IOException {
    Reactor reactor = servers.getFirst().thread.reactor;
    var arrivals = new ArrivalClock(System.nanoTime(), System.nanoTime());
    var acceptor =
        new ChannelInboundHandlerAdapter() {
          @Override
          public void channelRead(ChannelHandlerContext ctx, Object accepted) {
            // Netty accepts one in a turn, so more may have waited as long.
            long nowNanos = System.nanoTime();
            arrivals.onRead(false, reactor.lastPollNanos(), nowNanos);
            arrivals.onBacklog(nowNanos);
            hand(
                (Channel) accepted,
                servers.get(Math.floorMod(next++, servers.size())),
                arrivals.arrivedNanos());
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext ctx, Throwable failure) {
            // No descriptor is left, and the backlog would wake us again at once.
            SbiThread thread = servers.getFirst().thread;
            thread.complain("Cannot accept a 5G connection: " + Complaints.reason(failure));
            ctx.channel().config().setAutoRead(false);
            reactor.executeIn(
                TimeUnit.SECONDS.toNanos(1), () -> ctx.channel().config().setAutoRead(true));
          }
        };
    ChannelFuture binding =
        new Bootstrap()
            .group(reactor.eventLoop())
            .channel(EpollServerSocketChannel.class)
            .handler(acceptor)
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen for 5G on %s:%d (%s); stop what uses it, or configure another address"
              .formatted(
                  address.getHostString(), address.getPort(), Complaints.reason(binding.cause())),
          binding.cause());
    }
    listening = binding.channel();
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) listening.localAddress();
  }

  /** Stops accepting. Open connections stay. */
  @Override
  public void close() {
    listening.close().awaitUninterruptibly();
  }

  private static void hand(Channel channel, SbiServer server, long sinceNanos) {
    channel
        .pipeline()
        .addLast(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel registered) {
                server.accept(registered, sinceNanos);
              }
            });
    var _ = server.thread.reactor.eventLoop().register(channel);
  }
}
