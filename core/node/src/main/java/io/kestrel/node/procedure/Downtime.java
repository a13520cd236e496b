package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.raft.Pace;
import io.kestrel.store.Store;
import io.kestrel.store.Witness;

/**
 * A replica that was paused or down may have been suspended or given up, and keys replaced without
 * it. It then waits for links before it takes itself for cut off: until a dial could have been
 * answered, and if one was, until that link is due.
 *
 * <p>The time at which it last ran is in the witness, since a machine's processes share their
 * monotonic clock. A time from another clock, or none, counts as long ago.
 */
public final class Downtime {
  private final Context context;
  private final Store store;
  private final int note;
  private final long harmlessNanos;
  private final long awaitedNanos;

  /** A replica that stops while it is in touch has so much less, as it may be suspended early. */
  private final long discountNanos;

  // In listening time.
  private long answerDueNanos;
  private long linkDueNanos;

  /** What was queued during a pause arrives after it. After a start, every link is new. */
  private boolean mayHearOldLinks;

  /** The others do not wait for a replica that withdraws, however lately it was current. */
  private boolean withdrew;

  public Downtime(
      Context context,
      Store store,
      int partition,
      long suspendNanos,
      long giveUpNanos,
      boolean hasSiblings) {
    this.context = context;
    this.store = store;
    note = Witness.LANE_NOTES_END + partition;
    awaitedNanos = Math.min(Pace.AWAITED_NANOS, Math.min(suspendNanos, giveUpNanos) / 2);
    harmlessNanos =
        Math.max(context.timings.callNanos(), hasSiblings ? awaitedNanos : suspendNanos / 2);
    discountNanos = harmlessNanos - Math.max(context.timings.callNanos(), awaitedNanos);
  }

  void onStart() {
    if (slackNanos() < 0) {
      beginWait();
    }
  }

  /** For how much longer an absence would be harmless. It is negative if none would. */
  public long slackNanos() {
    long awayNanos = context.nanosSince(store.note(note));
    return store.note(note) == 0 || awayNanos < 0 ? -1 : harmlessNanos - awayNanos;
  }

  /** Goes on from another machine's replica, which had at least this slack then. */
  public void inherit(long slackNanos, long thenNanos) {
    store.setNote(note, slackNanos < 0 ? 0 : thenNanos - Math.max(0, harmlessNanos - slackNanos));
  }

  /** The pause may have closed its links. */
  void onLongPause() {
    mayHearOldLinks = true;
    beginWait();
  }

  void tick(boolean current, boolean inTouch) {
    if (context.isWithdrawn()) {
      withdrew = true;
      store.setNote(note, 0);
      beginWait();
      return;
    }
    withdrew &= !current;
    if (context.listenedNanos() < answerDueNanos) {
      linkDueNanos = context.dials.linkDueNanos();
    }
    if (current || (inTouch && !mayHearOldLinks)) {
      answerDueNanos = 0;
    }
    // A new link does not end this part: a slow one seems cut again until its other end hears us.
    if (current) {
      linkDueNanos = 0;
    }
  }

  /** One that the others go on without, as with a full disk, is as good as down. */
  void noteRunning(boolean leftBehind, boolean alone, boolean suspended) {
    if (suspended && !alone) {
      store.setNote(note, 0);
    } else if (!awaitsLinks() && !leftBehind) {
      store.setNote(note, context.nowNanos() - (alone ? 0 : discountNanos));
    }
  }

  /**
   * Whether changes of keys still wait for a replica that was current so long ago, since it can be
   * neither suspended nor given up. Below level 8, a node of release 0.8.0 may acknowledge them.
   */
  boolean isStillAwaited(long stalenessNanos) {
    return context.level().atLeast(Level.V8) && stalenessNanos < awaitedNanos && !withdrew;
  }

  boolean awaitsLinks() {
    return context.listenedNanos() < Math.max(answerDueNanos, linkDueNanos);
  }

  private void beginWait() {
    answerDueNanos = context.listenedNanos() + context.timings.relinkNanos();
  }
}
