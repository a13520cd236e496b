package io.kestrel.api.http;

import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * Ends the calls to a server that has fallen silent. Some calls may take any time, so it judges by
 * probes, which it sends only while a call has been waiting.
 */
final class SilenceWatch implements Runnable {
  private static final int LOOKS_A_PATIENCE = 4;

  private final Collection<Exchange> open;
  private final Supplier<Exchange> probes;
  private final Duration patience;

  SilenceWatch(Collection<Exchange> open, Supplier<Exchange> probes, Duration patience) {
    this.open = open;
    this.probes = probes;
    this.patience = patience;
  }

  /** It runs until it is interrupted. */
  @Override
  public void run() {
    try {
      while (true) {
        List<Exchange> waiting = new ArrayList<>(open);
        waiting.forEach(Exchange::hasHeardAnew);
        Thread.sleep(patience.dividedBy(LOOKS_A_PATIENCE));
        waiting.removeIf(call -> !open.contains(call) || call.hasHeardAnew());
        if (!waiting.isEmpty() && isSilent()) {
          var cause = new IOException("it has been silent for " + patience.toSeconds() + " s");
          waiting.stream().filter(call -> !call.hasHeardAnew()).forEach(call -> call.abort(cause));
        }
      }
    } catch (InterruptedException _) {
      // The connections were closed.
    }
  }

  /** A server that refuses the probe may be finishing its last calls. */
  private boolean isSilent() {
    try (Exchange probe = probes.get()) {
      probe.awaitStatus(patience);
      return false;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }
}
