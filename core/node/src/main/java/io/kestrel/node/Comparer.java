package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.procedure.Chore;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Maintenance;
import io.kestrel.raft.Replica;
import io.kestrel.state.Comparisons;
import io.kestrel.state.Digest;
import io.kestrel.state.PartitionState;
import io.kestrel.state.SpentSeqs;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.ShardTables;
import java.util.List;
import java.util.stream.IntStream;

/** One replica's share in its partition's {@link Comparisons}, and its rebuilding if it is odd. */
final class Comparer {
  private final Partition partition;
  private final Services shard;
  private final Context context;
  private final PartitionLog log;
  private final Chore beginning;
  private final Chore reporting;
  private Likeness seen = Likeness.UNKNOWN;
  private long begunNanos;
  private boolean isOdd;

  /** A start or a new state may have mended a difference, which only a comparison can show. */
  private boolean mayBeMended;

  /** Whether a state has been admitted in place of one that differs. */
  private boolean isBeingReplaced;

  /** Whether it wants the owner's state only to learn which SEQs the log must pass. */
  private boolean onlyLooks;

  /** Whether the log has passed those since it was found odd. A restart would forget them. */
  private boolean isCovered;

  /** How many commands to pass those are under way. Beside a dead site they need this disk. */
  private int raising;

  /** Whether it has had its turn to be rebuilt unasked since it was found odd. */
  private boolean hasHadATurn;

  /** Whether it has halted, and can go on only with the owner's state. */
  private boolean isStuck;

  Comparer(Partition partition, Services shard) {
    this.partition = partition;
    this.shard = shard;
    context = shard.context;
    log = partition.log;
    beginning = new Chore(context, log);
    reporting = new Chore(context, log);
    partition.machine.admitStates(this::admits);
  }

  /** Whether the two other sites agree, and this one differs. */
  boolean isOdd() {
    return isOdd;
  }

  void start() {
    begunNanos = context.nowNanos() + shard.digests.phaseNanos(partition.id());
    tick();
  }

  void wantState() {
    isStuck = true;
  }

  void tick() {
    if (partition.replica.isHalted()) {
      onlyLooks = false;
      // It may hold the log up meanwhile, but cannot store that for ever.
      int owner = partition.replica.owner();
      partition.replica.setWantsState(
          isStuck
              && context.level().atLeast(Level.V9)
              && owner != Replica.NO_OWNER
              && owner != log.state().comparisons.likeness().oddSite()
              && shard.neighbours.servesAt(owner, partition.id()));
      return;
    }
    isStuck = false;
    Comparisons comparisons = log.state().comparisons;
    Likeness likeness = comparisons.likeness();
    if (comparisons.takePart()) {
      mayBeMended = likeness.differs(context.site());
    }
    if (!likeness.equals(seen)) {
      onNews(likeness, comparisons);
    }
    Digest digest = comparisons.digest();
    isCovered &= isOdd;
    boolean isFresh = digest != null && likeness.reportedSites() == Likeness.ALL_SITES;
    boolean mends = mendsUnasked(comparisons);
    onlyLooks = isOdd && isFresh && !isCovered && !comparisons.isRebuildOrdered() && !mends;
    partition.replica.setWantsState(
        mends
            ? raising == 0
            : isOdd && (onlyLooks || comparisons.isRebuildOrdered()) && othersServe());
    keepState(isOdd && (partition.replica.waivedSites() | partition.replica.suspendedSites()) == 0);

    if (digest != null && (likeness.reportedSites() & 1 << context.site()) == 0) {
      partition.stir();
      if (complete(digest) && mayPropose()) {
        reporting.submit(new Command.ReportDigest(context.site(), likeness.index(), digest.sums()));
      }
    } else if ((mayBeMended || (log.isOwner() && shard.digests.isDue(begunNanos)))
        && mayPropose()
        && !beginning.isTooSoon()) {
      shard.digests.onBegun();
      beginning.submit(new Command.Call(context.site(), new Maintenance.Compare(partition.id())));
    }
  }

