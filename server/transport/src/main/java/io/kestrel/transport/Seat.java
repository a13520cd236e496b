package io.kestrel.transport;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Core;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A core's place on its home {@link Reactor}, with its local links, tasks and flush hooks.
 *
 * <p>A connection is bound to its thread, but a shard need not be. So when a shared seat has waited
 * long for its turn, another thread {@linkplain #standIn stands in}. The core cannot tell: its
 * events keep their order and never overlap. No thread ever waits for a seat, and one that fails in
 * it never leaves, so that nobody runs the broken core while the process ends.
 *
 * <pre>
 *  AT_HOME ── its own thread, for any step ───────────────► TAKEN ─► AT_HOME
 *  AT_HOME, AWAY ── another, for an overdue turn ─────────► TAKEN ─► AWAY
 *  AWAY ── its own, for an overdue turn or when it idles ─► TAKEN ─► AT_HOME
 * </pre>
 */
public final class Seat implements Executor {
  private enum State {
    AT_HOME,
    TAKEN,
    /** Its own thread leaves it alone, or its data would change caches at every step. */
    AWAY
  }

  private final Reactor home;
  private final boolean shared;
  private final List<LocalLink> links = new CopyOnWriteArrayList<>();
  private final List<Runnable> flushHooks = new ArrayList<>();
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicReference<State> state = new AtomicReference<>(State.AT_HOME);
  private @Nullable Core core;
  private volatile long turnEndNanos;
  private long enteredNanos;

  /** Another long step may follow one, and would hold up a stand-in's own cores too. */
  private volatile long aloneUntilNanos = System.nanoTime();

  Seat(Reactor home, boolean shared) {
    this.home = home;
    this.shared = shared;
  }

  /** Makes the core on its own thread. Tasks that are queued meanwhile wait for it. */
  public <C extends Core> CompletableFuture<C> fill(Supplier<C> maker) {
    return CompletableFuture.supplyAsync(
        () -> {
          C made = maker.get();
          home.drive(made, this);
          return made;
        },
        home);
  }

  /** Queues a task that touches the core. Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    if (shared) {
      tasks.add(task);
      home.wake();
    } else {
      home.execute(task);
    }
  }

  /** Adds a hook that runs whenever the core may have sent something. Any thread may call this. */
  public void afterSteps(Runnable flush) {
    execute(() -> flushHooks.add(flush));
  }

  /** For its own thread, which on success may touch the core until it calls {@link #leave}. */
  public boolean tryEnter() {
    boolean entered = !shared || take(State.AT_HOME);
    if (entered) {
      enteredNanos = tick();
    }
    return entered;
  }

  public void leave() {
    if (shared) {
      noteLength();
    }
    state.setRelease(State.AT_HOME);
  }

  /** Reads the clock, tells the core, and returns the time. */
  public long tick() {
    if (!shared) {
      home.tick();
      return home.nowNanos();
    }
    long nowNanos = System.nanoTime();
    core().setTime(nowNanos);
    return nowNanos;
  }

  void assign(Core core) {
    this.core = core;
  }

  Core core() {
    return requireNonNull(core);
  }

  boolean isShared() {
    return shared;
  }

  void attach(LocalLink link) {
    execute(() -> {
      links.add(link);
      core().onOpen(link);
    });
  }

  /** Whether its own thread has something to do here. */
  boolean hasWork() {
    boolean any = !tasks.isEmpty();
    for (int i = 0; i < links.size() && !any; i++) {
      any = links.get(i).hasUnread();
    }
    return any && state.get() != State.TAKEN;
  }

  /** Gives the core a turn on the caller's thread, if it has had none since this time. */
  boolean standIn(long sinceNanos) {
    if (turnEndNanos - sinceNanos >= 0
        || System.nanoTime() - aloneUntilNanos < 0
        || !home.takesHelp()
        || !(take(State.AWAY) || take(State.AT_HOME))) {
      return false;
    }
    enteredNanos = System.nanoTime();
    runTasks();
    deliver();
    core().startWrites();
    flush();
    endTurn();
    noteLength();
    state.setRelease(State.AWAY);
    return true;
  }

  /** Its own thread takes it back, if it has had no turn since this time. */
  void recall(long sinceNanos) {
    if (turnEndNanos - sinceNanos < 0 && take(State.AWAY)) {
      state.setRelease(State.AT_HOME);
    }
  }

  /** Returns whether there were any. */
  boolean runTasks() {
    if (tasks.isEmpty()) {
      return false;
    }
    long startNanos = tick();
    do {
      tasks.remove().run();
    } while (tick() - startNanos < Reactor.TASKS_NANOS && !tasks.isEmpty());
    return true;
  }

  /** Gives the core what its local links hold, and returns whether they held anything. */
  boolean deliver() {
    boolean any = false;
    for (int i = 0; i < links.size(); i++) {
      if (links.get(i).hasUnread()) {
        any = true;
        links.get(i).deliver(this);
        post();
      }
    }
    return any;
  }

  void endTurn() {
    tick();
    core().endTurn();
    flush();
    if (shared) {
      turnEndNanos = System.nanoTime();
    }
  }

  /** Hands on all that the core has sent. */
  void flush() {
    for (int i = 0; i < flushHooks.size(); i++) {
      flushHooks.get(i).run();
    }
    post();
  }

  private void noteLength() {
    long nowNanos = System.nanoTime();
    if (nowNanos - enteredNanos > Reactor.LONGEST_UNPOLLED_NANOS) {
      aloneUntilNanos = nowNanos + 2 * (nowNanos - enteredNanos);
    }
  }

  private boolean take(State from) {
    return state.get() == from && state.compareAndSet(from, State.TAKEN);
  }

  private void post() {
    for (int i = 0; i < links.size(); i++) {
      links.get(i).post();
    }
  }
}
