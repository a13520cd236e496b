package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The lines of an endless answer. A thread of its own reads them, so that a silent agent is
 * noticed.
 */
final class ArrivingLines implements AutoCloseable {
  private static final int SILENCE_SECONDS = 10;

  private final BlockingQueue<Supplier<Optional<String>>> arrived = new ArrayBlockingQueue<>(1024);
  private final Thread thread;

  ArrivingLines(AdminClient agent, String path) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .start(() -> {
              try {
                arrived.put(readAll(agent, path));
              } catch (InterruptedException _) {
                // It was closed.
              }
            });
  }

  /** Nothing at the answer's proper end. Any other end throws {@link ApiException}. */
  Optional<String> next() throws InterruptedException {
    Supplier<Optional<String>> next = arrived.poll(SILENCE_SECONDS, TimeUnit.SECONDS);
    if (next == null) {
      throw new ApiException(
          ApiException.UNAVAILABLE, "the agent has been silent for " + SILENCE_SECONDS + " s");
    }
    return next.get();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  /** Returns how the answer has ended. */
  private Supplier<Optional<String>> readAll(AdminClient agent, String path)
      throws InterruptedException {
    try (var lines =
        new BufferedReader(new InputStreamReader(agent.download("GET", path, null), UTF_8))) {
      for (String line; (line = lines.readLine()) != null; ) {
        Optional<String> whole = Optional.of(line);
        arrived.put(() -> whole);
      }
      return Optional::empty;
    } catch (ApiException e) {
      return failing(e);
    } catch (IOException _) {
      return failing(new ApiException(ApiException.UNAVAILABLE, "the agent's answer broke off"));
    }
  }

  private static Supplier<Optional<String>> failing(ApiException cause) {
    return () -> {
      throw cause;
    };
  }
}
