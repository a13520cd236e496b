package io.kestrel.node.procedure;

import static io.kestrel.state.RecentStamps.SURELY_LATER_NANOS;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.OpenWrites;
import io.kestrel.state.PartitionState;
import io.kestrel.state.RecentStamps;

/**
 * Dates the API's writes as they go into the log, so that each yields to the writes that arrived
 * later. The entry holds the verdict, so the replicas agree whatever each remembers.
 */
final class WriteDates {
  private static final long SWAP_BREAK_NANOS = 3_500_000_000L;

  private final Context context;
  private final PartitionLog log;
  private boolean started;
  private long breakEndNanos;

  WriteDates(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void tick() {
    if (!started) {
      // The log was replayed before the shard had a time.
      started = true;
      breakEndNanos = context.nowNanos();
      log.state().writeStamps.begin(context.nowNanos());
      log.state().claimStamps.begin(context.nowNanos());
    }
    log.state().writeStamps.forgetOld(context.nowNanos());
  }

  Provision.Dated place(Provision.Dated write, long sentNanos) {
    WriteDate date = judge(write);
    if (!date.turn().isStamped()) {
      return write.dated(date);
    }
    tick();
    long arrivedNanos = date.turn().earliestArrival(sentNanos);
    long earlier = Math.max(date.isPrompt() ? 0 : date.index(), log.indexAt(arrivedNanos));
    // Stamps of two agents can be a little out, so one that was held up alone passes only the
    // writes that came first by this replica's clock too.
    boolean heldUp =
        !date.turn().isNone() && !date.turn().has(Turn.IN_TIME) && !isYoung(arrivedNanos);
    // Few have a write to pass. Before level 8, entries have no stamps.
    if (log.state().lastWriteIndex(write.key()) <= earlier || !context.level().atLeast(Level.V8)) {
      return write.dated(date.after(earlier));
    }
    long overtakenAfter =
        log.state()
            .writeStamps
            .overtakenAfter(
                write.key(),
                date.turn().stamp(),
                arrivedNanos,
                earlier,
                heldUp ? 0 : SURELY_LATER_NANOS);
    return write.dated(date.after(Math.min(overtakenAfter, log.appliedIndex())));
  }

  /** This replica alone compares the write with what was read, so that all come to one verdict. */
  private WriteDate judge(Provision.Dated write) {
    PartitionState state = log.state();
    WriteDate date = write.date().judgedBy(() -> state.eps.records.stored(write.key()));
    int version = state.subscribers.versionOf(write.key());
    boolean isOnItsVersion =
        switch (write) {
          case Provision.Put put -> put.expectedVersion() == version;
          case Provision.Delete delete -> delete.expectedVersion() == version;
          case Provision.Swap _ -> false;
        };
    return isOnItsVersion && state.level().atLeast(Level.V10)
        ? date.asOf(state.subscribers.versionIndexOf(write.key()))
        : date;
  }

  /** If a write is still young, all that is committed came before it, but for later stamps. */
  Answer date(Provision.DateWrite write, long sentNanos) {
    tick();
    long arrivedNanos = sentNanos - write.ageNanos();
    long earlier = log.indexAt(arrivedNanos);
    boolean ofClaim = write.claim() != Digits.NONE;
    RecentStamps stamps = ofClaim ? log.state().claimStamps : log.state().writeStamps;
    long overtakenAfter =
        stamps.overtakenAfter(
            write.claim(), write.stamp(), arrivedNanos, earlier, SURELY_LATER_NANOS);
    if (ofClaim && overtakenAfter != RecentStamps.NOT_OVERTAKEN) {
      return Refusal.STRAGGLER.answer();
    }
    return new Answer.Dated(
        isYoung(arrivedNanos) ? Math.min(log.appliedIndex(), overtakenAfter) : earlier);
  }

  private boolean isYoung(long arrivedNanos) {
    return context.nanosSince(arrivedNanos) <= context.timings.stragglerNanos();
  }

  Answer hear(Provision.Announce word) {
    if (word.key() != Provision.Announce.SWAP_BREAK) {
      OpenWrites open = log.state().writeStamps.open;
      open.hear(word.key(), word.turn(), context.nowNanos());
      return open.hasEarlier(word.key(), word.turn().stamp())
          ? Refusal.CONFLICT.answer()
          : Answer.DONE;
    }
    tick();
    if (word.turn().has(Turn.PERSISTS)) {
      breakEndNanos = context.nowNanos() + SWAP_BREAK_NANOS;
    }
    return context.nanosSince(breakEndNanos) < 0 ? Refusal.CONFLICT.answer() : Answer.DONE;
  }
}
