package io.kestrel.transport.diameter;

import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Accepts Diameter connections, and deals them out to the reactors in turn. */
public final class DiameterListener implements AutoCloseable {
  private static final int BACKLOG = 4096;

  /** A reactor's sockets, and who takes a new connection there. */
  public record Loop(DiameterSockets sockets, Function<Connection, Connection.Listener> accept) {}

  private final Channel server;
  private volatile @Nullable DiameterTls tls;
  private int next;

  /** Listens on plain TCP. */
  public DiameterListener(InetSocketAddress address, List<Loop> loops) throws IOException {
    this(address, null, loops);
  }

  /** Binds, and waits for that: call it from outside the reactors. */
  public DiameterListener(InetSocketAddress address, @Nullable DiameterTls tls, List<Loop> loops)
      throws IOException {
    this.tls = tls;
    DiameterSockets first = loops.getFirst().sockets();
    server = new EpollServerSocketChannel();
    server.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    // One turn empties the backlog, so a connection is never older than the last poll.
    server
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(2 * BACKLOG));
    server
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                next = (next + 1) % loops.size();
                handOver((Channel) accepted, loops.get(next), first.reactor().lastPollNanos());
              }

              // Out of descriptors, most likely. Trying again at once would take the whole thread.
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                LoggerFactory.getLogger(DiameterListener.class)
                    .warn("Accepting no Diameter connection for a second: {}", cause.toString());
                server.config().setAutoRead(false);
                var _ =
                    context
                        .executor()
                        .schedule(() -> server.config().setAutoRead(true), 1, TimeUnit.SECONDS);
              }
            });
    first.reactor().eventLoop().register(server).syncUninterruptibly();
    ChannelFuture bound = server.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for Diameter on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) server.localAddress();
  }

  /** Changes the certificates for the connections to come. */
  public void renew(DiameterTls tls) {
    this.tls = tls;
  }

  /** Stops accepting, and waits for that. Open connections stay. */
  @Override
  public void close() {
    server.close().awaitUninterruptibly();
  }

  private void handOver(Channel channel, Loop loop, long sinceNanos) {
    DiameterTls secure = tls;
    Reactor reactor = loop.sockets().reactor();
    channel.config().setAutoRead(false);
    reactor
        .eventLoop()
        .register(channel)
        .addListener(registered ->
            reactor.guard(() ->
                loop.sockets()
                    .adopt(
                        channel,
                        secure == null ? null : secure.server(channel),
                        true,
                        sinceNanos,
                        loop.accept())));
  }
}
