package io.kestrel.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Stat;
import io.kestrel.node.disk.Checkpoints;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Replicas;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Handed.Step;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ToAgent;
import io.kestrel.raft.Generation;
import io.kestrel.raft.Heading;
import io.kestrel.raft.Message;
import io.kestrel.raft.Start;
import io.kestrel.store.Replay;
import io.kestrel.store.Store;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicas that a shard hosts: reads them from disk, starts missing ones and drops old ones.
 */
final class Partitions implements Replay, Replicas {
  /** How many partitions a shard takes over from its siblings at once. */
  private static final int MAX_MOVES = 4;

  /** Files that are set aside stay for this many times to settle: 27 hours. */
  private static final int ASIDE_SETTLES = 1 << 15;

  /**
   * A replay applies entries once it has read this much for each partition. A batch has only a few
   * of each, too few to repay bringing that partition into the processor's cache.
   */
  private static final int RUN_BYTES = 16 << 10;

  private static final Encodable NOTHING = _ -> {};

  final Retirees retirees;
  final Departures departures;

  private final Checkpoints checkpoints;
  private final Services shard;
  private final Store store;
  private final @Nullable Partition[] byId;
  private final List<Partition> hosted;
  private final Arrivals arrivals;
  private final Standbys standbys;

  /** Partitions that the replay found to be dropped, whose checkpoints may still be there. */
  private final BitSet leftovers = new BitSet();

  /** During the replay: the partitions by the last batch that their checkpoints cover. */
  private final Map<Long, List<Partition>> checkpointedAt = new HashMap<>();

  private final Decoder record = new Decoder();
  private final Rota rota;
  private long unappliedBytes;
  private boolean full;
  private long renewedBatch = -1;
  private long renewedDroppedRecords;
  private boolean discarded;
  private boolean keyChanged;

  /** When the files that are set aside may last have been needed, in listening time. */
  private long asideNeededNanos;

  private int withoutRoom;

  Partitions(Services shard, Store store) {
    this.shard = shard;
    this.store = store;
    byId = shard.hostedById;
    checkpoints = shard.checkpoints;
    hosted = shard.hosted;
    rota = new Rota(shard.context.timings);
    arrivals = new Arrivals(shard, this::add);
    standbys = new Standbys(shard);
    retirees = new Retirees(shard);
    departures = new Departures(shard);
  }

  @Nullable Partition get(int id) {
    return id < byId.length ? byId[id] : null;
  }

  List<Partition> all() {
    return hosted;
  }

  @Override
  public void receive(Neighbour sender, int id, Heading heading, Message message) {
    Partition partition = get(id);
    if (heading.to() != shard.context.site()) {
      // The receiver cannot see that the sender stores nothing, and would never suspend it.
      if (sender.canWrite()) {
        shard.neighbours.relay(new ToShard.Replication(id, heading.around(message)));
      }
    } else if (partition != null && partition.listens()) {
      partition.replica.receive(heading, message, sender);
    }
  }

  @Override
  public void snapshot(int id, long position, Iterator<Decoder> chunks) {
    Partition partition = new Partition(id, shard, new Checkpoints.Mark(position, 0));
    var loader = new PartitionImage.Loader(partition);
    chunks.forEachRemaining(loader::accept);
    loader.install();
    checkpointedAt.computeIfAbsent(position, _ -> new ArrayList<>()).add(partition);
    add(partition);
  }

  @Override
  public void batch(long number, Decoder records) {
    var before = new Checkpoints.Mark(number - 1, shard.log.totalBytes());
    checkpointedAt
        .getOrDefault(number - 1, List.of())
        .forEach(partition -> partition.setMark(before));
    shard.log.onReplayed(records.remaining());
    unappliedBytes += records.remaining();
    while (records.remaining() > 0) {
      int id = records.getSized(record).getShort();
      Partition partition = byId[id];
      if (partition == null || number > partition.mark().batch()) {
        replay(id, partition, before);
      }
    }
    if (unappliedBytes >= (long) RUN_BYTES * hosted.size()) {
      unappliedBytes = 0;
      shard.applies.run();
    }
  }

  @Override
  public boolean hasDiscarded() {
    return discarded;
  }

  void start(boolean vouched, boolean damaged) {
    checkpointedAt.clear();
    if (damaged && !vouched) {
      hosted.forEach(partition -> partition.lane.setDamaged(true));
    }
    for (Partition copy : hosted.stream().filter(one -> one.tenure.isDormant()).toList()) {
      forget(copy);
      if (copy.tenure.is(Dormancy.RETIRED)) {
        retirees.add(copy);
      } else {
        arrivals.keep(copy);
      }
    }
    for (Partition partition : hosted) {
      partition.tenure.noteDescent();
      partition.start(vouched ? Start.VOUCHED : damaged ? Start.DOUBTFUL : Start.REBOOTED);
    }
    leftovers.stream().forEach(store::deleteSnapshot);
  }

