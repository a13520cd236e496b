package io.kestrel.transport.diameter;

import com.sun.nio.sctp.SctpChannel;
import com.sun.nio.sctp.SctpServerChannel;
import io.kestrel.diameter.peer.Connection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Listens and dials by SCTP. Its connections are then served as those of TCP are. */
public final class SctpSockets {
  private record Server(SctpServerChannel channel, int descriptor, InetSocketAddress address)
      implements Wire.Source {
    @Override
    public @Nullable Wire accept() throws IOException {
      SctpChannel accepted = channel.accept();
      return accepted == null ? null : Association.of(accepted);
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException gone) {
        // Linux frees the descriptor all the same.
      }
    }
  }

  private final List<InetAddress> hosts;
  private @Nullable DiameterListener listener;

  /** Every association has all these hosts. None, or a wildcard, means all of this machine's. */
  public SctpSockets(List<InetAddress> hosts) {
    this.hosts = List.copyOf(hosts);
  }

  /** Binds, and returns the port. */
  public int listen(int port, List<DiameterListener.Loop> loops) throws IOException {
    try {
      listener = new DiameterListener(bind(port), null, loops);
      return listener.address().getPort();
    } catch (IOException | UnsupportedOperationException refused) {
      throw new IOException(
          "cannot listen for SCTP on port " + port + ": " + explain(refused), refused);
    }
  }

  /**
   * Tries a peer's addresses in turn; the one that answers tells of the others. Any thread may call
   * this. Exactly one of the two callbacks runs, on the reactor.
   */
  public void dial(
      List<InetSocketAddress> addresses,
      DiameterSockets sockets,
      Function<Connection, Connection.Listener> opened,
      Consumer<String> failed) {
    Consumer<Throwable> tryNext =
        failure -> {
          if (addresses.size() > 1) {
            dial(addresses.subList(1, addresses.size()), sockets, opened, failed);
          } else {
            failed.accept(explain(failure));
          }
        };
    long startNanos = System.nanoTime();
    try {
      sockets.connect(connect(addresses.getFirst()), startNanos, null, opened, tryNext);
    } catch (IOException | UnsupportedOperationException refused) {
      sockets.reactor().execute(() -> tryNext.accept(refused));
    }
  }

  /** Open associations stay. */
  public void stopAccepting() {
    if (listener != null) {
      listener.close();
    }
  }

  private Server bind(int port) throws IOException {
    SctpServerChannel channel = SctpServerChannel.open();
    try {
      channel.bind(firstHost(port), DiameterListener.BACKLOG);
      for (InetAddress host : otherHosts()) {
        channel.bindAddress(host);
      }
      channel.configureBlocking(false);
      var address = (InetSocketAddress) channel.getAllLocalAddresses().iterator().next();
      return new Server(channel, Association.descriptorOf(channel), address);
    } catch (IOException refused) {
      channel.close();
      throw refused;
    }
  }

  private Wire connect(InetSocketAddress address) throws IOException {
    SctpChannel channel = SctpChannel.open();
    Wire wire = Association.of(channel);
    try {
      channel.bind(firstHost(0));
      for (InetAddress host : otherHosts()) {
        channel.bindAddress(host);
      }
      channel.connect(address);
      return wire;
    } catch (IOException refused) {
      channel.close();
      throw refused;
    }
  }

  private InetSocketAddress firstHost(int port) {
    return hosts.isEmpty()
        ? new InetSocketAddress(port)
        : new InetSocketAddress(hosts.getFirst(), port);
  }

  private List<InetAddress> otherHosts() {
    return hosts.stream().skip(1).toList();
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
}
