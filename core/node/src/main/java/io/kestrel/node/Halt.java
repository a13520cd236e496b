package io.kestrel.node;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.procedure.Chore;
import io.kestrel.protocol.EntryFault;
import io.kestrel.protocol.EntryFault.Stage;
import io.kestrel.raft.Replica;
import io.kestrel.state.Quarantine;
import io.kestrel.state.entry.Command;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a replica from an entry that has thrown back into service. See journal/one-bug.md.
 *
 * <ol>
 *   <li>It stores and votes throughout, so any site that can apply the entry carries on.
 *   <li>A {@link Reload} gives it the state from before the entry.
 *   <li>A checkpoint marks that entry, so that a restart waits for the verdict too.
 *   <li>It tells the log, and goes on by the owner's verdict or with a passing site's state.
 *   <li>If that site halts further on, it tells the log that it cannot apply that entry either.
 * </ol>
 */
final class Halt {
  private final Partition partition;
  private final Services shard;
  private final Context context;
  private final Replica<?> replica;

  // Neither is applied here before the verdict, so one would hold the other up.
  private final Chore reporting;
  private final Chore deciding;

  /** Only the copy of a {@link Reload} has one. */
  private long ceilingIndex = Long.MAX_VALUE;

  /** Null while the replica goes on. */
  private @Nullable Inquest inquest;

  /** Null if it has halted by the mark of an earlier run, whose release may have been another. */
  private @Nullable String fault;

  private @Nullable Reload reload;
  private boolean hasTriedReload;
  private long savingIndex;
  private long markedIndex;
  private long orderedIndex;

  /** The entry before which it is to halt again, since that has a verdict, or 0. */
  private long nextIndex;

  Halt(Partition partition, Services shard) {
    this.partition = partition;
    this.shard = shard;
    context = shard.context;
    replica = partition.replica;
    reporting = new Chore(context, partition.log);
    deciding = new Chore(context, partition.log);
  }

  boolean isOn() {
    return inquest != null || nextIndex != 0;
  }

  /** Whether the replica has halted at an entry for this IMSI or number. */
  boolean isAbout(long key) {
    return inquest != null && inquest.faulty.key() == key;
  }

  /** Whether the replica has applied an entry that the others have set aside. */
  boolean hasAnotherHistory() {
    return inquest != null && inquest.isAtAVerdict();
  }

  void goNoFurtherThan(long index) {
    ceilingIndex = index;
    replica.applyUpTo(index);
  }

  void onFault(Throwable thrown) {
    end();
    if (!(thrown instanceof Quarantine.OtherHistoryException)) {
      context.bulkhead.contain(thrown, "partition " + partition.id() + " has halted");
    }
    Inquest begun = begin();
    fault = Bulkhead.describe(thrown);
    context.count(Stat.ENTRIES_FAILED);
    shard.say.accept("partition " + partition.id() + " halts at " + Halts.nameOf(begun));
    if (begun.isAtAVerdict()) {
      hasTriedReload = true; // Its disk has the same history.
      partition.deliveries.distrust(0, partition.log.state().notices.lastId);
    }
    partition.onHalted();
  }

  /** A checkpoint has been loaded that has this mark. */
  void onLoaded(long mark) {
    if (mark == replica.appliedIndex() + 1 && mark <= ceilingIndex) {
      replica.applyUpTo(mark - 1);
      markedIndex = begin().index;
      followVerdict();
    }
  }

  /** The entry at which a checkpoint that begins now is to halt, or 0. */
  long mark() {
    return inquest != null && context.level().atLeast(Level.V9) && !replica.isInstalling()
        ? inquest.index
        : 0;
  }

  void onSaving() {
    savingIndex = mark();
  }

  void onSaved() {
    markedIndex = savingIndex;
  }

  void order(long index) {
    orderedIndex = index;
  }

  /** Goes on if the log has set the entry aside. A replay calls it for each record. */
  void followVerdict() {
    if (inquest == null || !replica.isHalted()) {
      return;
    }
    inquest.readOn();
    Command.SetAside verdict = inquest.verdict();
    if (verdict != null && markedIndex == inquest.index && !replica.isStateInDoubt()) {
      partition.machine.setAside(verdict, inquest.faulty);
      if (fault != null) {
        shard.say.accept("partition " + partition.id() + " sets aside " + Halts.nameOf(inquest));
      }
      goOn();
    }
  }

  /** The log has no verdict on the entry of its mark, and this release may be able to apply it. */
  void tryAgain() {
    if (inquest == null || replica.isStateInDoubt()) {
      return;
    }
    long next = inquest.nextSetAside();
    goOn();
    if (next < ceilingIndex) {
      nextIndex = next;
      replica.applyUpTo(next - 1);
    }
  }

