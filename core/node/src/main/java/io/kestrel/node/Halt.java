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
import org.jspecify.annotations.Nullable;

/**
 * Takes a replica from an entry that has thrown back into service. See journal/one-bug.md.
 *
 * <ol>
 *   <li>It stores and votes throughout, so any site that can apply the entry carries on.
 *   <li>A {@link Reload} gives it the state from before the entry.
 *   <li>A checkpoint marks that entry, so that a restart waits for the verdict too.
 *   <li>It gives the log its word that it has never applied the entry, if it can be sure of that.
 *   <li>It goes on with the state of a site that has passed the entry, or by a verdict. That needs
 *       proof that no site has applied it: see {@link Inquest}.
 *   <li>If the site that has passed it halts further on, it gives its word for that entry instead.
 * </ol>
 */
final class Halt {
  /**
   * What a checkpoint says of a halt.
   *
   * @param unsentSites those that a word may name, so that a restart holds the entry back too
   */
  record Mark(long index, int unsentSites) {
    static final Mark NONE = new Mark(0, 0);
  }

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

  private long expiringImsi;
  private @Nullable Reload reload;
  private boolean hasTriedReload;
  private Mark saving = Mark.NONE;
  private Mark marked = Mark.NONE;
  private long orderedIndex;

  /** The entry before which it is to halt again, since that has a verdict, or 0. */
  private long nextIndex;

  /** No process of this site has applied an entry from here on, as an earlier one's word shows. */
  private long vouchedIndex = Long.MAX_VALUE;

  private long retryId;

