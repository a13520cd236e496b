package io.kestrel.process;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** The threads that block on a node's disk. */
final class DiskThreads {
  private static final long PACE_NANOS = 500_000;

  private DiskThreads() {}

  static Executor plain(String name) {
    Executor thread = Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).factory());
    thread.execute(() -> {}); // If a shard's job started it, it would be held to that one's cores.
    return thread;
  }

  /** It rests between jobs. So each has more to write, and under load no shard has to wake it. */
  static Executor paced(String name) {
    Executor thread = plain(name);
    thread.execute(ShortSlice::request); // It sleeps several times in each flush.
    return job ->
        thread.execute(() -> {
          long nextNanos = System.nanoTime() + PACE_NANOS;
          job.run();
          LockSupport.parkNanos(nextNanos - System.nanoTime());
        });
  }
}
