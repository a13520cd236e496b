package io.kestrel.load.socket;

import io.kestrel.diameter.peer.Connection;
import io.kestrel.load.peer.Dialler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.CloseHelper;

/**
 * One thread's connections. They share no code with the server's, so that the tool which measures
 * stays the same while the server changes.
 */
public final class Sockets implements Dialler, AutoCloseable {
  private static final long CONNECT_NANOS = 3_000_000_000L;
  private static final int BACKLOG = 4096;

  /** For each connection, on average, before all are looked at again. */
  private static final int REREADS = 8;

  /** Past this, reading comes before all else, or requests would time out by our own fault. */
  private static final long MOST_UNREAD_NANOS = 100_000_000;

  private record Dial(
      SocketChannel channel,
      long sinceNanos,
      Function<Connection, Listener> opened,
      Consumer<Throwable> failed) {}

  final Inbox inbox;
  final TurnClock clock;
  final Executor owner;

  private final Selector selector = Selector.open();
  private final List<ServerSocketChannel> servers = new ArrayList<>();
  private final List<Dial> dials = new ArrayList<>();
  private final List<TcpConnection> connections = new ArrayList<>();
  private final Queue<TcpConnection> readable = new ArrayDeque<>();
  private int rereads;
  private long selectedNanos;
  private long emptiedNanos;

  /** The owner runs tasks on this thread, later. */
  public Sockets(TurnClock clock, Executor owner) throws IOException {
    this.clock = clock;
    this.owner = owner;
    inbox = new Inbox(clock);
  }

  @Override
  public void dial(
      InetSocketAddress address,
      Function<Connection, Listener> opened,
      Consumer<Throwable> failed) {
    SocketChannel channel = null;
    try {
      channel = SocketChannel.open();
      configure(channel);
      channel.connect(address);
      dials.add(new Dial(channel, clock.getAsLong(), opened, failed));
    } catch (IOException e) {
      CloseHelper.quietClose(channel);
      failed.accept(e);
    }
  }

  /** Accepts connections on a free port of the loopback address, which it returns. */
  public InetSocketAddress listen(Function<Connection, Listener> opened) throws IOException {
    ServerSocketChannel server = ServerSocketChannel.open();
    servers.add(server);
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), BACKLOG);
    Runnable accept = () -> accept(server, opened);
    server.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT, accept);
    return (InetSocketAddress) server.getLocalAddress();
  }

  /** Sets what runs when a batch has been foreseen, before it is handled. */
  public void beforeBatch(Runnable task) {
    inbox.beforeBatch = task;
  }

  /**
   * Hands on what has arrived, without waiting. Once the time has come it begins no further
   * connection, and the next call goes on with those.
   */
  public void read(long untilNanos) throws IOException {
    if (readable.isEmpty()) {
      emptiedNanos = rereads > REREADS * connections.size() ? emptiedNanos : selectedNanos;
      rereads = 0;
      selectedNanos = clock.getAsLong();
      selector.selectNow(this::onReady);
    }
    boolean behind = clock.getAsLong() - emptiedNanos > MOST_UNREAD_NANOS;
    while (!readable.isEmpty()) {
      TcpConnection connection = readable.remove();
      connection.read();
      // A busy connection may come again, but not so often that the others are never looked at.
      if (inbox.wasFull && (behind || ++rereads <= REREADS * connections.size())) {
        readable.add(connection);
      }
      if (!behind && clock.getAsLong() >= untilNanos) {
        break;
      }
    }
    inbox.deliver();
    for (int i = dials.size() - 1; i >= 0; i--) {
      if (hasEnded(dials.get(i))) {
        dials.remove(i);
      }
    }
  }

  /** Whether the last read ran out of time. */
  public boolean hasUnread() {
    return !readable.isEmpty();
  }

  /** All that had arrived by this time had been read before the message in hand. */
  public long emptiedNanos() {
    return emptiedNanos;
  }

  /** One write for each connection that has something to send. */
  public void write() {
    for (int i = connections.size() - 1; i >= 0; i--) {
      if (!connections.get(i).write()) {
        connections.remove(i);
      }
    }
  }

  @Override
  public void close() {
    dials.forEach(dial -> CloseHelper.quietClose(dial.channel()));
    connections.forEach(TcpConnection::reset);
    servers.forEach(CloseHelper::quietClose);
    CloseHelper.quietClose(selector);
  }

  private void onReady(SelectionKey key) {
    if (key.attachment() instanceof TcpConnection connection) {
      readable.add(connection);
    } else {
      ((Runnable) key.attachment()).run();
    }
  }

  private void accept(ServerSocketChannel server, Function<Connection, Listener> opened) {
    SocketChannel channel = null;
    try {
      channel = server.accept();
      if (channel != null) {
        configure(channel);
        dials.add(new Dial(channel, clock.getAsLong(), opened, _ -> {}));
      }
    } catch (IOException _) {
      CloseHelper.quietClose(channel); // Its client dials again.
    }
  }

  private static void configure(SocketChannel channel) throws IOException {
    channel.configureBlocking(false);
    channel.setOption(StandardSocketOptions.TCP_NODELAY, true);
    channel.setOption(StandardSocketOptions.SO_LINGER, 0);
  }

  private boolean hasEnded(Dial dial) {
    SocketChannel channel = dial.channel();
    try {
      if (channel.finishConnect()) {
        SelectionKey key = channel.register(selector, SelectionKey.OP_READ);
        var connection = new TcpConnection(this, channel);
        key.attach(connection);
        connections.add(connection);
        connection.listener = dial.opened().apply(connection);
        return true;
      }
      if (clock.getAsLong() - dial.sinceNanos() > CONNECT_NANOS) {
        throw new SocketTimeoutException("the connection timed out");
      }
      return false;
    } catch (IOException e) {
      CloseHelper.quietClose(channel);
      dial.failed().accept(e);
      return true;
    }
  }
}
