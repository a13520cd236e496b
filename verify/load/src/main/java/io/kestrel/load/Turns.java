package io.kestrel.load;

import io.kestrel.load.socket.Sockets;
import io.kestrel.load.socket.TurnClock;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that reads, works and writes in turns. System calls are paid by the turn, so a thread
 * that would be too busy spaces its turns out, and its batches grow.
 */
final class Turns implements Executor, AutoCloseable {
  /** The gap between turns is part of every wait, twice, so it is as short as this share allows. */
  private static final int BUSY_PERCENT = 40;

  /** The longest gap, as a multiple of the shortest. */
  private static final int MOST_STRETCH = 4;

  /** One long turn, such as after a pause, must not slow the next hundred. */
  private static final int SMOOTHING_TURNS = 32;

  /**
   * A burst of answers must not hold requests up, so a turn reads for its pace, or for this many
   * times what the last one took to make and write its requests.
   */
  private static final int READ_TIMES = 3;

  /** What the thread does besides reading and writing. */
  interface Work {
    /** Between the reads and the writes. */
    void turn();

    /** After the writes. */
    void endTurn();
  }

  final TurnClock clock;
  final Sockets sockets;

  /** Completes with the first thing that goes wrong on the thread. */
  final CompletableFuture<Void> failure = new CompletableFuture<>();

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final long paceNanos;
  private long workNanos;
  private long sendNanos;
  private volatile boolean closing;

  /** The pace is the longest gap between the starts of two turns that leave time for a nap. */
  Turns(long originNanos, long paceNanos) throws IOException {
    this.paceNanos = paceNanos;
    clock = new TurnClock(originNanos);
    sockets = new Sockets(clock, this);
  }

  void start(String name, Work work) {
    Thread.ofPlatform().name(name).start(() -> run(work));
  }

  /** Any thread may call this. Once closed, it drops tasks. */
  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  /** Lets one more turn write, closes every connection, and waits for the thread to end. */
  @Override
  public void close() {
    closing = true;
    ended.join();
  }

  private void run(Work work) {
    try (sockets) {
      for (boolean last = false; !last; ) {
        last = closing;
        long startNanos = clock.tick();
        try {
          turn(work, startNanos);
        } catch (IOException | RuntimeException | Error e) {
          failure.completeExceptionally(e);
        }
        long napNanos = napNanos(clock.tick() - startNanos);
        LockSupport.parkNanos(sockets.hasUnread() ? 0 : napNanos);
      }
    } finally {
      ended.complete(null);
    }
  }

  private void turn(Work work, long startNanos) throws IOException {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      clock.tick();
      task.run();
    }
    sockets.read(startNanos + Math.max(paceNanos, READ_TIMES * sendNanos));
    long readNanos = clock.tick();
    work.turn();
    sockets.write();
    sendNanos = clock.tick() - readNanos;
    work.endTurn();
  }

  private long napNanos(long turnNanos) {
    workNanos += (Math.min(turnNanos, paceNanos) - workNanos) / SMOOTHING_TURNS;
    long gapNanos = Math.clamp(workNanos * 100 / BUSY_PERCENT, paceNanos / MOST_STRETCH, paceNanos);
    return gapNanos - turnNanos;
  }
}
