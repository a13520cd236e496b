package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.procedure.Chore;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.protocol.Answer;
import io.kestrel.raft.Bequest;
import io.kestrel.raft.Replica;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives one replica up to another shard of its site. The new one starts with only the lane's table
 * of INDs, which no other site has, and recovers, which fences this one. For that while the
 * partition is a copy short, so the log lets only one site move it at a time, and only while the
 * other two serve and hold all that this replica has acknowledged.
 */
final class Move {

  /** In all but the first, the replica's log stands still. */
  private enum Stage {
    TAKING_PART,
    /** It waits to hear that both other sites hold its log. */
    CHECKING,
    RELEASED,
    /** An earlier run may have released it. */
    RESTARTED
  }

  /** The generation that was released to this replica, or 0 if no move started it. */
  long releasedGeneration;

  /** Whether the log knew every epoch of that generation's lane. */
  boolean releasedAsReported;

  /** The id of the node that had it. */
  int releasedBy;

  private final int partition;
  private final Services shard;
  private final Replica<Answer> replica;
  private final PartitionLog log;
  private final Lane lane;
  private final BooleanSupplier hasFinishedWork;
  private final Chore chore;
  private boolean everWanted;
  private long wantedNanos;

  /** When both other sites last served, in listening time. */
  private long possibleNanos;

  /** A successor may start at any moment, so the lane issues nothing until the move has ended. */
  private boolean mayBeReleased;

  private @Nullable Neighbour offeredTo;
  private boolean wasAlone;
  private boolean leaving;
  private Stage stage = Stage.TAKING_PART;
  private long stageNanos;
  private long startNanos;

  Move(
      int partition,
      Services shard,
      Replica<Answer> replica,
      PartitionLog log,
      Lane lane,
      BooleanSupplier hasFinishedWork) {
    this.partition = partition;
    this.shard = shard;
    this.replica = replica;
    this.log = log;
    this.lane = lane;
    this.hasFinishedWork = hasFinishedWork;
    chore = new Chore(shard.context, log);
  }

  /** A replica that restarts in mid-move may have been released already, and must not serve. */
  void start() {
    startNanos = shard.context.nowNanos();
    stageNanos = shard.context.nowNanos() - shard.context.timings.electionNanos();
    possibleNanos = shard.context.listenedNanos();
    leaving = mayHaveLeft(replica.isRecovering());
    mayBeReleased = leaving;
    if (leaving) {
      enter(Stage.RESTARTED);
    }
  }

  boolean isLeaving() {
    return leaving;
  }

  /** Whether the lane may begin at the next epoch. One that came between may have used that. */
  boolean followsAReportedLane() {
    return releasedAsReported && replica.formerGeneration() == releasedGeneration;
  }

  /** A replica that was released issues no more, even if it never hears of its successor. */
  IntStream unfencedNodes() {
    return shard
        .placement
        .unfencedNodes(partition)
        .filter(id -> id != releasedBy || !followsAReportedLane());
  }

  void onWant(Neighbour sibling) {
    if (!sibling.endpoint().equals(shard.placement.shardOf(partition))) {
      return; // One of us has yet to read the new cluster file.
    }
    if (!leaving && (replica.owner() == Replica.NO_OWNER || replica.isBehind())) {
      return; // No move could begin now, and a hand-over may be possible in a moment.
    }
    everWanted = true;
    wantedNanos = shard.context.nowNanos();
    if (!leaving || !othersServe()) {
      return;
    }
    if (stage == Stage.TAKING_PART && hasHadTimeToRetry() && isAtRest() && hasOwnerElsewhere()) {
      enter(Stage.CHECKING);
    } else if (replica.isDispensable()
        && (stage == Stage.RELEASED || isAtRest())
        && sibling.isWritable()) {
      mayBeReleased = true;
      enter(Stage.RELEASED);
      sibling.send(new ToShard.Release(partition, lane.handOver(), isSurelyReported()));
    }
  }

  /**
   * Whether the move was called off, and its target can neither go on nor say that it never will.
   * That one may yet fence this generation, so the replica can come back only under a new one.
   */
  boolean isStranded() {
    return (stage == Stage.RELEASED || stage == Stage.RESTARTED)
        && shard.placement.mayDisplace(partition)
        && replica.isDispensable();
  }

  /**
   * Call it once the disk has dropped this replica. One that was not departing leaves nothing,
   * since its log may end in entries that no other site has.
   */
  void bequeath() {
    Neighbour successor = shard.placement.siblingWith(partition);
    Bequest bequest = replica.bequest();
    if (successor != null && bequest != null && stage != Stage.TAKING_PART) {
      successor.send(new ToShard.Bequeathed(partition, bequest));
    }
  }