  /** The last word that it has proposed. */
  private Command.@Nullable Halted proposed;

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
    expiringImsi = partition.log.state().notices.expiringImsi();
    context.count(Stat.ENTRIES_FAILED);
    shard.say.accept("partition " + partition.id() + " halts at " + Halts.nameOf(begun));
    if (begun.isAtAVerdict()) {
      hasTriedReload = true; // Its disk has the same history.
      partition.deliveries.distrust();
    }
    partition.onHalted();
  }

  /** A checkpoint has been loaded that has this mark. */
  void onLoaded(Mark mark) {
    if (mark.index == replica.appliedIndex() + 1 && mark.index <= ceilingIndex) {
      replica.applyUpTo(mark.index - 1);
      marked = mark;
      begin();
      followVerdict();
    }
  }

  /** That of a checkpoint which begins now. */
  Mark mark() {
    if (inquest == null || !context.level().atLeast(Level.V9) || replica.isInstalling()) {
      return Mark.NONE;
    }
    int earlier = marked.index == inquest.index ? marked.unsentSites : 0;
    return new Mark(inquest.index, earlier | unsentSite(inquest));
  }

  void onSaving() {
    saving = mark();
  }

  void onSaved() {
    marked = saving;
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
    if (verdict != null && marked.index == inquest.index && !replica.isStateInDoubt()) {
      partition.machine.setAside(verdict, inquest.faulty);
      replica.embargo().onSetAside(inquest.index);
      if (fault != null) {
        shard.say.accept("partition " + partition.id() + " sets aside " + Halts.nameOf(inquest));
      }
      goOn();
    }
  }

  /** Passes the entry or tries it again, and halts once more before any that has a verdict. */
  void goOn() {
    if (inquest == null || replica.isStateInDoubt()) {
      return;
    }
    long next = inquest.nextSetAside();
    end();
    nextIndex = next < ceilingIndex ? next : 0;
    replica.applyUpTo(next < ceilingIndex ? next - 1 : ceilingIndex);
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
        && !marked.equals(mark())
        && replica.canBeSaved()
        && !shard.checkpoints.isWriting(partition)) {
      shard.checkpoints.request(partition);
    }
    holdBack(inquest);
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
    } else if (fault != null && (!mayVouchFor(current.index) || isPassed(current))) {
      return Stage.AWAITS_STATE;
    } else if (!context.level().atLeast(Level.V10)) {
      return Stage.AWAITS_LEVEL;
    }
    return current.unprovenSites() == 0 && needsAnOrder(current)
        ? Stage.AWAITS_ORDER
        : Stage.AWAITS_SITES;
  }

  private Inquest begin() {
    inquest = new Inquest(replica, context.site());
    partition.halted = true;
    shard.halts.add(this);
    return inquest;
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
    retryId = 0;
    proposed = null;
    replica.embargo().holdBack(0, 0);
    replica.embargo().await(0);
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
      retry(current);
      return;
    }
    if (isPassed(current) || (replica.isStateInDoubt() && hasTriedReload && reload == null)) {
      partition.wantState();
    }
    if (replica.isStateInDoubt() || marked.index != current.index || replica.isInstalling()) {
      return;
    }
    if (current.unprovenSites() != 0) {
      giveWord(current);
    } else if (replica.settled().index() == replica.lastIndex()
        && (orderedIndex == current.index || !needsAnOrder(current))) {
      deciding.submit(new Command.SetAside(current.index, replica.lastIndex() + 1, expiringImsi));
    }
  }

  /** This release may be able to apply the entry, but an earlier run may have promised not to. */
  private void retry(Inquest current) {
    retryId = retryId == 0 ? context.random.nextLong() | 1 : retryId;
    if (current.hasRetry(retryId) || !context.level().atLeast(Level.V10)) {
      vouchedIndex = Math.min(vouchedIndex, current.retriedIndex());
      goOn();
    } else {
      reporting.submit(new Command.Retry(context.site(), retryId));
    }
  }

  private void giveWord(Inquest current) {
    long index = current.furthestIndex();
    if (!context.level().atLeast(Level.V10) || !mayVouchFor(index) || reporting.isTooSoon()) {
      return;
    }
    int unsent = unsentSite(current);
    if ((unsent & ~marked.unsentSites) != 0) {
      return;
    }
    Command.Halted word = current.wordOf(context.site());
    if (word == null || word.index() != index || word.unsentSites() != unsent) {
      if (proposed == null || !current.mayCount(proposed)) {
        proposed =
            new Command.Halted(
                context.site(),
                index,
                current.readIndex(),
                replica.storedGeneration(),
                replica.waiver(),
                unsent);
        holdBack(current);
      }
      reporting.submit(proposed);
    }
  }

  /** Keeps what this site has promised, or may have. After a waiver the log needs the third. */
  private void holdBack(Inquest current) {
    Command.Halted word = current.wordOf(context.site());
    int sites = word == null ? 0 : word.unsentSites();
    sites |= proposed != null && current.mayCount(proposed) ? proposed.unsentSites() : 0;
    sites |= fault == null ? marked.unsentSites : 0;
    sites &= replica.waivedSites() == 0 ? ~0 : replica.waivedSites();
    replica.embargo().holdBack(current.furthestIndex(), sites);
    int needed = current.unprovenSites() | (sites == 0 ? 0 : ~sites);
    replica
        .embargo()
        .await(shard.neighbours.anotherSiteServes(partition.id()) ? 0 : awaySite() & needed);
  }

  private boolean mayVouchFor(long index) {
    return index > replica.embargo().inheritedIndex() || index >= vouchedIndex;
  }

  /** Whether another site is known to have applied the entry. */
  private boolean isPassed(Inquest current) {
    return current.isAtAVerdict()
        || replica.everywhereIndex() >= current.index
        || current.furthestIndex() > current.index
        || current.nextSetAside() != Long.MAX_VALUE
        // An owner that has yet to halt is a round trip behind at most, and has not seen our word.
        || (current.wordOf(context.site()) != null
            && shard.neighbours.anotherSiteServes(partition.id()));
  }

  /** The bit of the site that is away, if the entry has never passed between the two. */
  private int unsentSite(Inquest current) {
    int away = awaySite();
    int site = Integer.numberOfTrailingZeros(away);
    return away == 0
            || !context.level().atLeast(Level.V10)
            || replica.embargo().mayHaveShared(site, current.furthestIndex())
        ? 0
        : away;
  }

  /** The bit of the one other site that takes no part, or 0 if none or both do. */
  int awaySite() {
    int away = 0;
    for (int site = 0; site < Endpoint.SITES; site++) {
      if (site != context.site()
          && (!shard.neighbours.reaches(site, partition.id())
              || shard.neighbours.isDisabled(site, partition.id()))) {
        away |= 1 << site;
      }
    }
    return Integer.bitCount(away) == 1 ? away : 0;
  }

  private boolean needsAnOrder(Inquest current) {
    return !current.losesNothing()
        || (partition.log.state().quarantine.size() >= Quarantine.MOST_UNASKED
            && !(current.faulty instanceof Command.Resume));
  }
}
