package io.kestrel.transport.diameter;

import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.Reactor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Accepts Diameter connections, and gives each to the reactor with the least {@link Burden}. */
public final class DiameterListener implements AutoCloseable {
  static final int BACKLOG = 4096;

  private static final long REST_NANOS = 1_000_000_000;
  private static final long CLOSE_SECONDS = 3;

  /** A reactor's sockets, and who takes a new connection there. */
  public record Loop(DiameterSockets sockets, Function<Connection, Connection.Listener> accept) {}

  private final Wire.Source source;
  private final List<Loop> loops;
  private final List<Burden> burdens;
  private final Reactor reactor;
  private final Watch watch;
  private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
  private volatile @Nullable DiameterTls tls;

  /** Listens on plain TCP. */
  public DiameterListener(InetSocketAddress address, List<Loop> loops) throws IOException {
    this(address, null, loops);
  }

  /** Binds. Connections wait until the first reactor takes them. */
  public DiameterListener(InetSocketAddress address, @Nullable DiameterTls tls, List<Loop> loops)
      throws IOException {
    this(bind(address), tls, loops);
  }

  DiameterListener(Wire.Source source, @Nullable DiameterTls tls, List<Loop> loops) {
    this.source = source;
    this.tls = tls;
    this.loops = loops;
    burdens = loops.stream().map(loop -> loop.sockets().burden()).toList();
    reactor = loops.getFirst().sockets().reactor();
    watch =
        new Watch(
            reactor,
            source.descriptor(),
            new Watch.Watcher() {
              @Override
              public void onReady(int events) {
                acceptAll();
              }

              @Override
              public void onStop() {
                stop();
              }
            });
    reactor.execute(() -> want(Watch.READABLE));
  }

  public InetSocketAddress address() {
    return source.address();
  }

  /** Changes the certificates for the connections to come. */
  public void renew(DiameterTls tls) {
    this.tls = tls;
  }

  /** Stops accepting, and waits for a reactor that is not stuck. Open connections stay. */
  @Override
  public void close() {
    reactor.execute(this::stop);
    closed.copy().completeOnTimeout(false, CLOSE_SECONDS, TimeUnit.SECONDS).join();
  }

  private static Wire.Source bind(InetSocketAddress address) throws IOException {
    try {
      return TcpWire.Server.bind(address, BACKLOG);
    } catch (IOException refused) {
      throw new IOException(
          "cannot listen for Diameter on " + address + ": " + refused.getMessage(), refused);
    }
  }

  /** One turn empties the backlog, so a connection is never older than the last poll. */
  private void acceptAll() {
    try {
      Wire wire;
      for (int left = 2 * BACKLOG; left > 0 && (wire = source.accept()) != null; left--) {
        handOver(wire, loops.get(Burden.lightest(burdens)), reactor.lastPollNanos());
      }
    } catch (IOException refused) {
      // Out of descriptors, most likely. Trying again at once would take the whole thread.
      LoggerFactory.getLogger(DiameterListener.class)
          .warn("Accepting no Diameter connection for a second: {}", refused.toString());
      want(0);
      reactor.executeIn(REST_NANOS, () -> want(Watch.READABLE));
    }
  }

  private void handOver(Wire wire, Loop loop, long sinceNanos) {
    DiameterTls secure = tls;
    loop.sockets()
        .adopt(
            wire, () -> secure == null ? null : secure.server(), true, sinceNanos, loop.accept());
  }

  private void want(int events) {
    try {
      if (!closed.isDone()) {
        watch.want(events);
      }
    } catch (IOException refused) {
      throw new UncheckedIOException(refused);
    }
  }

  private void stop() {
    if (!closed.isDone()) {
      watch.cancel();
      source.close();
      closed.complete(true);
    }
  }
}
