package io.kestrel.system;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;

/** Passes HTTP on to an agent. It can reset a connection in place of one answer. */
final class ResettingRelay implements AutoCloseable {
  private static final String NONE = "no method";

  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final AtomicReference<String> doomedMethod = new AtomicReference<>(NONE);

  ResettingRelay(URI agent) throws IOException {
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          relay(listener.accept(), new Socket(agent.getHost(), agent.getPort()));
        }
      } catch (IOException _) {
        // The relay is closed.
      }
    });
  }

  URI address() {
    return URI.create("http://127.0.0.1:" + listener.getLocalPort());
  }

  void resetAtTheAnswerTo(String method) {
    doomedMethod.set(method);
  }

  private void relay(Socket caller, Socket agent) throws IOException {
    caller.setSoLinger(true, 0);
    var doomed = new AtomicBoolean();
    copy(
        caller,
        agent,
        text -> {
          String method = doomedMethod.get();
          if (text.startsWith(method) && doomedMethod.compareAndSet(method, NONE)) {
            doomed.set(true);
          }
          return true;
        });
    copy(agent, caller, _ -> !doomed.get());
  }

  private static void copy(Socket from, Socket to, Predicate<String> passes) {
    Thread.startVirtualThread(() -> {
      try (to;
          from) {
        byte[] bytes = new byte[1 << 16];
        for (int count;
            (count = from.getInputStream().read(bytes)) > 0
                && passes.test(new String(bytes, 0, count, US_ASCII)); ) {
          to.getOutputStream().write(bytes, 0, count);
        }
      } catch (IOException _) {
        // The other direction has closed both.
      }
    });
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
