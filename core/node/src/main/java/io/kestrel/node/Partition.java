package io.kestrel.node;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.disk.Checkpoints;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.lane.SlotRing;
import io.kestrel.node.link.KeyCheck;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.notice.Deliveries;
import io.kestrel.node.procedure.Authentication;
import io.kestrel.node.procedure.Chore;
import io.kestrel.node.procedure.Downtime;
import io.kestrel.node.procedure.KeyWatch;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.node.procedure.Procedures;
import io.kestrel.node.procedure.Timeline;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import io.kestrel.raft.Generation;
import io.kestrel.raft.Hearing;
import io.kestrel.raft.Position;
import io.kestrel.raft.Replica;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Lookahead;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This site's replica of one partition: its log, state, lane and procedures, and its readiness. */
final class Partition implements Checkpoints.Subject {
  final Replica<Answer> replica;
  final PartitionMachine machine;
  final PartitionLog log;
  final Lane lane;
  final Move move;
  final Deliveries deliveries;

  boolean appliesSoon;

  @Nullable HandOver handOver;

  /** Feeds its standby, or the target of its hand-over. */
  @Nullable Mirror mirror;

  Dormancy dormancy = Dormancy.AWAKE;

  /** Runs once, when the next checkpoint is on disk. */
  @Nullable Runnable onStored;

  private final int id;
  private final Services shard;
  private final Context context;
  private final Timeline timeline;
  private final KeyWatch keys;
  private final SlotRing ring;
  private final Procedures procedures;
  private final Chore laneChore;
  private final Chore sweepChore;
  private Checkpoints.Mark mark;
  private ToShard.Hosting announced;
  private boolean sharesItsHalf;
  private boolean waived;
  private boolean announcedCutOff;
  private long announcedDoubt;
  private long startNanos;
  private Phase phase = Phase.RECOVERING;

  // In listening time: our own pause cuts nobody off.
  private long ownedNanos;
  private long inTouchNanos;

  Partition(int id, Services shard, Checkpoints.Mark mark) {
    this.id = id;
    this.shard = shard;
    this.mark = mark;
    context = shard.context;

    PartitionEnvironment env = new PartitionEnvironment(this, shard);
    deliveries = new Deliveries(id, context, shard.agents, shard.backlog);
    timeline = new Timeline(context);
    machine = new PartitionMachine(shard.tables, timeline, deliveries);
    replica = new Replica<>(id, context.site(), shard.pace, env, machine);
    log = new PartitionLog(context, replica, machine, timeline, shard.tables);
    ring = new SlotRing(id, shard.store, shard.log, env);
    lane = new Lane(context, shard.memory, ring, this::unfencedNodes);
    var downtime =
        new Downtime(
            context,
            shard.store,
            id,
            shard.pace.suspendNanos(),
            shard.settings.tuning().patience().urgentNanos());
    keys = new KeyWatch(context, log, downtime, this::checkKeys);
    var authentication =
        new Authentication(
            context,
            log,
            lane,
            shard.vectors,
            replica::waiver,
            () -> shard.neighbours.anotherSiteRuns(id));
    procedures = new Procedures(context, log, lane, authentication, keys, deliveries::routeOf);
    laneChore = new Chore(context, log);
    sweepChore = new Chore(context, log, shard.settings.tuning().sweepSteps());

    move =
        new Move(
            id, shard, replica, log, lane, () -> procedures.isIdle() && deliveries.isSettled());
    announced = new ToShard.Hosting(id, 0, Readiness.RECOVERING, 0, 0, 0);
  }

  /** Reads one of its records. Returns false if that ends the replica, or does not join on. */
  boolean replay(RecordKind kind, Decoder record) {
    switch (kind) {
      case CREATE, DROP -> {
        return false;
      }
      case REPLICA -> {
        return replica.replay(record);
      }
      case LANE -> lane.replay(record);
      case WAKE -> dormancy = Dormancy.AWAKE;
      case INHERIT -> dormancy = Dormancy.HEIR;
      case RETIRE -> dormancy = Dormancy.RETIRED;
      case ROUSE -> dormancy = Dormancy.WAKING;
      case FILLER -> {}
    }
    return true;
  }

  void start(boolean vouched) {
    shard.placement.waking.set(id, dormancy == Dormancy.WAKING);
    replica.start(vouched);
    if (replica.isRecovering()) {
      ring.begin(lane);
    } else {
      ring.restore(lane);
    }
    run();
  }

