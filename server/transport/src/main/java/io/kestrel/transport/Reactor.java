package io.kestrel.transport;

import io.kestrel.codec.Core;
import io.kestrel.codec.Invariant;
import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * The thread of an agent's {@link Core}, of a shard's, or of one of each. A turn is: socket events
 * and queued tasks; for each core its local links and then {@link Core#endTurn}; and last the flush
 * hooks. Its {@link Pace} says when a turn begins, and which Diameter sockets it serves.
 *
 * <p>A ULR waits for two disks and two trunks, so those are served between a turn's steps too. See
 * journal/order-of-a-turn.md.
 *
 * <p>Connections differ in traffic and processors in speed, so a node's threads {@linkplain
 * #standInAt stand in} for the one that falls behind. See journal/uneven-threads.md.
 */
public final class Reactor implements Executor, AutoCloseable {

  private static final long CLOSE_SECONDS = 3;
  private static final long IDLE_WAIT_NANOS = 5_000_000;

  static final long TASKS_NANOS = 1_000_000;

  /** A turn that did something may have left a batch to close a moment later. */
  private static final long BUSY_WAIT_NANOS = 1_000_000;

  /** A shorter wait for a turn does not repay a cold cache. */
  private static final long LEAST_OVERDUE_NANOS = 1_000_000;

  /** A shard waits for about half of its thread's turn, so equal threads stay below this. */
  private static final int OVERDUE_PERCENT_OF_A_TURN = 80;

  /**
   * A shard's trunks are read at home. If it went on for longer without them, it would take a stall
   * of that thread for the silence of other sites.
   */
  static final long LONGEST_UNPOLLED_NANOS = 20_000_000;

  static {
    // It records a stack trace for one buffer in 128.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  private final ManualIoEventLoop loop;

  private final Consumer<Throwable> onFailure;
  private final List<Runnable> flushHooks = new ArrayList<>();
  private final List<Runnable> pollHooks = new ArrayList<>();
  private final List<Runnable> stepHooks = new ArrayList<>();
  private final List<Seat> seats = new ArrayList<>();
  private final List<Seat> othersSeats = new ArrayList<>();
  private final IdentityHashMap<Core, Seat> seatsByCore = new IdentityHashMap<>();
  private boolean busy;

  /** Whether work may be left that no poll would show. */
  private boolean unfinished;

  private volatile boolean paced;
  private final Pace pace = new Pace(System.nanoTime());

  /** Whether the poll may have slept, and the clock has not been read since. */
  private boolean polling;

  private volatile boolean closing;

  private long nowNanos = System.nanoTime();
  private long thisPollNanos = nowNanos;
  private long lastPollNanos = nowNanos;
  private volatile long takesHelpUntilNanos = nowNanos;

  /** Starts the thread. A failure on it stops the process. */
  public Reactor(String name) {
    this(name, Reactor::stopProcess);
  }

  public Reactor(String name, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    Thread thread = new FastThreadLocalThread(this::run, name);
    this.loop =
        new ManualIoEventLoop(thread, EpollIoHandler.newFactory()) {
          @Override
          protected boolean canBlock() {
            return polling && !hasWork();
          }
        };
    thread.start();
  }

  /** Halts, even if there is no memory left to say why. */
  public static void stopProcess(Throwable failure) {
    try {
      LoggerFactory.getLogger(Reactor.class).error("Stopping: {}", failure.toString(), failure);
    } finally {
      ExitStatus.of(failure).halt();
    }
  }

  /** For registering channels. Queue tasks with {@link #execute}: Netty's own swallows failures. */
  public IoEventLoop eventLoop() {
    return loop;
  }

  /**
   * Gives the core its time and its turns from now on, after those before it, unless it has them
   * already. Any thread may call this and the next two.
   */
  public synchronized Seat drive(Core core) {
    Seat seat = seatsByCore.get(core);
    return seat == null ? drive(core, new Seat(this, false)) : seat;
  }

  /** Its core may be touched through the seat alone, and not by this reactor's own tasks. */
  public Seat newSharedSeat() {
    return new Seat(this, true);
  }

  /** Has this thread give the others' cores a turn when they have waited longer than its own do. */
  public void standInAt(List<Seat> shared) {
    Invariant.check(shared.stream().allMatch(Seat::isShared), "only shared seats take stand-ins");
    onThread(() -> shared.stream().filter(seat -> !seats.contains(seat)).forEach(othersSeats::add));
  }

  /** A socket that the last turn left empty holds nothing that arrived before this. */
  public long lastPollNanos() {
    return lastPollNanos;
  }

  /** When this turn's poll began. */
  public long pollNanos() {
    return thisPollNanos;
  }

  synchronized Seat drive(Core core, Seat seat) {
    seatsByCore.put(core, seat);
    seat.assign(core);
    onThread(() -> {
      seats.add(seat);
      seat.tick();
    });
    return seat;
  }

  /** Whether the thread is busy, and still polls. Any thread may ask. */
  boolean takesHelp() {
    return System.nanoTime() - takesHelpUntilNanos < 0;
  }

  /** Costs a system call only if the thread sleeps. */
  void wake() {
    loop.wakeup();
  }

  /** Adds a hook that runs behind every poll. Any thread may call this. */
  public void afterPoll(Runnable read) {
    onThread(() -> pollHooks.add(read));
  }

  /** Adds a hook that runs at the end of every turn. Any thread may call this. */
  public void beforeSleep(Runnable flush) {
    onThread(() -> flushHooks.add(flush));
  }

  /** Adds one that also runs between the steps of a turn. */
  public void betweenSteps(Runnable flush) {
    onThread(() -> stepHooks.add(flush));
  }

  public Pace pace() {
    return pace;
  }

  /**
   * Has the thread keep to its {@link Pace}. Most of a short turn is system calls, so any steady
   * load would otherwise fill the core. Any thread may call this.
   */
  public Reactor paced() {
    paced = true;
    return this;
  }

  /**
   * Reads the clock and tells the cores that are not shared. Call it after each socket read, before
   * its messages.
   */
  public void tick() {
    nowNanos = System.nanoTime();
    if (polling) {
      polling = false;
      pace.onIdle(nowNanos - thisPollNanos);
    }
    for (int i = 0; i < seats.size(); i++) {
      if (!seats.get(i).isShared()) {
        seats.get(i).core().setTime(nowNanos);
      }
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

  /** The same, after a wait. */
  public void executeIn(long nanos, Runnable task) {
    execute(() -> {
      var _ = loop.schedule(() -> guard(task), nanos, TimeUnit.NANOSECONDS);
    });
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

  /**
   * Lets one more turn flush, closes every channel, and waits for a thread that is not stuck to
   * end.
   */
  @Override
  public void close() {
    closing = true;
    loop.terminationFuture().awaitUninterruptibly(CLOSE_SECONDS, TimeUnit.SECONDS);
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
      if (last) {
        pace.stop();
      }
      try {
        turn();
        if (paced) {
          nap();
        }
      } catch (RuntimeException | Error failure) {
        fail(failure);
      }
    } while (!last);
    var termination = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    polling = true;
    while (!termination.isDone()) {
      loop.run(IDLE_WAIT_NANOS);
    }
  }

  private void turn() {
    lastPollNanos = thisPollNanos;
    thisPollNanos = System.nanoTime();
    // Idle threads wake together, so that their heartbeats do not miss each other's packets.
    long idleNanos = IDLE_WAIT_NANOS - Math.floorMod(thisPollNanos, IDLE_WAIT_NANOS);
    polling = !unfinished;
    busy = loop.run(busy ? BUSY_WAIT_NANOS : idleNanos) > 0;
    takesHelpUntilNanos = thisPollNanos + (pace.isSliced() ? LONGEST_UNPOLLED_NANOS : 0);
    for (int i = 0; i < pollHooks.size(); i++) {
      pollHooks.get(i).run();
    }
    endStep();
    // A shard comes before its thread's agent, so that a call to it is answered in the same turn.
    for (int i = 0; i < seats.size(); i++) {
      giveTurn(seats.get(i), i < seats.size() - 1);
    }
    tick();

    for (int i = 0; i < flushHooks.size(); i++) {
      flushHooks.get(i).run();
    }
    // Other threads' calls would otherwise wait half a turn for this shard.
    unfinished = seats.size() > 1 && deliver(seats.getFirst());
    unfinished |= endStep();
    standIn();
    // A busy thread only naps, so that nobody pays for waking it.
    unfinished |= pace.isSliced();
  }

  private void giveTurn(Seat seat, boolean beforeAnAgent) {
    if (seat.isShared()) {
      seat.recall(System.nanoTime() - (pace.isSliced() ? overdueNanos() : 0));
    }
    deliver(seat);
    if (beforeAnAgent) {
      endStep();
    }
    if (enter(seat)) {
      seat.endTurn();
      if (beforeAnAgent && seat.deliver()) {
        busy = true;
        seat.core().startWrites();
        seat.flush();
      }
      seat.leave();
    }
  }

  /** Gives a core what its local links hold, and returns whether they held anything. */
  private boolean deliver(Seat seat) {
    if (!enter(seat)) {
      return false;
    }
    boolean any = seat.deliver();
    seat.leave();
    busy |= any;
    return any;
  }

  /** A step is left out while the seat is away, since its stand-ins do the same work. */
  private boolean enter(Seat seat) {
    boolean entered = seat.tryEnter();
    busy |= !entered;
    return entered;
  }

  /** The stand-in's own turns grow by this, so it stops once they are as long as the other's. */
  private void standIn() {
    long sinceNanos = System.nanoTime() - overdueNanos();
    for (int i = 0; i < othersSeats.size(); i++) {
      if (othersSeats.get(i).standIn(sinceNanos)) {
        return;
      }
    }
  }

  private long overdueNanos() {
    long turnNanos = thisPollNanos - lastPollNanos;
    return Math.max(LEAST_OVERDUE_NANOS, turnNanos * OVERDUE_PERCENT_OF_A_TURN / 100);
  }

  /**
   * Takes what the disk has finished, and gives it and the trunks more. Returns whether a task ran.
   */
  private boolean endStep() {
    boolean ran = loop.runNonBlockingTasks(TASKS_NANOS) > 0;
    for (int i = 0; i < seats.size(); i++) {
      Seat seat = seats.get(i);
      if (enter(seat)) {
        ran |= seat.runTasks();
        seat.core().startWrites();
        seat.flush();
        seat.leave();
      }
    }
    busy |= ran;

    tick();
    for (int i = 0; i < stepHooks.size(); i++) {
      stepHooks.get(i).run();
    }
    return ran;
  }

  private void nap() {
    long endNanos = System.nanoTime();
    long napNanos = pace.endTurn(thisPollNanos, endNanos);
    if (napNanos > 0) {
      LockSupport.parkNanos(napNanos);
      pace.onIdle(System.nanoTime() - endNanos);
    }
  }

  private boolean hasWork() {
    for (int i = 0; i < seats.size(); i++) {
      if (seats.get(i).hasWork()) {
        return true;
      }
    }
    return false;
  }
}