  void tick() {
    shard.rosters.tick();
    shard.damage.tick();
    shard.halts.tick();
    rota.beginTick(
        shard.context.nowNanos(),
        shard.context.total(Stat.CALLS),
        shard.stopping || shard.log.isStalled() || shard.neighbours.haveStirred());
    shard.transfers.setBusy(rota.isBusy());
    for (int i = hosted.size() - 1; i >= 0; i--) {
      Partition partition = hosted.get(i);
      if (rota.allowsRest() && partition.rests()) {
        continue;
      }
      if (partition.isSuperseded()
          || isReplacedWhileApart(partition)
          || hasBegunTooSoon(partition)
          || retirees.isOutdone(partition)) {
        giveWay(partition);
      } else if (partition.handOver != null && partition.handOver.isDone()) {
        drop(partition);
        shard.log.afterFlush(partition.handOver::onDropped);
      } else if (rota.isDue(partition.id())) {
        partition.tick();
      } else {
        partition.replica.witness();
      }
    }
    retirees.tick();
    shard.offers.tick();
    arrivals.tick();
    standbys.tick();
    shard.farewell.tick(arrivals);
    // Only checkpoints can free what the log holds, and only they make up for the records that a
    // full disk has dropped. Their own files can fill the disk, so a needless round would never
    // end.
    if (full != shard.log.isFull()) {
      full = !full;
      if (full
          ? shard.log.lastNumber() > renewedBatch
          : shard.log.droppedRecords() > renewedDroppedRecords) {
        renewFiles();
      }
    }
    if ((full || keyChanged || hasAsideExpired()) && needsNothingAside()) {
      keyChanged = false;
      store.deleteAside();
    }
    if (shard.log.needsProbe()) {
      RecordKind.FILLER.write(0, NOTHING, shard.log);
    }
    if (rota.isDue(0)) {
      checkpoints.tick();
    }
  }

  /** Starts the replicas that are placed here and that no sibling has, and asks for the others. */
  void fetchMissing() {
    int moves = 0;
    withoutRoom = 0;
    for (int id = 0; id < byId.length; id++) {
      if (retirees.has(id)) {
        bringBackIfDue(id);
      } else if (isMissing(id)) {
        Neighbour holder = shard.placement.siblingWith(id);
        if (shard.placement.isVacant(id)) {
          fill(id);
        } else if (holder != null && !HandOver.isOfferedBy(holder, id, shard)) {
          explainTheWaitFor(holder, id);
        } else if (holder != null
            && (!shard.offers.isUnderWay(id) || shard.neighbours.isDrained(holder.endpoint()))
            && (arrivals.hasStandby(id) || (hasRoomFor(id) && moves++ < MAX_MOVES))
            && probeDisk()) {
          holder.send(new ToShard.Want(id));
        }
      }
    }
  }

  /** What the operator is told of the replicas that are, or should be, kept for other nodes. */
  List<Counter> counters() {
    return List.of(
        new Counter("replicas_standing_in", hosted.stream().filter(Partition::standsIn).count()),
        new Counter("replicas_withheld", hosted.stream().filter(this::isWithheld).count()),
        new Counter(
            "ownerless_seconds",
            NANOSECONDS.toSeconds(
                hosted.stream().mapToLong(Partition::ownerlessNanos).max().orElse(0))),
        new Counter("replicas_retired", retirees.size()),
        new Counter("drained", shard.placement.drained ? 1 : 0),
        new Counter("replicas_without_standby", standbys.missing()),
        new Counter("standby_bytes", arrivals.bytes()),
        new Counter("replicas_without_room", withoutRoom));
  }

  /** Leaves no file under an earlier master key. */
  void rewriteFiles() {
    keyChanged = true;
    renewFiles();
  }

  /** A batch begins a new segment of the log, and checkpoints behind it free all older files. */
  private void renewFiles() {
    store.endSegment();
    RecordKind.FILLER.write(0, NOTHING, shard.log);
    renewedBatch = shard.log.lastNumber();
    renewedDroppedRecords = shard.log.droppedRecords();
    shard.log.afterFlush(checkpoints::rewriteAll);
  }