  /** Goes on where the sender of a {@link HandOver} has stopped. */
  void resume() {
    wake();
    replica.resume();
    ring.begin(lane);
    run();
  }

  /**
   * Starts from a standby or a retiree. Another disk had the rest, so this counts as a lost one.
   */
  void promote() {
    lane.setDamaged(true);
    replica.forgetGeneration();
    rouse();
  }

  /** Starts a dormant copy, which recovers as an old disk does. */
  void rouse() {
    dormancy = Dormancy.WAKING;
    (storedDormancy() == dormancy ? RecordKind.ROUSE : RecordKind.WAKE)
        .write(id, _ -> {}, shard.log);
    start(false);
  }

  boolean isDormant() {
    return dormancy != Dormancy.AWAKE && dormancy != Dormancy.WAKING;
  }

  /** A waiver stops the node that had the replica, and none that merely had a dormant copy. */
  void onWaived() {
    if (replica.lastIndex() > 0 && dormancy != Dormancy.WAKING) {
      throw SupersededException.byWaiver(id);
    }
    waived = true;
    enter(Phase.SUPERSEDED);
  }

  boolean isWaived() {
    return waived;
  }

  private void wake() {
    dormancy = Dormancy.AWAKE;
    shard.placement.waking.clear(id);
    RecordKind.WAKE.write(id, _ -> {}, shard.log);
  }

  private Dormancy storedDormancy() {
    return isDormant() || context.level().atLeast(Level.V8) ? dormancy : Dormancy.AWAKE;
  }

  void setMirror(@Nullable Mirror next) {
    if (mirror != null) {
      mirror.close();
    }
    mirror = next;
  }

  private void run() {
    startNanos = context.nowNanos();
    deliveries.start(log);
    move.start();
    if (!replica.isRecovering()) {
      enter(Phase.RUNNING);
    }

    ownedNanos = context.listenedNanos() - context.timings.callNanos();
    inTouchNanos = ownedNanos;
    announce(hosting());
  }

  /** Adds the rows that {@link #serve} will read at once. */
  void expect(Request request, Lookahead lookahead) {
    PartitionState state = log.state();
    if (request instanceof Request.Authenticate air) {
      lane.expect(state.subscribers, air.imsi(), lookahead);
    } else if (request instanceof Request.FindNumber find) {
      state.numbers.expect(find.msisdn(), lookahead);
    } else if (request instanceof Request.RouteSms srr) {
      state.subscribers.expectSrr(srr.imsi(), lookahead);
    }
  }

  void serve(Request request, long arrivedNanos, Consumer<Answer> reply) {
    if (phase == Phase.RECOVERING && readsTheLastCopy(request)) {
      procedures.serve(request, arrivedNanos, reply);
    } else if (phase != Phase.RUNNING || announced.readiness() == Readiness.GONE) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (isApart() && isBetterServedElsewhere(request)) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (request instanceof Request.Authenticate && leavesVectorsToAnotherSite()) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (isApart() && request instanceof Request.Change) {
      reply.accept(Refusal.BUSY.answer());
    } else if (needsACover(request) && mayLackACover()) {
      reply.accept(Refusal.BUSY.answer());
    } else if (request instanceof Maintenance.EndDoubt && announcedDoubt == 0) {
      reply.accept(Refusal.NOT_HERE.answer());
    } else if (restsOnClaims(request)) {
      Refusal refusal = request instanceof Request.Change ? Refusal.FATE_UNKNOWN : Refusal.BUSY;
      procedures.serve(
          request, arrivedNanos, answer -> reply.accept(hidesADoubt() ? refusal.answer() : answer));
    } else {
      procedures.serve(request, arrivedNanos, reply);
    }
  }

  void tick() {
    if (mirror != null) {
      mirror.tick();
    }
    if (handOver != null && !proceed(handOver)) {
      return;
    }
    if (dormancy == Dormancy.WAKING && replica.generation() != 0) {
      wake();
    }
    replica.tick();
    timeline.tick(replica.appliedIndex(), servingSites());
    watchOwner();
    if (!shard.neighbours.anotherSiteRuns(id)) {
      replica.tellFarPeer();
    }
    procedures.tick();
    deliveries.tick(announced.readiness());
    doChores();

    ring.tick(mark.batch());
    move.tick(phase != Phase.RUNNING);
    if (hasAServingSuccessor()) {
      enter(Phase.SUPERSEDED);
    }
    ToShard.Hosting hosting = hosting();
    if (!hosting.equals(announced) || isCutOff() != announcedCutOff || doubt() != announcedDoubt) {
      announce(hosting);
    }
  }