  /** The table of INDs, unless a release has taken it. An earlier offer may be lost or outdated. */
  ToShard.@Nullable Offer lastOffer() {
    return stage != Stage.RELEASED && !lane.isNew() ? offer() : null;
  }

  void tick(boolean recovering) {
    int site = shard.context.site();
    int movingSite = log.state().movingSite();
    boolean placedHere = shard.placement.isHere(partition);
    boolean asked =
        !placedHere
            && everWanted
            && shard.context.nanosSince(wantedNanos) < shard.context.timings.callNanos()
            && othersServe();
    boolean wanted = asked && !recovering;

    boolean takenOver = !placedHere && shard.placement.siblingWith(partition) != null;
    mayBeReleased &= mayHaveLeft(recovering);

    leaving = mayHaveLeft(recovering) && (wanted || takenOver || mayBeReleased);
    if (takenOver && stage != Stage.RELEASED) {
      offerTable();
    }
    boolean calledOff = isStalled(movingSite == site) || placedHere;
    confirmOnceAlone(calledOff);
    if (mayTakePartAgain(asked, calledOff)) {
      enter(Stage.TAKING_PART);
    }
    if (wanted && movingSite == PartitionState.NO_SITE) {
      chore.submit(new Command.BeginMove(site));
    } else if (movingSite == site
        && calledOff
        && !recovering
        && !replica.isConfirmingGeneration()
        && seemsAlone()) {
      chore.submit(new Command.EndMove(site));
    }
  }

  /** A move needs both other sites. Without one, it makes way for a {@link HandOver}. */
  private boolean isStalled(boolean begun) {
    if (!begun || othersServe()) {
      possibleNanos = shard.context.listenedNanos();
    }
    return shard.context.listenedNanos() - possibleNanos > shard.context.timings.callNanos();
  }

  /** A successor that began while this node was down, or could not write, had no release. */
  private void offerTable() {
    Neighbour successor = shard.placement.siblingWith(partition);
    if (successor != null
        && !successor.equals(offeredTo)
        && successor.isWritable()
        && !lane.isNew()) {
      offeredTo = successor;
      successor.send(offer());
    }
  }

  private ToShard.Offer offer() {
    return new ToShard.Offer(partition, lane.restartsToOffer(), lane.handOver());
  }

  /**
   * A successor that gave up may have left its generation at one site. Once the move has ended,
   * that would be taken for a second process.
   */
  private void confirmOnceAlone(boolean calledOff) {
    // Not while the move is on: a release that is on its way names the present generation.
    boolean alone = mayBeReleased && calledOff && seemsAlone();
    if (alone && !wasAlone) {
      replica.confirmGeneration();
    }
    wasAlone = alone;
  }

  /** A successor would fence it, and leave whatever it had acknowledged meanwhile on one disk. */
  private boolean mayTakePartAgain(boolean asked, boolean calledOff) {
    return switch (stage) {
      case TAKING_PART -> false;
      case CHECKING ->
          !asked || shard.context.nanosSince(stageNanos) > shard.context.timings.callNanos();
      case RELEASED -> calledOff && hasNoSuccessor();
      case RESTARTED -> hasNoSuccessor();
    };
  }

  /** The move's target lacks the partition, though some other sibling may be silent. */
  private boolean seemsAlone() {
    return shard.placement.isOnNoSibling(partition)
        || !(shard.placement.isHere(partition)
            || shard.placement.mayHaveMoved(partition, shard.context.nanosSince(startNanos)));
  }

  private boolean hasNoSuccessor() {
    return shard.placement.isOnNoSibling(partition) || (wasAlone && replica.hasFencedSuccessors());
  }

  /** A disk that has yet to recover may have forgotten an epoch. */
  private boolean isSurelyReported() {
    return shard.context.level().atLeast(Level.V7)
        && !replica.isRecovering()
        && lane.isReported(log.state().epochs);
  }

  private void enter(Stage next) {
    stage = next;
    stageNanos = shard.context.nowNanos();
    replica.setDeparting(next != Stage.TAKING_PART);
  }

  private boolean isAtRest() {
    return hasFinishedWork.getAsBoolean()
        && !replica.hasProposals()
        && lane.isReported(log.state().epochs);
  }

  /** A proposal that a check has held up is repeated, and would hold up the next check in turn. */
  private boolean hasHadTimeToRetry() {
    return shard.context.nanosSince(stageNanos) >= shard.context.timings.electionNanos();
  }

  private boolean hasOwnerElsewhere() {
    return replica.owner() != Replica.NO_OWNER && replica.owner() != shard.context.site();
  }

  /** A move may be called off after the release. The replica that is moving in is recovering. */
  private boolean mayHaveLeft(boolean recovering) {
    return log.state().movingSite() == shard.context.site()
        && !(recovering && shard.placement.isHere(partition));
  }

  private boolean othersServe() {
    return shard.neighbours.otherSitesServe(partition);
  }
}
