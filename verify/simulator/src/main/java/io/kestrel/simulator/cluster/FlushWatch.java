package io.kestrel.simulator.cluster;

import io.kestrel.simulator.world.IoThread;
import io.kestrel.simulator.world.Loop;
import io.kestrel.simulator.world.World;

/**
 * Follows what a shard must have flushed, were it to write a record behind at any moment. The
 * record waits for the flush under way, for its batch to close, and for that batch's flush.
 */
final class FlushWatch {
  /** The promised limit, in time for which the shard runs. */
  private static final long WRITE_BEHIND_NANOS = 20 * World.MS;

  private final World world;
  private final Loop loop;
  private final IoThread spool;
  private final IoThread log;
  private long flushedNanos;

  FlushWatch(World world, Loop loop, IoThread spool, IoThread log) {
    this.world = world;
    this.loop = loop;
    this.spool = spool;
    this.log = log;
    follow(world.nowNanos());
  }

  /** All that the shard did before this time is on its disk. */
  long flushedNanos() {
    return flushedNanos;
  }

  private void follow(long flushedUntilNanos) {
    flushedNanos = flushedUntilNanos;
    long writtenNanos = world.nowNanos();
    // A flush that failed ends the process in its next turn.
    Runnable flush = () -> afterFlush(() -> loop.execute(() -> follow(writtenNanos)));
    Runnable turn = () -> loop.execute(() -> loop.write(flush));
    afterFlush(() -> loop.process().after(WRITE_BEHIND_NANOS, turn));
  }

  /** The spool's thread hands on a batch that it has no room for. */
  private void afterFlush(Runnable action) {
    spool.whenIdle(() -> log.whenIdle(action));
  }
}
