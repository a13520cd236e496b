package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Diameter connections of one reactor. At the end of a turn it writes those that are due. */
public final class DiameterSockets {
  private final Reactor reactor;
  private final ArrayDeque<SocketConnection> unfinished = new ArrayDeque<>();
  private final ArrayDeque<SocketConnection> unwatched = new ArrayDeque<>();
  private final StreamFramer.Shared reads = new StreamFramer.Shared();
  private final ReadShares shares = new ReadShares();
  private final Burden burden = new Burden();
  private final Set<SocketConnection> certified = new HashSet<>();
  private @Nullable DiameterTls renewed;
  private int places;

  public DiameterSockets(Reactor reactor) {
    this.reactor = reactor;
    Ioctl.prepare();
    TcpBytes.prepare();
    reactor.afterPoll(this::readUnwatched);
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
    try {
      connect(TcpWire.dial(address), startNanos, tls, opened, failed);
    } catch (IOException refused) {
      reactor.execute(() -> failed.accept(refused));
    }
  }

  /** The same, for a wire that has just begun to connect. */
  void connect(
      Wire wire,
      long startNanos,
      @Nullable DiameterTls tls,
      Function<Connection, Connection.Listener> opened,
      Consumer<Throwable> failed) {
    reactor.execute(() ->
        new Dial(
                reactor,
                wire,
                () ->
                    adopt(wire, () -> tls == null ? null : tls.client(), false, startNanos, opened),
                failed)
            .start());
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
  void onCertified(SocketConnection connection) {
    certified.add(connection);
    if (renewed != null) {
      connection.review(renewed);
    }
  }

  void forget(SocketConnection connection) {
    certified.remove(connection);
    burden.addConnections(-1);
  }

  /** Takes over a connected wire that has not been read. Any thread may call this. */
  void adopt(
      Wire wire,
      Supplier<@Nullable SslHandler> tls,
      boolean accepted,
      long sinceNanos,
      Function<Connection, Connection.Listener> opened) {
    burden.addConnections(1);
    reactor.execute(() -> {
      var _ = new SocketConnection(this, wire, tls.get(), accepted, sinceNanos, opened);
    });
  }

  Turns newTurns() {
    return new Turns(reactor.pace(), places++, reactor.pollNanos());
  }

  /** It is read when it is due, with no poll, until it says otherwise. */
  void unwatch(SocketConnection connection) {
    unwatched.add(connection);
  }

  void atEndOfTurn(SocketConnection connection) {
    unfinished.add(connection);
  }

  Burden burden() {
    return burden;
  }

  ReadShares shares() {
    return shares;
  }

  Reactor reactor() {
    return reactor;
  }

  StreamFramer newFramer(Consumer<Message> receiver) {
    return new StreamFramer(reads, receiver);
  }

  private void readUnwatched() {
    visit(unwatched, SocketConnection::readUnwatched);
  }

  private void endTurn() {
    shares.endTurn();
    burden.endTurn(reactor.nowNanos());
    visit(unfinished, SocketConnection::endTurn);
  }

  /** A visit may add connections, which wait for the next round. */
  private static void visit(ArrayDeque<SocketConnection> queue, Predicate<SocketConnection> stays) {
    for (int left = queue.size(); left > 0; left--) {
      SocketConnection connection = queue.remove();
      if (stays.test(connection)) {
        queue.add(connection);
      }
    }
  }
}
