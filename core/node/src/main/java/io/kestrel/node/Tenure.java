package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.node.link.Descent;
import io.kestrel.raft.Doubt;
import io.kestrel.raft.Start;
import java.util.stream.IntStream;

/** Takes a copy of a partition through its {@link Dormancy}, and knows whose copy it is. */
final class Tenure {
  private final Partition partition;
  private final Services shard;
  private Dormancy dormancy = Dormancy.AWAKE;

  /** As of the start of its recovery. A restart forgets it, which only costs a needless jump. */
  private Descent descent = Descent.UNKNOWN;

  private boolean isAccountedFor;

  /** The id of the node that handed this replica over in this run, or 0. */
  private int handedBy;

  Tenure(Partition partition, Services shard) {
    this.partition = partition;
    this.shard = shard;
  }

  boolean is(Dormancy state) {
    return dormancy == state;
  }

  boolean isDormant() {
    return dormancy != Dormancy.AWAKE && dormancy != Dormancy.WAKING;
  }

  Dormancy stored() {
    return isDormant() || shard.context.level().atLeast(Level.V8) ? dormancy : Dormancy.AWAKE;
  }

  /** A record or a checkpoint says so. */
  void onRead(Dormancy read) {
    dormancy = read;
  }

  void inherit() {
    enter(Dormancy.HEIR, RecordKind.INHERIT);
  }

  void retire() {
    if (dormancy != Dormancy.RETIRED) {
      enter(Dormancy.RETIRED, RecordKind.RETIRE);
    }
  }

  /** Goes on where the sender of a {@link HandOver} has stopped. */
  void resume(int senderNode) {
    handedBy = senderNode;
    enter(Dormancy.AWAKE, RecordKind.WAKE);
    partition.resume();
  }

  /** The other nodes that may be issuing. One that has handed over has dropped its copy. */
  IntStream unfencedNodes() {
    return shard.placement.unfencedNodes(partition.id()).filter(id -> id != handedBy);
  }

  /**
   * Starts from a standby or a retiree. Another disk had the rest, so this counts as a lost one.
   */
  void promote() {
    noteDescent();
    partition.lane.setDamaged(true);
    partition.replica.forgetGeneration();
    rouse();
  }

  /** Starts a dormant copy, which recovers as an old disk does. */
  void rouse() {
    enter(
        Dormancy.WAKING,
        shard.context.level().atLeast(Level.V8) ? RecordKind.ROUSE : RecordKind.WAKE);
    partition.start(Start.DOUBTFUL);
  }

  void tick() {
    if (dormancy == Dormancy.WAKING && partition.replica.generation() != 0) {
      enter(Dormancy.AWAKE, RecordKind.WAKE);
    }
  }

  /** Call it before a recovery may begin. */
  void noteDescent() {
    descent = descent();
  }

  /** This is the copy in which a retiree returns. */
  void continueFrom(Tenure retiree) {
    descent = retiree.descent();
  }

  Descent descent() {
    if (partition.replica.isRecovering()) {
      return descent;
    }
    return partition.lane.isDamaged()
        ? Descent.UNKNOWN
        : new Descent(
            partition.replica.storedGeneration(),
            dormancy != Dormancy.STANDBY && dormancy != Dormancy.HEIR);
  }

  /** The disk has turned out to be old. */
  void distrust() {
    descent = Descent.UNKNOWN;
    partition.lane.setDamaged(true);
    partition.lane.stopKeeping();
  }

  /**
   * What the site may have lost, if this copy recovers as a lost disk. A promotion has lost nothing
   * once both the standby and its original are there, and no sibling has more than this copy.
   */
  Doubt doubtOfSite() {
    if (descent.equals(Descent.UNKNOWN) || !shard.context.level().atLeast(Level.V8)) {
      return Doubt.LOST;
    }
    int id = partition.id();
    isAccountedFor |=
        shard.placement.isAheadOnNoSibling(id, partition.replica.stored())
            && shard.neighbours.siblings().stream()
                .anyMatch(sibling -> descent.pairsWith(sibling.descent(id)));
    return isAccountedFor ? Doubt.MAY_BE_OLD : Doubt.LOST_UNLESS_FOUND;
  }

  private void enter(Dormancy next, RecordKind record) {
    dormancy = next;
    record.write(partition.id(), _ -> {}, shard.log);
  }
}
