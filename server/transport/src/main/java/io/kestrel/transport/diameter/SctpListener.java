package io.kestrel.transport.diameter;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.sctp.SctpChannelOption;
import io.netty.channel.sctp.SctpMessage;
import io.netty.channel.sctp.nio.NioSctpServerChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Accepts Diameter over SCTP. Netty has SCTP only on NIO, so it has a thread of its own. */
public final class SctpListener implements AutoCloseable {
  private static final int DIAMETER_PAYLOAD = 46;

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Channel server;
  private int next;

  /** Binds, and waits for that. A wildcard address offers peers all of this host's addresses. */
  public SctpListener(InetSocketAddress address, List<DiameterListener.Loop> loops)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(thread)
            .channel(NioSctpServerChannel.class)
            .childOption(SctpChannelOption.SCTP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    next = (next + 1) % loops.size();
                    channel.pipeline().addLast(new Payloads());
                    BridgedConnection.start(channel, loops.get(next));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen for SCTP on " + address + ": " + bound.cause().getMessage(),
          bound.cause());
    }
    server = bound.channel();
  }

  public InetSocketAddress address() {
    return (InetSocketAddress) server.localAddress();
  }

  /** Stops accepting. Open associations stay. */
  public void stopAccepting() {
    server.close().awaitUninterruptibly();
  }

  /** Ends every association, and the thread. */
  @Override
  public void close() {
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Reads all streams, and writes to stream 0 in order, as a CLR must not overtake a ULA. */
  private static final class Payloads extends ChannelDuplexHandler {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.fireChannelRead(((SctpMessage) message).content());
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      var _ = context.write(new SctpMessage(DIAMETER_PAYLOAD, 0, (ByteBuf) bytes), promise);
    }
  }
}