  /** Only committed entries are applied, so even a copy that is recovering can tell. */
  boolean hasEnded(ToShard.CheckKeys keysThere) {
    PartitionState state = log.state();
    int row = state.subscribers.find(keysThere.imsi());
    return state.keysIndex() > keysThere.keysIndex()
        && (row == SubscriberTable.NO_ROW
            || state.subscribers.keysFingerprint(row) != keysThere.fingerprint());
  }

  ToShard.Hosting announced() {
    return announced;
  }

  ToAgent announcedToAgents() {
    return announced.forAgents(announcedCutOff, announcedDoubt);
  }

  /** Whether the agents have been told that numbers may lack their claims. */
  boolean isInDoubt() {
    return announcedDoubt != 0;
  }

  boolean isRecovering() {
    return phase == Phase.RECOVERING;
  }

  /** Whether it is being sent what it missed before its start. */
  boolean isCatchingUp() {
    return replica.isBehind() && !log.wasEverCurrent();
  }

  long nanosSinceStart() {
    return context.nanosSince(startNanos);
  }

  boolean isAwayFromHome() {
    return context.level().atLeast(Level.V7) && !shard.placement.homeOf(id).equals(context.self);
  }

  /** Whether this shard keeps the replica for another, which will ask for it. */
  boolean standsIn() {
    return Generation.isOfAStandIn(replica.storedGeneration()) && isAwayFromHome();
  }

  boolean isSuperseded() {
    return phase == Phase.SUPERSEDED;
  }

  void enter(Phase next) {
    check(next.compareTo(phase) >= 0, "a replica never goes back to an earlier phase");
    phase = next;
  }

  /** Whether it acts as if cut off from the other sites, so that its log stands still. */
  boolean isApart() {
    return shard.log.isFull();
  }

  boolean isFit() {
    return phase == Phase.RUNNING
        && !shard.stopping
        && !move.isLeaving()
        && handOver == null
        && !shard.log.isStalled()
        && !shard.neighbours.isOutlying(id)
        && !isDrained();
  }

  /** A drain yields when no other site could own, or a move would wait for a successor for ever. */
  private boolean isDrained() {
    int drained = log.state().drainedSites();
    int moving = log.state().movingSite();
    int unable = moving == PartitionState.NO_SITE ? drained : drained | 1 << moving;
    return (drained & 1 << context.site()) != 0 && Integer.bitCount(unable) < Endpoint.SITES;
  }

  /** Whether the shard could stop now without failing a request. */
  boolean isAtRest() {
    return replica.owner() != context.site()
        && replica.isIdle()
        && procedures.isIdle()
        && deliveries.isSettled();
  }

  ReplicaStatus status() {
    PartitionState state = log.state();
    return new ReplicaStatus(
        id,
        announced.readiness(),
        replica.owner(),
        replica.term(),
        replica.appliedIndex(),
        replica.lagEntries(),
        state.provisioned(),
        state.notices.size(),
        lane.epoch(state.epochs),
        state.epochs.ceiling(),
        state.drainedSites(),
        replica.awaitedSites(),
        replica.suspendedSites(),
        replica.waivedSites(),
        state.level());
  }

  /** An heir may have records that no disk has flushed. */
  StoredLog storedLog() {
    Position committed = dormancy == Dormancy.HEIR ? new Position(0, 0) : replica.settled();
    return new StoredLog(
        id, committed, new Position(replica.lastTerm(), replica.lastIndex()), context.level());
  }

  /** Ends all its work, and keeps its state. */
  void retire() {
    enter(Phase.RETIRED);
    setMirror(null);
    deliveries.close();
    log.setRefusing(true);
    replica.close();
    procedures.close();
  }

  boolean hasStopped() {
    return phase.compareTo(Phase.RETIRED) >= 0;
  }

  void close() {
    if (!hasStopped()) {
      retire();
    }
    enter(Phase.CLOSED);
    lane.close();
    machine.close();
  }

  @Override
  public int id() {
    return id;
  }

  @Override
  public Checkpoints.Mark mark() {
    return mark;
  }

  void setMark(Checkpoints.Mark newMark) {
    mark = newMark;
  }

  @Override
  public void onCheckpointed(Checkpoints.Mark newMark) {
    mark = newMark;
    replica.onSaved();
    if (onStored != null) {
      onStored.run();
      onStored = null;
    }
  }

  @Override
  public long bytes() {
    return log.state().bytes() + lane.bytes();
  }

