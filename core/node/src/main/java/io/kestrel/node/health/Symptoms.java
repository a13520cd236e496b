package io.kestrel.node.health;

import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;

/**
 * The time that a shard has lost to a thread that stood still, or to a flush that was overdue. Time
 * in which both worked takes as much off again, so only what lasts for most of the time adds up.
 */
final class Symptoms {
  private static final long SECOND = 1_000_000_000;

  /** A shard that has lost so much is sick. */
  private static final long SICK_NANOS = 4 * SECOND;

  /** One that has lost less is untroubled. */
  private static final long TROUBLE_NANOS = SECOND / 2;

  /** One pause, however long, makes nobody sick. */
  private static final long MOST_OF_A_PAUSE_NANOS = SICK_NANOS - TROUBLE_NANOS;

  /** So that a shard is no longer sick a second after its trouble has ended. */
  private static final long MOST_NANOS = SICK_NANOS + SECOND;

  /** It outlasts the moments at which a whole site's trouble ends on its different hosts. */
  private static final long WELL_NANOS = 3 * SECOND;

  /** While partitions are copied or the code is cold, only a wait this long is no load's doing. */
  private static final long STRAINED_WAIT_NANOS = 2 * SECOND;

  private static final long COLD_NANOS = 10 * SECOND;

  /** It counts the waits that are longer than its limits. */
  private static final class Losses {
    private final long turnNanos;
    private final long flushNanos;
    private long lostNanos;

    /** The part of the present flush that may yet turn out to be overdue. */
    private long pendingNanos;

    Losses(long turnNanos, long flushNanos) {
      this.turnNanos = turnNanos;
      this.flushNanos = flushNanos;
    }

    void add(long gapNanos, long flushingNanos) {
      if (gapNanos > turnNanos) {
        change(Math.min(gapNanos, MOST_OF_A_PAUSE_NANOS));
        return;
      }
      pendingNanos += gapNanos;
      if (flushingNanos == 0 || flushingNanos > flushNanos) {
        change(flushingNanos == 0 ? -pendingNanos : pendingNanos);
        pendingNanos = 0;
      }
    }

    private void change(long nanos) {
      lostNanos = Math.clamp(lostNanos + nanos, 0, MOST_NANOS);
    }
  }

  private final Context context;
  private final Losses usual;
  private final Losses strained = new Losses(STRAINED_WAIT_NANOS, STRAINED_WAIT_NANOS);
  private boolean started;
  private long seenNanos;
  private long batch;

  // In listening time, so that a pause does not count against the disk too.
  private long startNanos;
  private long batchNanos;
  private long troubledNanos;

  private boolean excused;

  Symptoms(Context context) {
    this.context = context;
    Timings timings = context.timings;
    usual = new Losses(timings.suspectNanos(), timings.stallNanos());
  }

  /**
   * Takes the time since the last call.
   *
   * @param flushingBatch the number of the batch that is being flushed, or 0
   * @param snapshotsHang whether the disk has taken nothing of a snapshot for seconds
   * @param copying whether any node has lately sent or received a whole partition
   */
  void observe(long flushingBatch, boolean snapshotsHang, boolean copying) {
    long listenedNanos = context.listenedNanos();
    if (!started) {
      started = true;
      seenNanos = context.nowNanos();
      startNanos = listenedNanos;
      troubledNanos = listenedNanos;
    }
    if (flushingBatch != batch || flushingBatch == 0) {
      batch = flushingBatch;
      batchNanos = listenedNanos;
    }
    long flushingNanos = snapshotsHang ? Long.MAX_VALUE : listenedNanos - batchNanos;
    // A copy that begins well after the trouble is its effect, and no excuse.
    excused =
        (copying || listenedNanos - startNanos < COLD_NANOS)
            && (excused || usual.lostNanos < SICK_NANOS / 2);
    usual.add(context.nanosSince(seenNanos), flushingNanos);
    strained.add(context.nanosSince(seenNanos), flushingNanos);
    seenNanos = context.nowNanos();
    if (isTroubled()) {
      troubledNanos = listenedNanos;
    }
  }

  boolean isSick() {
    return (excused ? strained : usual).lostNanos >= SICK_NANOS;
  }

  boolean isTroubled() {
    return usual.lostNanos >= TROUBLE_NANOS;
  }

  boolean isWell() {
    return context.listenedNanos() - troubledNanos >= WELL_NANOS;
  }
}
