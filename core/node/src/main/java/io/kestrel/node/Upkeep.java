package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.procedure.Chore;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Readiness;
import io.kestrel.raft.Replica;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;

/** The entries that a replica proposes by itself: for its lane, after a waiver, and to sweep. */
final class Upkeep {
  private final Partition partition;
  private final int id;
  private final Services shard;
  private final Context context;
  private final Replica<Answer> replica;
  private final PartitionLog log;
  private final Lane lane;
  private final Chore laneChore;
  private final Chore indsChore;
  private final Chore sweepChore;
  private boolean sharesItsHalf;

  Upkeep(Partition partition, Services shard) {
    this.partition = partition;
    this.shard = shard;
    context = shard.context;
    id = partition.id();
    replica = partition.replica;
    log = partition.log;
    lane = partition.lane;
    laneChore = new Chore(context, log);
    indsChore = new Chore(context, log);
    sweepChore = new Chore(context, log, shard.settings.tuning().sweepSteps());
  }

  /** As of the last tick, so that an AIR need not work it out. */
  boolean sharesItsHalf() {
    return sharesItsHalf;
  }

  boolean awaitsACover() {
    return context.level().atLeast(Level.V7) && log.state().epochs.isNew(replica.waiver());
  }

  void tick() {
    PartitionState state = log.state();
    context.level().require(state.level());
    lane.tick(state.epochs);
    lane.growTowards(state.subscribers.size());
    if (lane.unheardChange() != null
        && (log.stalenessNanos() < context.timings.keyLeaseNanos()
            || shard.grants.haveNotedTheLaneOf(partition))) {
      lane.onChangeHeard();
    }
    sharesItsHalf = state.epochs.sharesItsHalf(context.site());
    if (replica.isRecovering() && lane.isRecovered(state.epochs, replica.waiver())) {
      lane.openRecovered(state.epochs);
      replica.finishRecovery();
    }
    if (replica.owner() == Replica.NO_OWNER || replica.isBehind() || replica.isHalted()) {
      return;
    }
    if (replica.isRecovering()) {
      recoverLane();
      return;
    }
    // While the other site is recovering, its entry will do this.
    if (log.isOwner() && awaitsACover() && shard.neighbours.anotherSiteRuns(id)) {
      laneChore.submit(new Command.CoverWaiver(replica.waiver()));
    }
    Command report = lane.report(state.epochs);
    if (report != null) {
      laneChore.submit(report);
    }
    if (context.level().atLeast(Level.V9)) {
      reportInds(state.subscribers.size());
    }
    // Any entry raises the partition's level, and one that finds nothing to sweep does no more.
    if ((state.isSweeping() || state.level() != context.level()) && log.isOwner()) {
      sweepChore.submit(new Command.Sweep());
    }
  }

  /** A replica that stops or leaves has to come to rest, and its table outlives it. */
  private void reportInds(int subscribers) {
    lane.learnMore();
    if (partition.announced().readiness() == Readiness.SERVING && !indsChore.isTooSoon()) {
      Command.ReportInds report = lane.reportInds(subscribers);
      if (report != null) {
        indsChore.submit(report, () -> lane.onFailed(report));
      }
    }
  }

  private void recoverLane() {
    Command recovery = lane.recovery(log.state().epochs, replica.waiver(), replica.overlap());
    Command.ReportEpoch unheard = shard.grants.laneOf(id);
    if (unheard != null && unheard.restarts() > log.state().epochs.restarts(context.site())) {
      laneChore.submit(unheard); // A former holder's, whose half the recovery must leave alone.
    } else if (recovery == null) {
      laneChore.query(() -> lane.beginRecovery(log.state().epochs, replica.isTrusted()));
    } else if (lane.prepareRecovery(log.state().subscribers.size())) {
      laneChore.submit(recovery);
    }
  }
}
