package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The Diameter connections of one reactor. It writes what each has gathered once a turn. */
public final class DiameterSockets {
  private static final int CONNECT_MILLIS = 3000;
  private static final int WRITE_BYTES = 256 << 10;

  private final Reactor reactor;
  private final ArrayDeque<SocketConnection> unfinished = new ArrayDeque<>();
  private final byte[] reads = new byte[ReadBudget.READ_BYTES];
  private final Message view = new Message();
  private final ByteBuffer writes = ByteBuffer.allocateDirect(WRITE_BYTES);
  private final ReadBudget budget = new ReadBudget();
  private final Set<SocketConnection> certified = new HashSet<>();
  private @Nullable DiameterTls renewed;

  public DiameterSockets(Reactor reactor) {
    this.reactor = reactor;
    SendQueue.prepare();
    reactor.beforeSleep(this::endTurn);
  }

  /** Dials over plain TCP. */
  public void dial(
      InetSocketAddress address,
      Function<Connection, Connection.Listener> opened,
      Consumer<Throwable> failed) {
    dial(address, null, opened, failed);
  }

  /** Any thread may call this. Exactly one of the two callbacks runs, on the reactor. */
  public void dial(
      InetSocketAddress address,
      @Nullable DiameterTls tls,
      Function<Connection, Connection.Listener> opened,
      Consumer<Throwable> failed) {
    long startNanos = System.nanoTime();
    ChannelFuture connecting =
        new Bootstrap()
            .group(reactor.eventLoop())
            .channel(EpollSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .option(ChannelOption.AUTO_READ, false)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    connecting.addListener(done ->
        reactor.execute(() -> {
          if (done.isSuccess()) {
            Channel channel = connecting.channel();
            adopt(channel, tls == null ? null : tls.client(channel), false, startNanos, opened);
          } else {
            failed.accept(done.cause());
          }
        }));
  }

  /**
   * Ends the connections whose certificates these settings would refuse. Any thread may call it.
   */
  public void review(DiameterTls tls) {
    reactor.execute(() -> {
      renewed = tls;
      List.copyOf(certified).forEach(connection -> connection.review(tls));
    });
  }

  /** A handshake has ended, which may have begun before the last review. */
  void onCertified(SocketConnection connection, Channel channel) {
    certified.add(connection);
    channel.closeFuture().addListener(_ -> certified.remove(connection));
    if (renewed != null) {
      connection.review(renewed);
    }
  }

  /** Takes over a connected channel that is registered here and has not yet read. */
  void adopt(
      Channel channel,
      @Nullable SslHandler tls,
      boolean accepted,
      long sinceNanos,
      Function<Connection, Connection.Listener> opened) {
    new SocketConnection(this, channel, accepted, sinceNanos).start(tls, opened);
  }

  /** Offers the first bytes to a socket, and returns how many it took. */
  int send(Socket socket, byte[] bytes, int length) throws IOException {
    int offered = Math.min(length, WRITE_BYTES);
    return socket.send(writes.put(0, bytes, 0, offered), 0, offered);
  }

  void atEndOfTurn(SocketConnection connection) {
    unfinished.add(connection);
  }

  ReadBudget budget() {
    return budget;
  }

  Reactor reactor() {
    return reactor;
  }

  StreamFramer newFramer(Consumer<Message> receiver) {
    return new StreamFramer(reads, view, receiver);
  }

  private void endTurn() {
    budget.endTurn();
    for (int left = unfinished.size(); left > 0; left--) {
      SocketConnection connection = unfinished.remove();
      if (connection.endTurn()) {
        unfinished.add(connection);
      }
    }
  }
}
