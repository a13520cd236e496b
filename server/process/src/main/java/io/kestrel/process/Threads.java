package io.kestrel.process;

import io.kestrel.transport.Reactor;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** Cores of one kind, each of which may be touched through its own executor alone. */
final class Threads<T> {
  private static final long STOP_SECONDS = 20;

  private final Map<Reactor, T> cores = new LinkedHashMap<>();
  private final Map<Reactor, Executor> executors = new HashMap<>();

  void add(Reactor reactor, T core) {
    add(reactor, reactor, core);
  }

  /** For a core that other threads may run too. */
  void add(Reactor reactor, Executor seat, T core) {
    cores.put(reactor, core);
    executors.put(reactor, seat);
  }

  /** A condition that any thread may ask. It gives the core's answer to the previous question. */
  BooleanSupplier watch(Reactor reactor, Predicate<T> condition) {
    T core = Objects.requireNonNull(cores.get(reactor));
    var holds = new AtomicBoolean();
    return () -> {
      execute(reactor, () -> holds.set(condition.test(core)));
      return holds.get();
    };
  }

  List<Reactor> reactors() {
    return List.copyOf(cores.keySet());
  }

  void forEach(BiConsumer<Reactor, T> action) {
    cores.forEach(action);
  }

  /** Runs the action through each core's executor. */
  void tell(Consumer<T> action) {
    cores.forEach((reactor, core) -> execute(reactor, () -> action.accept(core)));
  }

  /** Has each core stop and call back, and waits for all. */
  void stop(BiConsumer<T, Runnable> stop) {
    var running = new CountDownLatch(cores.size());
    cores.forEach((reactor, core) -> execute(reactor, () -> stop.accept(core, running::countDown)));
    try {
      if (!running.await(STOP_SECONDS, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(Threads.class).warn("Stopping with work unfinished");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void execute(Reactor reactor, Runnable task) {
    Objects.requireNonNull(executors.get(reactor)).execute(task);
  }
}
