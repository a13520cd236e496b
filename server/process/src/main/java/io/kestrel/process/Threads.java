package io.kestrel.process;

import io.kestrel.transport.Reactor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/** Cores of one kind, each of which may be touched on its own reactor alone. */
final class Threads<T> {
  private static final long STOP_SECONDS = 20;

  private final Map<Reactor, T> cores = new LinkedHashMap<>();

  void add(Reactor reactor, T core) {
    cores.put(reactor, core);
  }

  T on(Reactor reactor) {
    return Objects.requireNonNull(cores.get(reactor));
  }

  List<Reactor> reactors() {
    return List.copyOf(cores.keySet());
  }

  void forEach(BiConsumer<Reactor, T> action) {
    cores.forEach(action);
  }

  /** Runs the action on each core's reactor. */
  void tell(Consumer<T> action) {
    cores.forEach((reactor, core) -> reactor.execute(() -> action.accept(core)));
  }

  /** Has each core stop and call back, and waits for all. */
  void stop(BiConsumer<T, Runnable> stop) {
    var running = new CountDownLatch(cores.size());
    cores.forEach((reactor, core) -> reactor.execute(() -> stop.accept(core, running::countDown)));
    try {
      if (!running.await(STOP_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(Threads.class).warn("Stopping with work unfinished");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