  void onWant(Neighbour sibling, int id) {
    Partition partition = get(id);
    if (partition == null || shard.absentees.isOnProbation(sibling.endpoint())) {
      return;
    }
    if (partition.handOver != null) {
      partition.handOver.onWant(sibling);
    } else if (HandOver.isPossible(partition, shard, sibling)
        && (shard.farewell.isDraining()
            || hosted.stream().filter(one -> one.handOver != null).count() < MAX_MOVES)) {
      partition.handOver = new HandOver(partition, shard, sibling);
    }
  }

  void onHanded(Neighbour sibling, ToShard.Handed message) {
    Partition partition = get(message.partition());
    if (message.step() == Step.BEGIN && !mayKeepACopy(message.partition())) {
      sibling.send(
          new ToShard.Handed(message.partition(), message.id(), Step.DISCARDED, new byte[0]));
    } else if (partition == null) {
      arrivals.receive(sibling, message);
    } else if (partition.mirror != null) {
      partition.mirror.onAnswer(message);
    }
  }

  /** A holder that does not serve may be in the last step of a hand-over. */
  private void explainTheWaitFor(Neighbour holder, int id) {
    if (shard.neighbours.servesAt(shard.context.site(), id)) {
      shard.sayOnce(
          "partitions wait to move here until node "
              + holder.endpoint().process()
              + " is upgraded");
    }
  }

  private boolean isWithheld(Partition partition) {
    return shard.absentees.isOnProbation(shard.placement.homeOf(partition.id()));
  }

  private boolean isMissing(int id) {
    return byId[id] == null && !retirees.has(id) && shard.placement.isHere(id) && !shard.stopping;
  }

  private void bringBackIfDue(int id) {
    if (!shard.stopping && retirees.isDue(id)) {
      Partition partition = retirees.bringBack(id);
      if (partition != null) {
        add(partition);
        partition.tenure.promote();
      }
    }
  }

  private void fill(int id) {
    Endpoint home = shard.placement.homeOf(id);
    if (arrivals.isDue(id)
        || retirees.isDueElsewhere(id)
        || !(arrivals.hasStandby(id) || hasRoomFor(id))) {
      return;
    }
    if (shard.rosters.wouldFenceInVain(id)) {
      shard.sayOnce(
          "partitions of a node that the cluster file lacks wait for another site; if that is lost, list the node again and replace it");
      return;
    }
    Neighbour source = shard.neighbours.soleSource(id);
    if (source != null && shard.rosters.lackANodeAt(source.endpoint().site())) {
      shard.sayOnce(
          "a rebuild beside a suspended site waits while the cluster file lacks a node of the other site; list that node again, and start or replace it");
    }
    boolean away = !home.equals(shard.context.self);
    if (away) {
      shard.absentees.onRebuild(home);
    }
    if (away || !shard.placement.isOnNoSibling(id)) {
      shard.context.count(Stat.REPLICAS_REBUILT);
      shard.say.accept("rebuilding partition " + id + " of node " + home.process());
    }
    if (arrivals.hasStandby(id)) {
      arrivals.promote(id);
    } else {
      create(id).start(Start.DOUBTFUL);
    }
  }

  private boolean mayKeepACopy(int id) {
    return id < byId.length && byId[id] == null && !retirees.has(id) && fits(id);
  }

  private boolean hasRoomFor(int id) {
    boolean room = fits(id);
    withoutRoom += room ? 0 : 1;
    return room;
  }

  /** Partitions are of much the same size, and those that are being filled will grow to it. */
  private boolean fits(int id) {
    if (shard.placement.homeOf(id).equals(shard.context.self)) {
      return true;
    }
    long bytes = hosted.stream().mapToLong(Partition::bytes).max().orElse(0);
    long filling = hosted.stream().filter(Partition::isRecovering).count() + arrivals.unmeasured();
    return shard.log.canWrite() && (filling + 1) * bytes < shard.roomBytes.getAsLong();
  }

  private void replay(int id, @Nullable Partition partition, Checkpoints.Mark before) {
    RecordKind kind = RecordKind.decode(record);
    if (partition != null && !partition.replay(kind, record)) {
      discarded |= kind == RecordKind.REPLICA;
      remove(partition);
      leftovers.set(id);
    }
    if (kind == RecordKind.CREATE) {
      add(new Partition(id, shard, before));
    }
  }

  /**
   * Whether the disk has just taken a write. A holder stops serving at its release, and only a
   * write here ends that gap.
   */
  private boolean probeDisk() {
    if (!shard.log.canWrite()) {
      return false;
    }
    if (shard.log.isIdle() && shard.log.unprovenNanos() > shard.context.timings.electionNanos()) {
      RecordKind.FILLER.write(0, NOTHING, shard.log);
    }
    return shard.log.unprovenNanos() < shard.context.timings.callNanos();
  }