  void tick() {
    if (nextIndex > replica.appliedIndex() && !partition.isClosed()) {
      if (!replica.isHalted()) {
        return;
      }
      end();
      begin();
    }
    if (partition.isClosed() || !replica.isHalted()) {
      end(); // An owner's state has taken the place of this one.
    }
    followVerdict();
    if (inquest == null || ceilingIndex != Long.MAX_VALUE) {
      return;
    }
    if (reload != null) {
      reload.tick();
    } else if (!hasTriedReload && replica.isStateInDoubt()) {
      beginReload();
    } else if (!replica.isStateInDoubt()
        && markedIndex != mark()
        && replica.canBeSaved()
        && !shard.checkpoints.isWriting(partition)) {
      shard.checkpoints.request(partition);
    }
    if (partition.takesPart() && replica.isUpToDate()) {
      takePart(inquest);
    }
  }

  @Nullable EntryFault status() {
    return inquest == null
        ? null
        : new EntryFault(
            inquest.index, inquest.faulty.key(), inquest.faulty.kind(), stageOf(inquest), 0);
  }

  private Stage stageOf(Inquest current) {
    if (replica.isStateInDoubt()) {
      return hasTriedReload && reload == null ? Stage.AWAITS_STATE : Stage.RELOADING;
    } else if (current.wasPassed()) {
      return Stage.AWAITS_STATE;
    } else if (!context.level().atLeast(Level.V9)) {
      return Stage.AWAITS_LEVEL;
    }
    return needsAnOrder(current) ? Stage.AWAITS_ORDER : Stage.AWAITS_SITES;
  }

  private Inquest begin() {
    inquest = new Inquest(replica);
    partition.halted = true;
    shard.halts.add(this);
    return inquest;
  }

  private void goOn() {
    end();
    replica.applyUpTo(ceilingIndex);
  }

  private void end() {
    if (reload != null) {
      reload.cancel();
    }
    reload = null;
    hasTriedReload = false;
    nextIndex = 0;
    inquest = null;
    partition.halted = false;
    fault = null;
  }

  /** The disk must first say that all before the entry is committed. */
  private void beginReload() {
    Inquest current = inquest;
    hasTriedReload = true;
    partition.flushCommit();
    shard.log.afterFlush(() -> {
      if (current == null || !current.equals(inquest) || partition.isClosed()) {
        return;
      }
      hasTriedReload = !shard.checkpoints.isWriting(partition);
      if (hasTriedReload) {
        reload = new Reload(partition, shard, copy -> onReloaded(current, copy));
      }
    });
  }

  private void onReloaded(Inquest current, @Nullable Partition copy) {
    reload = null;
    if (!replica.isStateInDoubt() || partition.isClosed()) {
      return;
    }
    if (copy == null) {
      shard.say.accept("partition " + partition.id() + " cannot be rebuilt from this disk");
    } else {
      partition.deliveries.distrust(
          copy.log.state().notices.lastId, partition.log.state().notices.lastId);
      partition.machine.takeStateOf(copy.machine);
      replica.applyUpTo(current.index - 1);
      context.count(Stat.STATES_RELOADED);
    }
    shard.halts.keepEvidence(partition, current, String.valueOf(fault));
  }

  private void takePart(Inquest current) {
    if (current.verdict() != null && !replica.isStateInDoubt()) {
      return;
    }
    if (fault == null) {
      tryAgain();
    } else if (current.wasPassed() || current.isAtAVerdict() || ownerServes()) {
      partition.wantState();
      joinALaterHalt(current);
    } else if (replica.isStateInDoubt() || markedIndex != current.index) {
      return;
    } else if (!current.hasHalted(context.site())) {
      reporting.submit(new Command.Halted(context.site(), current.index, false));
    } else if ((partition.log.isOwner() || current.hasHaltedEarlier(replica.owner()))
        && replica.settled().index() == replica.lastIndex()
        && maySetAside(current)) {
      deciding.submit(new Command.SetAside(current.index, replica.lastIndex() + 1));
    }
  }

  /** The site whose state it wants has halted too, and goes on only by a verdict. */
  private void joinALaterHalt(Inquest current) {
    long later = current.laterHaltWithout(context.site());
    if (later != 0 && !replica.isStateInDoubt() && markedIndex == current.index) {
      reporting.submit(new Command.Halted(context.site(), later, true));
    }
  }

  /** An owner that has yet to halt is a round trip behind at most, and has not seen our word. */
  private boolean ownerServes() {
    return !partition.log.isOwner()
        && shard.neighbours.servesAt(replica.owner(), partition.id())
        && (replica.isStateInDoubt()
            ? hasTriedReload && reload == null
            : inquest != null && inquest.hasHalted(context.site()));
  }

  private boolean maySetAside(Inquest current) {
    return current.haltedSites() > Endpoint.SITES / 2
        && (orderedIndex == current.index
            || (!needsAnOrder(current)
                && IntStream.range(0, Endpoint.SITES).allMatch(site -> cannotPass(current, site))));
  }

  private boolean needsAnOrder(Inquest current) {
    return !current.losesNothing()
        || (partition.log.state().quarantine.size() >= Quarantine.MOST_UNASKED
            && !(current.faulty instanceof Command.Resume));
  }

  private boolean cannotPass(Inquest current, int site) {
    return current.hasHalted(site)
        || ((replica.suspendedSites() | replica.waivedSites()) & 1 << site) != 0
        || !(current.involves(site) || shard.neighbours.reaches(site, partition.id()));
  }
}