  @Override
  public int subscribers() {
    return log.state().subscribers.size();
  }

  @Override
  public boolean isClosed() {
    return phase == Phase.CLOSED;
  }

  @Override
  public StateMachine.Source checkpoint() {
    return new PartitionImage(this, storedDormancy());
  }

  /** Whether it may read a peer's message. */
  boolean listens() {
    return !isSuperseded() && !isApart() && (handOver == null || !handOver.isStill());
  }

  /**
   * No peer tells a replica that knows itself to be suspended, since it sends nothing. Nor one that
   * once asked in vain, and so has a generation above any that a peer reports.
   */
  private boolean hasAServingSuccessor() {
    Neighbour sibling = shard.placement.siblingWith(id);
    return sibling != null
        && shard.neighbours.servesAt(context.site(), id)
        && (sibling.generation(id) > replica.storedGeneration()
            || (isRecovering() && !shard.placement.isHere(id)));
  }

  /** Returns whether the replica goes on working. */
  private boolean proceed(HandOver current) {
    if (!current.tick()) {
      current.callOff();
      handOver = null;
      return true;
    }
    if (current.isLeaving()) {
      replica.sayRecovered();
    }
    return !current.isStill();
  }

  /** A bit for each site that can be expected to send the notices of the next entry. */
  private int servingSites() {
    int others = 0;
    for (int site = 0; site < Endpoint.SITES; site++) {
      // A site that is fading may be dead, and a copy that is lost with it bars a phone.
      if (site != context.site()
          && shard.neighbours.servesAt(site, id)
          && shard.neighbours.hearing(site, id) == Hearing.HEARD) {
        others |= 1 << site;
      }
    }
    boolean ours = others == 0 || announced.readiness() == Readiness.SERVING;
    return ours ? others | 1 << context.site() : others;
  }

  /** Requests wait through a handover, but not at a site that is cut off. */
  private void watchOwner() {
    boolean owned = replica.owner() != Replica.NO_OWNER;
    if (owned) {
      ownedNanos = context.listenedNanos();
    }
    boolean inTouch = shard.neighbours.reachesAnotherSite(id);
    if (inTouch) {
      inTouchNanos = context.listenedNanos();
    }
    log.setRefusing(!owned && (isCutOff() || isApart()));
    log.setBetterElsewhere(isLagging() && shard.neighbours.anotherSiteServes(id));
    boolean ownerServes = owned && !log.isOwner() && shard.neighbours.servesAt(replica.owner(), id);
    keys.tick(
        inTouch && !isApart(),
        ownerServes
            || (!log.wasEverCurrent() && shard.neighbours.anotherSiteServes(id))
            || shard.neighbours.anotherSiteHasKeysAfter(id, log.state().keysIndex()));
  }

  private @Nullable KeyCheck checkKeys(long imsi) {
    PartitionState state = log.state();
    Neighbour later = shard.neighbours.withKeysAfter(id, state.keysIndex(), announced.waiver());
    if (later == null) {
      return null;
    }
    int row = state.subscribers.find(imsi);
    return row == SubscriberTable.NO_ROW
        ? null
        : later.ask(
            new ToShard.CheckKeys(
                id, imsi, state.keysIndex(), state.subscribers.keysFingerprint(row)));
  }

  /** A change of owner takes several flushes in a row, which a slow disk makes too long. */
  private boolean isLagging() {
    return replica.isBehind()
        || isApart()
        || shard.log.isStalled()
        || (shard.log.isTooSlowToOwn() && replica.owner() == Replica.NO_OWNER);
  }

  boolean isCutOff() {
    return context.listenedNanos() - inTouchNanos
        > context.timings.electionNanos() - context.timings.suspectNanos();
  }

  /**
   * The surcharge and the feed are how callers learn that history was lost. Before level 7, writes
   * rest on lifted versions.
   */
  private boolean needsACover(Request request) {
    return (request instanceof Maintenance.GetSurcharge get && get.fresh())
        || request instanceof Feed.Read
        || ((request instanceof Provision.Put || request instanceof Provision.Delete)
            && !log.state().level().atLeast(Level.V7));
  }

  /** An old disk is stale as any local read may be, but an empty or damaged one has gaps. */
  private boolean readsTheLastCopy(Request request) {
    return switch (request.operation()) {
      case SCAN_LOCALLY,
          GET_LOCALLY,
          GET_ITEMS_LOCALLY,
          GET_MMES_LOCALLY,
          GET_SURCHARGE_LOCALLY,
          GUESS_NUMBER ->
          !lane.isNew() && !lane.isDamaged() && !shard.neighbours.reachesAnotherSite(id);
      default -> false;
    };
  }

