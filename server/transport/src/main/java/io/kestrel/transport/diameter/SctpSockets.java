package io.kestrel.transport.diameter;

import com.sun.nio.sctp.SctpChannel;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.sctp.SctpChannelOption;
import io.netty.channel.sctp.nio.NioSctpChannel;
import io.netty.channel.sctp.nio.NioSctpServerChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.SelectableChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Diameter over SCTP. Netty has SCTP only on NIO, so it has a thread of its own. */
public final class SctpSockets implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final int CONNECT_MILLIS = 3000;

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<InetAddress> hosts;
  private @Nullable Channel server;
  private int next;

  /** Every association has all these hosts. None, or a wildcard, means all of this machine's. */
  public SctpSockets(List<InetAddress> hosts) {
    this.hosts = List.copyOf(hosts);
    thread.execute(() -> {}); // If a shard's dial started it, it would be held to that one's cores.
  }

  /** Binds, waits for that, and returns the port. */
  public int listen(int port, List<DiameterListener.Loop> loops) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(thread)
            .channelFactory(HomedServer::new)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) throws IOException {
                    next = (next + 1) % loops.size();
                    DiameterListener.Loop loop = loops.get(next);
                    bridge(channel, true, loop.sockets().reactor(), loop.accept());
                  }
                })
            .bind(firstHost(port))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen for SCTP on port " + port + ": " + explain(bound.cause()), bound.cause());
    }
    server = bound.channel();
    return ((InetSocketAddress) server.localAddress()).getPort();
  }

  /**
   * Tries a peer's addresses in turn; the one that answers tells of the others. Any thread may call
   * this. Exactly one of the two callbacks runs, on the reactor.
   */
  public void dial(
      List<InetSocketAddress> addresses,
      Reactor reactor,
      Function<Connection, Connection.Listener> opened,
      Consumer<String> failed) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(thread)
            .channelFactory(HomedClient::new)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(addresses.getFirst(), firstHost(0));
    connecting.addListener(done -> {
      Throwable failure = done.cause();
      try {
        if (failure == null) {
          bridge(connecting.channel(), false, reactor, opened);
          return;
        }
      } catch (IOException lostAtOnce) {
        failure = lostAtOnce;
        var _ = connecting.channel().close();
      }
      if (addresses.size() > 1) {
        dial(addresses.subList(1, addresses.size()), reactor, opened, failed);
      } else {
        String why = explain(failure);
        reactor.execute(() -> failed.accept(why));
      }
    });
  }

  /** Open associations stay. */
  public void stopAccepting() {
    if (server != null) {
      server.close().awaitUninterruptibly();
    }
  }

  /** Ends every association, and the thread. */
  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private InetSocketAddress firstHost(int port) {
    return hosts.isEmpty()
        ? new InetSocketAddress(port)
        : new InetSocketAddress(hosts.getFirst(), port);
  }

  private List<InetAddress> otherHosts() {
    return hosts.stream().skip(1).toList();
  }

  private static void bridge(
      Channel channel,
      boolean accepted,
      Reactor reactor,
      Function<Connection, Connection.Listener> opened)
      throws IOException {
    channel.config().setOption(SctpChannelOption.SCTP_NODELAY, true);
    channel.pipeline().addLast(new SctpPayloads());
    SelectableChannel socket = ((AbstractNioChannel.NioUnsafe) channel.unsafe()).ch();
    BridgedConnection.start(
        channel, new Association((SctpChannel) socket), accepted, reactor, opened);
  }

  private static String explain(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String message = String.valueOf(cause.getMessage());
    return cause instanceof UnsupportedOperationException || message.contains("not supported")
        ? message + "; install libsctp, and load the kernel's sctp module"
        : message;
  }

  private final class HomedServer extends NioSctpServerChannel {
    @Override
    protected void doBind(SocketAddress first) throws Exception {
      super.doBind(first);
      for (InetAddress host : otherHosts()) {
        javaChannel().bindAddress(host);
      }
    }
  }

  private final class HomedClient extends NioSctpChannel {
    @Override
    protected boolean doConnect(SocketAddress remote, SocketAddress first) throws Exception {
      javaChannel().bind(first);
      for (InetAddress host : otherHosts()) {
        javaChannel().bindAddress(host);
      }
      return super.doConnect(remote, null);
    }
  }
}