  /** A full disk's replica hears no other site, so only its sibling can tell it. */
  private boolean isReplacedWhileApart(Partition partition) {
    return partition.isApart()
        && !shard.placement.isHere(partition.id())
        && shard.neighbours.servesAt(shard.context.site(), partition.id());
  }

  /** An empty disk learns only from other hosts of the nodes that its cluster file lacks. */
  private boolean hasBegunTooSoon(Partition partition) {
    return partition.replica.generation() == 0
        && partition.replica.lastIndex() == 0
        && shard.rosters.mayLackAMajority(partition.id());
  }

  /** A successor has every change but those that a waiver gave up. */
  private void stopIfWaived(Partition partition) {
    Neighbour successor = shard.placement.siblingWith(partition.id());
    if (successor != null
        && Generation.isWaivedBetween(
            partition.replica.storedGeneration(), successor.generation(partition.id()))) {
      partition.onWaived();
    }
  }

  /**
   * Where a waiver or two lost disks have cost changes, those files may be the last to have them.
   */
  private boolean hasAsideExpired() {
    long nowNanos = shard.context.listenedNanos();
    if (!store.hasAside()
        || hosted.isEmpty()
        || hosted.stream()
            .anyMatch(one -> one.isRecovering() || one.log.state().epochs.hasJumpedFrom(0))) {
      asideNeededNanos = nowNanos;
    }
    return nowNanos - asideNeededNanos > ASIDE_SETTLES * shard.pace.settleNanos();
  }

  /** A stand-in began only where another site had all that this replica had acknowledged. */
  private boolean hasAServingStandIn(int id) {
    Neighbour successor = shard.placement.siblingWith(id);
    return shard.context.level().atLeast(Level.V7)
        && successor != null
        && Generation.isOfAStandIn(successor.generation(id))
        && shard.neighbours.servesAt(shard.context.site(), id);
  }

  /** A full disk cannot recover, so it is enough that the other sites have what it would get. */
  private boolean needsNothingAside() {
    return IntStream.range(0, byId.length)
        .allMatch(id -> hasRecovered(id) || (full && isKeptElsewhere(id)));
  }

  private boolean isKeptElsewhere(int id) {
    Partition partition = byId[id];
    return shard.neighbours.doWithoutUs(id, partition == null ? 0 : partition.replica.waiver());
  }

  /** Whether the other sites have given this shard what it should hold, with none waived. */
  private boolean hasRecovered(int id) {
    Partition partition = byId[id];
    return partition == null
        ? !shard.placement.isHere(id)
        : !partition.isRecovering() && partition.replica.waivedSites() == 0;
  }

  private Partition create(int id) {
    shard.context.count(Stat.REPLICAS_BEGUN);
    arrivals.discard(id);
    RecordKind.CREATE.write(id, NOTHING, shard.log);
    Partition partition = new Partition(id, shard, checkpoints.here());
    add(partition);
    return partition;
  }

  private void giveWay(Partition partition) {
    stopIfWaived(partition);
    boolean retires = retirees.takes(partition);
    if (retires && partition.replica.isInstalling()) {
      return;
    }
    shard.offers.add(partition);
    if (retires) {
      forget(partition);
      retirees.keepLane(partition);
      tellAgentsOfItsEnd(partition);
      retirees.add(partition);
      departures.add(partition.announced());
    } else {
      drop(partition);
    }
  }

  private void drop(Partition partition) {
    shard.context.count(Stat.REPLICAS_DROPPED);
    boolean hasNoHeir = partition.isSuperseded() && shard.placement.isOnNoSibling(partition.id());
    if ((partition.replica.isRecovering() || hasNoHeir)
        && partition.replica.lastIndex() > 0
        && !isReplacedWhileApart(partition)
        && !hasAServingStandIn(partition.id())) {
      store.setAside(); // Nothing shows who else has its log.
    }
    remove(partition);
    shard.erase(partition.id());
    tellAgentsOfItsEnd(partition);
    departures.add(partition.announced());
  }

  private void tellAgentsOfItsEnd(Partition partition) {
    shard.agents.broadcast(
        new ToAgent.Hosting(partition.id(), partition.announced().generation(), Readiness.GONE));
  }

  private void add(Partition partition) {
    departures.forget(partition.id());
    byId[partition.id()] = partition;
    hosted.add(partition);
    shard.stored.add(partition);
  }

  private void remove(Partition partition) {
    partition.close();
    forget(partition);
  }

  private void forget(Partition partition) {
    shard.stored.remove(partition);

    byId[partition.id()] = null;
    hosted.remove(partition);
  }
}