  private static boolean restsOnClaims(Request request) {
    return (request instanceof Request.FindNumber find && find.fresh())
        || request instanceof Provision.ClaimNumber;
  }

  /** Whether changes may have been lost, and the agents have yet to hear so. */
  private boolean hidesADoubt() {
    long doubt = log.state().numbers.doubt();
    return (doubt != 0 && doubt != announcedDoubt) || awaitsACover() || mayLackACover();
  }

  /** A replica that lags would keep the whole cluster in a doubt that has ended. */
  private long doubt() {
    return announced.readiness() == Readiness.SERVING ? log.state().numbers.doubt() : 0;
  }

  private boolean awaitsACover() {
    return context.level().atLeast(Level.V7) && log.state().epochs.isNew(replica.waiver());
  }

  /**
   * A waiver or two lost disks may have lost history. The first recovery to end covers that, and
   * until then no other site runs but a waived one.
   */
  private boolean mayLackACover() {
    return (!shard.neighbours.anotherSiteRuns(id) && !replica.hasRecoveredFarPeer())
        || (log.state().epochs.isNew(replica.waiver())
            && IntStream.range(0, Endpoint.SITES)
                .anyMatch(site ->
                    (replica.waivedSites() & 1 << site) != 0
                        && shard.neighbours.reaches(site, id)));
  }

  /** Even an AIR is, since the keys may have changed. */
  private boolean isBetterServedElsewhere(Request request) {
    return (request instanceof Request.Change || request.operation().issuesVectors())
        && shard.neighbours.anotherSiteServes(id);
  }

  private IntStream unfencedNodes() {
    return move.unfencedNodes();
  }

  /** With a silent former holder on each half of the INDs, any vector could spoil theirs. */
  private boolean leavesVectorsToAnotherSite() {
    return sharesItsHalf
        && IntStream.range(0, Endpoint.SITES)
            .anyMatch(site ->
                site != context.site()
                    && !log.state().epochs.sharesItsHalf(site)
                    && shard.neighbours.servesAt(site, id));
  }

  private Readiness readiness() {
    if (shard.stopping || move.isLeaving() || (handOver != null && handOver.isLeaving())) {
      return Readiness.GONE;
    }
    if (phase != Phase.RUNNING) {
      return Readiness.RECOVERING;
    }
    boolean ownerless = context.listenedNanos() - ownedNanos >= context.timings.callNanos();
    // Until it has once been current, it could neither send a copy nor disown it.
    boolean unready = isCutOff() || ownerless || isLagging() || !log.wasEverCurrent();
    return unready ? Readiness.ISOLATED : Readiness.SERVING;
  }

  private void doChores() {
    PartitionState state = log.state();
    context.level().require(state.level());
    lane.tick(state.epochs);
    lane.coverRows(state.subscribers.size());
    sharesItsHalf = state.epochs.sharesItsHalf(context.site());
    if (isRecovering() && lane.isOpen()) {
      enter(Phase.RUNNING);
      context.count(Stat.RECOVERIES_FINISHED);
    }
    if (replica.isRecovering() && lane.isRecovered(state.epochs, replica.waiver())) {
      lane.openRecovered(state.epochs);
      replica.finishRecovery();
    }
    if (replica.owner() == Replica.NO_OWNER || replica.isBehind()) {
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
    // Any entry raises the partition's level, and one that finds nothing to sweep does no more.
    if ((state.isSweeping() || state.level() != context.level()) && log.isOwner()) {
      sweepChore.submit(new Command.Sweep());
    }
  }

  private void recoverLane() {
    boolean released = move.followsAReportedLane();
    Command recovery =
        lane.recovery(log.state().epochs, replica.waiver(), replica.overlap(), released);
    if (recovery == null) {
      laneChore.query(() -> lane.beginRecovery(log.state().epochs, released));
    } else {
      laneChore.submit(recovery);
    }
  }

  private ToShard.Hosting hosting() {
    return new ToShard.Hosting(
        id,
        replica.generation(),
        readiness(),
        replica.suspendedSites(),
        replica.waiver(),
        keys.shownIndex());
  }

  private void announce(ToShard.Hosting hosting) {
    announced = hosting;
    announcedCutOff = isCutOff();
    announcedDoubt = doubt();
    shard.neighbours.broadcast(hosting);
    shard.agents.broadcast(announcedToAgents());
  }
}
