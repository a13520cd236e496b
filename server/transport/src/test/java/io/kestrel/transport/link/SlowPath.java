package io.kestrel.transport.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** A TCP proxy that delays each direction. */
// A task that fails has lost its connection, which the test's peers notice.
@SuppressWarnings("FutureReturnValueIgnored")
final class SlowPath implements AutoCloseable {
  private final ServerSocket entrance = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
  private final Duration oneWay;

  SlowPath(InetSocketAddress target, Duration oneWay) throws IOException {
    this.oneWay = oneWay;
    readers.submit(() -> {
      while (true) {
        Socket near = entrance.accept();
        Socket far = new Socket(target.getAddress(), target.getPort());
        readers.submit(() -> carry(near, far));
        readers.submit(() -> carry(far, near));
      }
    });
  }

  InetSocketAddress address() {
    return (InetSocketAddress) entrance.getLocalSocketAddress();
  }

  @Override
  public void close() throws IOException {
    entrance.close();
    readers.shutdownNow();
    writer.shutdownNow();
  }

  private Void carry(Socket from, Socket to) throws IOException {
    try (to) {
      byte[] buffer = new byte[1 << 16];
      for (int count; (count = from.getInputStream().read(buffer)) > 0; ) {
        byte[] bytes = Arrays.copyOf(buffer, count);
        writer.schedule(
            () -> {
              to.getOutputStream().write(bytes);
              return null;
            },
            oneWay.toNanos(),
            NANOSECONDS);
      }
    }
    return null;
  }
}
