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
  private final IoThread log;
  private long flushedNanos;

  FlushWatch(World world, Loop loop, IoThread log) {
    this.world = world;
    this.loop = loop;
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
    Runnable flush = () -> log.whenIdle(() -> loop.execute(() -> follow(writtenNanos)));
    Runnable turn = () -> loop.execute(() -> loop.write(flush));
    log.whenIdle(() -> loop.process().after(WRITE_BEHIND_NANOS, turn));
  }
}
