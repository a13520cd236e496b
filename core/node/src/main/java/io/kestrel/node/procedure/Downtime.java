package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.store.Store;
import io.kestrel.store.Witness;

/**
 * Whether a replica was down or paused for so long that its site may have been suspended, and keys
 * replaced without it. It then waits for even the slowest links before it takes itself for cut off.
 *
 * <p>The time is in the witness, since a machine's processes share their monotonic clock. A time
 * from another clock, or none, counts as long ago.
 */
public final class Downtime {
  private final Context context;
  private final Store store;
  private final int note;
  private final long harmlessNanos;
  private final long awaitedNanos;

  /** In listening time. */
  private long linkedNanos;

  private boolean awaitsNews;

  public Downtime(
      Context context, Store store, int partition, long suspendNanos, long giveUpNanos) {
    this.context = context;
    this.store = store;
    note = Witness.LANE_NOTES_END + partition;
    harmlessNanos = Math.max(context.timings.callNanos(), suspendNanos / 2);
    awaitedNanos = Math.min(suspendNanos, giveUpNanos) / 2;
  }

  /** The replica runs again, after a start or a pause that may have closed its links. */
  void onReturn() {
    long awayNanos = context.nanosSince(store.note(note));
    awaitsNews = store.note(note) == 0 || awayNanos < 0 || awayNanos > harmlessNanos;
    linkedNanos = context.listenedNanos() + context.timings.slowRelinkNanos();
  }

  /** {@code hasNews}: it has been current since its return, or has heard what others announce. */
  void tick(boolean hasNews) {
    awaitsNews &= !hasNews && context.listenedNanos() < linkedNanos;
    if (!awaitsNews) {
      store.setNote(note, context.nowNanos());
    }
  }

  /**
   * Whether changes of keys still wait for a replica that was current so long ago, since it can be
   * neither suspended nor given up. Below level 8, a node of release 0.8.0 may acknowledge them.
   */
  boolean isStillAwaited(long stalenessNanos) {
    return context.level().atLeast(Level.V8) && stalenessNanos < awaitedNanos;
  }

  boolean awaitsNews() {
    return awaitsNews;
  }
}
