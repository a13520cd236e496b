package io.kestrel.operator.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.RowErrors;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Repeats a restore's calls after a 503. That raises nothing, whereas each run costs a jump. */
final class Patience {
  /** A deletion or other keys wait until a silent site is suspended, which takes a minute. */
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final AdminClient api;
  private final Consumer<String> warnings;
  private final AtomicBoolean hasWaited = new AtomicBoolean();

  Patience(AdminClient api, Consumer<String> warnings) {
    this.api = api;
    this.warnings = warnings;
  }

  JsonNode call(String method, String path, Object body) {
    return get(() -> api.call(method, path, body, JsonNode.class));
  }

  <T> T get(Supplier<T> write) {
    long firstRefusalNanos = 0;
    for (int tries = 0; ; tries++) {
      try {
        return write.get();
      } catch (ApiException e) {
        firstRefusalNanos = tries == 0 ? System.nanoTime() : firstRefusalNanos;
        if (e.status() != ApiException.UNAVAILABLE
            || e.reason().contains(RowErrors.SET_ASIDE)
            || System.nanoTime() - firstRefusalNanos > PATIENCE.toNanos()
            || Thread.currentThread().isInterrupted()
            || !api.isAlive()) {
          throw e;
        }
        if (!hasWaited.getAndSet(true)) {
          warnings.accept(
              "The cluster holds a write back, as it does until a silent site is suspended. Trying for up to %d minutes."
                  .formatted(PATIENCE.toMinutes()));
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }
}
