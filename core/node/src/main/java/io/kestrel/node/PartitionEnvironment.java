package io.kestrel.node;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.disk.GroupCommit;
import io.kestrel.node.lane.LaneDisk;
import io.kestrel.node.link.Neighbour;
import io.kestrel.protocol.Relief;
import io.kestrel.raft.Doubt;
import io.kestrel.raft.Environment;
import io.kestrel.raft.Fitness;
import io.kestrel.raft.Generation;
import io.kestrel.raft.Heading;
import io.kestrel.raft.Hearing;
import io.kestrel.raft.Message;
import io.kestrel.raft.Position;
import io.kestrel.raft.Transfers;
import io.kestrel.raft.Workspace;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Connects one partition's replica and lane to the shard's disk, links and clock. */
final class PartitionEnvironment extends GroupCommit.Writer implements Environment, LaneDisk {
  private final Partition partition;
  private final Services shard;
  private final Context context;

  /** Where the record that is being written begins in the open batch. */
  private int recordAt;

  PartitionEnvironment(Partition partition, Services shard) {
    this.partition = partition;
    this.shard = shard;
    context = shard.context;
  }

  @Override
  public long nowNanos() {
    return context.nowNanos();
  }

  @Override
  public RandomGenerator random() {
    return context.random;
  }

  @Override
  public Encoder beginWrite() {
    return begin(RecordKind.REPLICA);
  }

  @Override
  public void endWrite() {
    end();
    requestFlush();
  }

  @Override
  public void write(Encodable record, Runnable durable) {
    append(RecordKind.LANE, record);

    shard.log.afterFlush(() -> {
      if (!partition.hasStopped()) {
        durable.run();
      }
    });
  }

  @Override
  public void keep(Encodable record) {
    append(RecordKind.LANE, record);
  }

  @Override
  public void passOn(Encodable record) {
    append(RecordKind.LANE, record);
    shard.log.records().truncate(recordAt);
  }

  @Override
  public void requestFlush() {
    shard.log.requestFlush(this);
  }

  @Override
  public void onHalted(Throwable fault) {
    partition.halt.onFault(fault);
  }

  @Override
  public boolean othersCarryOn() {
    return shard.neighbours.otherSitesServe(partition.id());
  }

  @Override
  public void requestCheckpoint() {
    shard.health.onCopying(); // A whole state has arrived.
    shard.checkpoints.request(partition);
  }

  @Override
  public boolean isLogTooLong() {
    return shard.checkpoints.isLogTooLong();
  }

  @Override
  public void beforeInstalling() {
    partition.endMirror(); // No record carries the new state.
    partition.comparer.beforeInstalling();
  }

  @Override
  public void requestApply() {
    shard.applies.add(partition);
  }

  @Override
  protected void onSeal() {
    if (!partition.hasStopped()) {
      partition.replica.onSeal();
    }
  }

  @Override
  protected void onFlushed() {
    if (!partition.hasStopped()) {
      partition.replica.onFlushed();
    }
  }

  @Override
  public void send(Heading heading, Message message) {
    if (!partition.isApart()) {
      shard.neighbours.send(partition.id(), heading, message);
    }
  }

  @Override
  public boolean canStreamTo(int site) {
    return shard.neighbours.canStreamTo(site, partition.id());
  }

  @Override
  public boolean reaches(int site) {
    return !partition.isApart() && shard.neighbours.reaches(site, partition.id());
  }

  @Override
  public boolean reachesSlowly(int site) {
    return !partition.isApart() && shard.neighbours.reachesSlowly(site, partition.id());
  }

  @Override
  public boolean isDisabled(int site) {
    return shard.neighbours.isDisabled(site, partition.id());
  }

  @Override
  public boolean isOrderedSuspended(int site) {
    return shard.absentees.isOrderedSuspended(site);
  }

  @Override
  public boolean hasWithdrawn(int site) {
    return !shard.neighbours.withdrawals.isEmpty()
        && shard.neighbours.withdrawals.generation(site, partition.id())
            == partition.replica.generations().get(site);
  }

  @Override
  public @Nullable Endpoint host(int site) {
    Neighbour host = shard.neighbours.host(site, partition.id());
    return host == null ? null : host.endpoint();
  }

  @Override
  public Hearing hearing(int site) {
    return shard.neighbours.hearing(site, partition.id());
  }

  @Override
  public Fitness fitness() {
    if (!partition.isFit()) {
      return Fitness.UNFIT;
    }
    boolean slow = shard.log.isSlow() || shard.health.givesUp(Relief.OWNERSHIP);
    return slow ? Fitness.SLOW : Fitness.FIT;
  }

  /** Beside a dead site every change needs this replica anyway. */
  @Override
  public boolean yieldsOwnership() {
    return shard.health.givesUp(Relief.OWNERSHIP)
        && shard.neighbours.otherSitesServe(partition.id());
  }

  @Override
  public boolean isStalled() {
    return shard.log.isStalled();
  }

  @Override
  public boolean isTooSlowToOwn() {
    return shard.log.isTooSlowToOwn();
  }

