import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * A bare TCP echo, which shows what a network adds by itself at a given rate of packets.
 *
 * <pre>
 * java Echo.java serve PORT
 * java Echo.java HOST,HOST PORT CONNECTIONS_EACH SEGMENTS_A_SECOND BYTES SECONDS
 * </pre>
 *
 * The load is open loop, and a round trip counts from when its segment was due.
 */
public final class Echo {
  /** A congestion window can take many seconds to reach the rate. */
  private static final long WARM_UP_NANOS = 15_000_000_000L;
  private static final long DRAIN_NANOS = 1_000_000_000L;

  private static final class Connection {
    final SocketChannel socket;
    final ByteBuffer in = ByteBuffer.allocateDirect(1 << 17);
    final ByteBuffer out = ByteBuffer.allocateDirect(1 << 20);

    Connection(SocketChannel socket, Selector selector) throws IOException {
      this.socket = socket;
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      socket.register(selector, SelectionKey.OP_READ, this);
    }

    void write() throws IOException {
      socket.write(out.flip());
      out.compact();
    }
  }

  public static void main(String[] args) throws IOException {
    int port = Integer.parseInt(args[1]);
    if (args[0].equals("serve")) {
      serve(port);
    }
    int[] numbers = Arrays.stream(args, 2, 6).mapToInt(Integer::parseInt).toArray();
    measure(args[0].split(","), port, numbers[0], numbers[1], numbers[2], numbers[3]);
  }

  private static void serve(int port) throws IOException {
    var listener = ServerSocketChannel.open().bind(new InetSocketAddress(port), 1024);
    while (true) {
      SocketChannel socket = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread.ofPlatform().start(() -> {
        try (socket) {
          for (var bytes = ByteBuffer.allocateDirect(1 << 16); socket.read(bytes) >= 0; ) {
            socket.write(bytes.flip());
            bytes.clear();
          }
        } catch (IOException _) {
          // The client has finished.
        }
      });
    }
  }

  private static void measure(String[] hosts, int port, int each, int rate, int size, int seconds)
      throws IOException {
    Selector selector = Selector.open();
    List<Connection> connections = new ArrayList<>();
    for (int i = 0; i < each * hosts.length; i++) {
      var address = new InetSocketAddress(hosts[i % hosts.length], port);
      connections.add(new Connection(SocketChannel.open(address), selector));
    }
    long start = System.nanoTime();
    long from = start + WARM_UP_NANOS;
    long until = from + seconds * 1_000_000_000L;
    long[] trips = new long[rate * seconds + 1];
    int count = 0;
    long sent = 0;
    for (long now = start; now < until + DRAIN_NANOS; now = System.nanoTime()) {
      for (long due; (due = start + sent * 1_000_000_000L / rate) < Math.min(now, until); sent++) {
        Connection next = connections.get((int) (sent % connections.size()));
        if (next.out.remaining() >= size) {
          next.out.putLong(due).position(next.out.position() + size - Long.BYTES);
        }
        next.write();
      }
      selector.selectNow();
      for (SelectionKey key : selector.selectedKeys()) {
        Connection ready = (Connection) key.attachment();
        ready.socket.read(ready.in);
        long arrived = System.nanoTime();
        for (ready.in.flip(); ready.in.remaining() >= size; ) {
          long due = ready.in.getLong();
          ready.in.position(ready.in.position() + size - Long.BYTES);
          if (due >= from) {
            trips[count++] = arrived - due;
          }
        }
        ready.in.compact();
      }
      selector.selectedKeys().clear();
      LockSupport.parkNanos(50_000);
    }
    Arrays.sort(trips, 0, count);
    System.out.printf(
        "%d/s of %d bytes: %.1f%% came back; p50 %.1f, p99 %.1f, p99.9 %.1f ms%n",
        rate,
        size,
        100.0 * count / (trips.length - 1),
        trips[count / 2] / 1e6,
        trips[(int) (count * 0.99)] / 1e6,
        trips[(int) (count * 0.999)] / 1e6);
  }
}
