package io.kestrel.node;

import org.jspecify.annotations.Nullable;

/**
 * Stops a shard in good order. Where the other sites could not do without a replica, it first
 * drains itself to its standbys. Then it gives up ownership, and finishes its calls.
 */
final class Farewell {
  /** How long it waits at most for its hand-overs. */
  private static final long MAX_DRAIN_NANOS = 15_000_000_000L;

  /** How long it then waits, at least and at most, for its work to move. */
  private static final long MIN_STOP_NANOS = 200_000_000;

  private static final long MAX_STOP_NANOS = 3_000_000_000L;

  /** When it gives up its last flush. The next start then finds what a kill leaves. */
  private static final long MAX_FLUSH_NANOS = 4_500_000_000L;

  private final Services shard;
  private @Nullable Runnable onStopped;
  private boolean draining;
  private boolean flushing;
  private long sinceNanos;
  private long busyNanos;

  Farewell(Services shard) {
    this.shard = shard;
  }

  void begin(Runnable stopped) {
    onStopped = stopped;
    sinceNanos = shard.context.nowNanos();
    busyNanos = sinceNanos;
    draining = shard.hosted.stream().anyMatch(one -> one.mirror != null && isNeeded(one));
    shard.stopping = !draining;
    if (draining) {
      shard.say.accept("handing the partitions to their standbys before stopping");
      shard.health.setDrained(true);
    }
  }

  boolean isDraining() {
    return draining;
  }

  void tick(Arrivals arrivals) {
    long nanos = shard.context.nanosSince(sinceNanos);
    if (draining) {
      drain(nanos);
    } else if (flushing) {
      if (onStopped != null && nanos > MAX_FLUSH_NANOS) {
        shard.say.accept("stopping without the last flush, since the disk has not ended it");
        end();
      }
    } else if (onStopped != null
        && nanos > MIN_STOP_NANOS
        && (nanos > MAX_STOP_NANOS
            || (!arrivals.awaitAnHeir() && shard.hosted.stream().allMatch(Partition::isAtRest)))) {
      flushing = true;
      shard.log.afterFlush(this::end);
    }
  }

  private void end() {
    Runnable stopped = onStopped;
    onStopped = null;
    if (stopped != null) {
      stopped.run();
    }
  }

  /** Siblings that are stopping too ask for nothing. */
  private void drain(long nanos) {
    if (shard.hosted.stream().anyMatch(one -> one.handOver != null)) {
      busyNanos = shard.context.nowNanos();
    }
    if (shard.hosted.isEmpty()
        || nanos > MAX_DRAIN_NANOS
        || shard.context.nanosSince(busyNanos) > shard.context.timings.callNanos()) {
      draining = false;
      shard.stopping = true;
      sinceNanos = shard.context.nowNanos();
    }
  }

  private boolean isNeeded(Partition partition) {
    return shard.neighbours.anotherSiteServes(partition.id())
        && !shard.neighbours.otherSitesServe(partition.id());
  }
}