  @Override
  public boolean isFounding() {
    return shard.settings.founding();
  }

  @Override
  public void onFounding() {
    shard.level.raise(shard.settings.release().level());
  }

  @Override
  public boolean mayReplace() {
    return shard.placement.isHere(partition.id())
        && shard.placement.isVacant(partition.id(), partition.nanosSinceStart());
  }

  @Override
  public boolean mayHaveMoved() {
    return shard.placement.mayHaveMoved(partition.id(), partition.nanosSinceStart());
  }

  @Override
  public boolean displacesAbsentNode() {
    return shard.placement.mayDisplace(partition.id());
  }

  @Override
  public boolean hasBestLogOfSite() {
    return !level().atLeast(Level.V8)
        || shard.placement.isAheadOnNoSibling(partition.id(), partition.replica.stored());
  }

  @Override
  public boolean hasDroppedNode(int site) {
    return shard.rosters.lackANodeAt(site);
  }

  @Override
  public boolean displacesNobody() {
    return shard.placement.displacesNobody(partition.id(), partition.replica.stored());
  }

  @Override
  public void onceSiblingsKnow(Runnable answer) {
    shard.grants.onceNoted(partition, answer);
  }

  @Override
  public boolean hadNoSuccessor(int site, long generation) {
    return shard.grants.endWith(partition.id(), site, generation);
  }

  @Override
  public boolean isWaking() {
    return partition.tenure.is(Dormancy.WAKING);
  }

  @Override
  public Level level() {
    return context.level();
  }

  @Override
  public boolean isAwayFromHome() {
    return partition.isAwayFromHome();
  }

  @Override
  public void witness(Position committed) {
    // The index first: with the earlier term, it claims less than either.
    shard.store.setNote(2 * partition.id(), committed.index());
    shard.store.setNote(2 * partition.id() + 1, committed.term());
  }

  @Override
  public Position witnessed() {
    return new Position(
        shard.store.note(2 * partition.id() + 1), shard.store.note(2 * partition.id()));
  }

  @Override
  public long seenGeneration(int site) {
    return shard.neighbours.recollection.generation(site, partition.id());
  }

  @Override
  public void onStaleSource(int site) {
    shard.sayOnce(
        "not recovering from the node at site number "
            + (site + 1)
            + " of the cluster file: it is older than one that this site has known, so it was"
            + " replaced or waived, or has an old disk; bring back the one that served last");
  }

  @Override
  public void onOldDisk() {
    if (doubt() == Doubt.MAY_BE_OLD) {
      shard.damage.suspect(partition);
      partition.tenure.distrust();
    }
    partition.lane.setDamaged(true);
  }

  @Override
  public Doubt doubt() {
    return partition.lane.isNew() || partition.lane.isDamaged() ? Doubt.LOST : Doubt.MAY_BE_OLD;
  }

  @Override
  public Doubt doubtOfSite() {
    return doubt() == Doubt.LOST ? partition.tenure.doubtOfSite() : doubt();
  }

  @Override
  public Workspace workspace() {
    return shard.workspace;
  }

  @Override
  public Transfers transfers() {
    return shard.transfers;
  }

  @Override
  public void onSuperseded(long generation) {
    if (partition.replica.generation() == 0
        && shard.placement.isHere(partition.id())
        && shard.placement.siblingWith(partition.id()) == null) {
      return; // It may be an old disk as well as a move. It asks on, until the place is vacant.
    }
    boolean moved =
        (context.level().atLeast(Level.V7) && Generation.isOfAStandIn(generation))
            || partition.isAwayFromHome()
            || !shard.placement.isHere(partition.id())
            || !shard.placement.isOnNoSibling(partition.id());
    if (!moved && !shard.rosters.findAddedNode()) {
      throw SupersededException.byProcess(partition.id());
    }
    partition.enter(Phase.SUPERSEDED);
  }

  @Override
  public void onWaived() {
    partition.onWaived();
  }

  @Override
  public void onLeftBehind() {
    partition.fork.onLeftBehind();
  }

  @Override
  public void onLostHistory() {
    partition.fork.onLostHistory();
  }

  @Override
  public boolean trustsDisks() {
    return shard.settings.tuning().trustsDisks();
  }

  @Override
  public void onForeign() {
    throw SupersededException.byFounding(partition.id());
  }

  @Override
  public void count(Event event) {
    context.count(event);
    partition.stir();
  }

  private void append(RecordKind kind, Encodable record) {
    record.encode(begin(kind));
    end();
  }

  private Encoder begin(RecordKind kind) {
    Encoder out = shard.log.records();
    recordAt = out.size();
    return kind.begin(partition.id(), out);
  }

  private void end() {
    partition.stir();
    Encoder out = shard.log.records();
    out.endFrame();
    if (partition.hasStopped()) {
      out.truncate(recordAt);
    } else if (partition.mirror != null) {
      partition.mirror.onRecord(out.array(), recordAt, out.size() - recordAt);
    }
  }
}
