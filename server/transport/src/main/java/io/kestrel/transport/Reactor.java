package io.kestrel.transport;

import io.kestrel.codec.Core;
import io.kestrel.codec.Invariant;
import io.netty.channel.EventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The thread of one {@link Core}. A turn is: socket events and queued tasks, {@link Core#endTurn},
 * then the flush hooks.
 *
 * <p>System calls cost more than our own work, so a turn that did something is followed by a nap
 * until its pace has passed, and the next one finds a batch. An idle reactor reacts at once.
 */
public final class Reactor implements Executor, AutoCloseable {
  /** The least time between the starts of two busy turns. A JVM property can change it. */
  public static final Duration DEFAULT_PACE =
      Duration.of(Long.getLong("hss.paceMicros", 400), ChronoUnit.MICROS);

  private static final int BUSY_PERCENT = 70;
  private static final long IDLE_WAIT_NANOS = 5_000_000;

  static {
    // It records a stack trace for one buffer in 128.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  private final ManualIoEventLoop loop;
  private final Cadence cadence;
  private final Consumer<Throwable> onFailure;
  private final List<Runnable> flushHooks = new ArrayList<>();
  private @Nullable Core core;
  private volatile boolean closing;
  private boolean inTurn;
  private long turnStartNanos;
  private long nowNanos = System.nanoTime();

  public Reactor(String name) {
    this(name, DEFAULT_PACE);
  }

  /** Starts the thread. A failure on it stops the process. */
  public Reactor(String name, Duration pace) {
    this(name, pace, Reactor::stopProcess);
  }

  public Reactor(String name, Duration pace, Consumer<Throwable> onFailure) {
    this.cadence = new Cadence(pace, BUSY_PERCENT);
    this.onFailure = onFailure;
    Thread thread = new FastThreadLocalThread(this::run, name);
    this.loop = new ManualIoEventLoop(thread, EpollIoHandler.newFactory());
    thread.start();
  }

  /** Halts, since shutdown hooks would go on using state that can no longer be trusted. */
  public static void stopProcess(Throwable failure) {
    LoggerFactory.getLogger(Reactor.class).error("Stopping: {}", failure.toString(), failure);
    Runtime.getRuntime().halt(1);
  }

  /** For registering channels. Queue tasks with {@link #execute}: Netty's own swallows failures. */
  public EventLoop eventLoop() {
    return loop;
  }

  /** Gives the core its time and its turns from now on. Any thread may call this. */
  public void drive(Core core) {
    onThread(() -> {
      Invariant.check(this.core == null || this.core.equals(core), "a reactor drives one core");
      this.core = core;
      tick();
    });
  }

  /** Adds a hook that runs at the end of every turn. Any thread may call this. */
  public void beforeSleep(Runnable flush) {
    onThread(() -> flushHooks.add(flush));
  }

  /** Reads the clock and tells the core. Call it after each socket read, before its messages. */
  public void tick() {
    nowNanos = System.nanoTime();
    if (!inTurn) {
      inTurn = true;
      turnStartNanos = nowNanos;
    }
    if (core != null) {
      core.setTime(nowNanos);
    }
  }

  /** The time of the last {@link #tick}. */
  public long nowNanos() {
    return nowNanos;
  }

  /** Queues a task as an event of its own. Any thread may call this. Once closed, it drops them. */
  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(() -> guard(task));
    } catch (RejectedExecutionException rejected) {
      Invariant.check(closing, "only a closed reactor rejects tasks");
    }
  }

  /**
   * Runs code of the core at a fresh time. Channel handlers call it, because Netty would catch what
   * the core throws and carry on.
   */
  public void guard(Runnable event) {
    try {
      tick();
      event.run();
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }

  /** Reports an exception that came out of the core. */
  public void fail(Throwable failure) {
    onFailure.accept(failure);
  }

  /** Lets one more turn flush, closes every channel, and waits for the thread to end. */
  @Override
  public void close() {
    closing = true;
    loop.terminationFuture().awaitUninterruptibly();
  }

  private void onThread(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      execute(task);
    }
  }

  private void run() {
    boolean last;
    do {
      last = closing;
      try {
        turn();
      } catch (RuntimeException | Error failure) {
        fail(failure);
      }
    } while (!last);
    var termination = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    while (!termination.isDone()) {
      loop.run(IDLE_WAIT_NANOS);
    }
  }

  private void turn() {
    inTurn = false;
    boolean busy = loop.run(IDLE_WAIT_NANOS) > 0;
    tick();
    if (core != null) {
      core.endTurn();
    }
    for (int i = 0; i < flushHooks.size(); i++) {
      flushHooks.get(i).run();
    }
    if (busy) {
      LockSupport.parkNanos(cadence.napNanos(System.nanoTime() - turnStartNanos));
    }
  }
}