  /**
   * Without the third site the owner has the last sound copy, and the loss of its disk would leave
   * only this state. No entry is stored meanwhile, so the suspension waits for the rebuild. Before
   * level 10, two sites with another release may be wrong together.
   */
  private boolean mendsUnasked(Comparisons comparisons) {
    hasHadATurn &= isOdd;
    int owner = partition.replica.owner();
    if (!isOdd
        || owner == Replica.NO_OWNER
        || !partition.replica.isAloneWithItsOwner()
        || !context.level().atLeast(Level.V10)
        || !shard.neighbours.servesAt(owner, partition.id())) {
      return false;
    }
    // A restart or a new state may have mended it since an earlier comparison.
    int both = 1 << owner | 1 << context.site();
    if (!hasHadATurn
        && comparisons.digest() != null
        && (comparisons.likeness().reportedSites() & both) == both) {
      hasHadATurn = shard.digests.beginMending(partition.id());
    }
    return shard.digests.isMending(partition.id());
  }

  private boolean complete(Digest digest) {
    try {
      shard.tables.trip(ShardTables.Spot.DIGEST, Digits.NONE);
      return shard.digests.complete(digest);
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.contain(fault, "a comparison is given up");
      log.state().comparisons.close();
      return false;
    }
  }

  private boolean mayPropose() {
    return context.level().atLeast(Level.V9)
        && partition.isRunning()
        && !log.state().quarantine.holds(Command.Upkeep.COMPARISONS)
        && !shard.stopping
        && partition.handOver == null
        && partition.replica.owner() != Replica.NO_OWNER
        && !partition.replica.isBehind();
  }

  /** A second site with its state would outvote the third, which can own instead if it counts. */
  private void keepState(boolean keeps) {
    partition.replica.embargo().keepState(keeps);
    boolean waits = keeps && !shard.neighbours.anotherSiteServes(partition.id());
    partition.replica.embargo().await(waits ? partition.halt.awaySite() : 0);
  }

  private boolean othersServe() {
    return IntStream.range(0, Endpoint.SITES)
        .allMatch(
            site -> site == context.site() || shard.neighbours.servesAt(site, partition.id()));
  }

  private void onNews(Likeness likeness, Comparisons comparisons) {
    if (likeness.index() != seen.index() && comparisons.digest() != null) {
      begunNanos = context.nowNanos();
      mayBeMended = false;
      context.count(Stat.COMPARISONS);
    }
    List<Integer> kinds = comparisons.differingKinds();
    if ((likeness.differingPairs() & ~seen.differingPairs()) != 0 && !kinds.isEmpty()) {
      context.count(Stat.DIFFERENCES_FOUND);
      shard.say.accept(
          "the replicas of partition %d differ as of entry %d, in the chunks of kinds %s"
              .formatted(partition.id(), likeness.index(), kinds));
    }
    seen = likeness;
    isOdd = likeness.oddSite() == context.site();
  }

  /** Any state that comes while this one differs must first cover what was issued by this one. */
  private boolean admits(PartitionState next) {
    PartitionState own = log.state();
    if (!own.comparisons.likeness().differs(context.site())
        && !next.comparisons.likeness().differs(context.site())) {
      return true;
    }
    List<Command> missing =
        SpentSeqs.missingFrom(next, own, context.site(), partition.replica.waiver());
    raising += missing.size();
    missing.forEach(command -> log.submit(command, context.nowNanos(), _ -> raising--));
    isCovered = missing.isEmpty();
    isBeingReplaced = isCovered && !onlyLooks;
    return isBeingReplaced;
  }

  /** The owner's state is about to take the place of this one. */
  void beforeInstalling() {
    isStuck = false;
    partition.replica.setWantsState(false);
    shard.digests.endMending(partition.id());
    if (isBeingReplaced || partition.halt.hasAnotherHistory()) {
      isBeingReplaced = false;
      partition.lane.forgetCounters(log.state().epochs);
      context.count(Stat.DIFFERING_STATES_REPLACED);
      shard.say.accept("partition " + partition.id() + " has taken its owner's state");
    }
  }
}
