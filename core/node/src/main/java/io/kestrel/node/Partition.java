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
import io.kestrel.node.procedure.Downtime;
import io.kestrel.node.procedure.KeyWatch;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.node.procedure.Procedures;
import io.kestrel.node.procedure.Timeline;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.ToAgent;
import io.kestrel.raft.Generation;
import io.kestrel.raft.Hearing;
import io.kestrel.raft.Position;
import io.kestrel.raft.Replica;
import io.kestrel.raft.Start;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.table.SubscriberTable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This site's replica of one partition: its log, state, lane and procedures, and its readiness. */
final class Partition implements Checkpoints.Subject {
  /** No election takes as long as so many calls, so later ones would wait in vain. */
  private static final int BLOCKED_CALLS = 4;

  final Replica<Answer> replica;
  final PartitionMachine machine;
  final PartitionLog log;
  final Lane lane;
  final Deliveries deliveries;
  final Tenure tenure;
  final Fork fork;
  final Halt halt;
  final Comparer comparer;
  final Reception reception;
  final Downtime downtime;

  boolean appliesSoon;

  /** Whether its {@link Halt} is on. Every call asks, so it lies here. */
  boolean halted;

  @Nullable HandOver handOver;

  /** The successor that has been offered its table of INDs. */
  @Nullable Neighbour offeredTo;

  /** Feeds its standby, or the target of its hand-over. */
  @Nullable Mirror mirror;

  /** Runs once, when the next checkpoint is on disk. */
  @Nullable Runnable onStored;

  private final int id;
  private final Services shard;
  private final Context context;
  private final PartitionEnvironment env;
  private final Timeline timeline;
  private final KeyWatch keys;
  private final SlotRing ring;
  private final Procedures procedures;
  private final Upkeep upkeep;
  private Checkpoints.Mark mark;
  private ToShard.Hosting announced;

  private boolean started;
  private boolean waived;
  private boolean announcedCutOff;
  private boolean announcedKeptLane;
  private long announcedDoubt;
  private ToAgent.Extent announcedExtent = ToAgent.Extent.NONE;
  private long startNanos;
  private Phase phase = Phase.RECOVERING;

  // In listening time: our own pause cuts nobody off.
  private long ownedNanos;
  private long inTouchNanos;
  private long stirredNanos;

  Partition(int id, Services shard, Checkpoints.Mark mark) {
    this.id = id;
    this.shard = shard;
    this.mark = mark;
    context = shard.context;

    env = new PartitionEnvironment(this, shard);
    deliveries = new Deliveries(id, context, shard.agents, shard.backlog);
    timeline = new Timeline(context);
    machine = new PartitionMachine(shard.tables, timeline, deliveries);
    replica = new Replica<>(id, context.site(), shard.pace, env, machine);
    log = new PartitionLog(context, replica, machine, timeline, shard.tables);
    tenure = new Tenure(this, shard);
    ring = new SlotRing(id, shard.store, shard.log, env);
    lane =
        new Lane(
            context,
            shard.memory,
            ring,
            tenure::unfencedNodes,
            () -> log.state().givenInds,
            shard.settings.tuning().leavesIndsToHlr());
    downtime =
        new Downtime(
            context,
            shard.store,
            id,
            shard.pace.suspendNanos(),
            shard.settings.tuning().patience().urgentNanos(),
            shard.settings.topology().nodesAt(context.site()).size() > 1);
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

    fork = new Fork(id, context, log);
    halt = new Halt(this, shard);
    comparer = new Comparer(this, shard);
    upkeep = new Upkeep(this, shard);
    reception = new Reception(this, shard, procedures, upkeep);
    announced = new ToShard.Hosting(id, 0, Readiness.RECOVERING, 0, 0, 0);
  }

  /** Reads one of its records. Returns false if that ends the replica, or does not join on. */
  boolean replay(RecordKind kind, Decoder record) {
    switch (kind) {
      case CREATE, DROP -> {
        return false;
      }
      case REPLICA -> {
        boolean joins = replica.replay(record);
        halt.followVerdict();
        return joins;
      }
      case LANE -> lane.replay(record);
      case WAKE -> tenure.onRead(Dormancy.AWAKE);
      case INHERIT -> tenure.onRead(Dormancy.HEIR);
      case RETIRE -> tenure.onRead(Dormancy.RETIRED);
      case ROUSE -> tenure.onRead(Dormancy.WAKING);
      case FILLER -> {}
    }
    return true;
  }

  void start(Start kind) {
    // In a move, 0.8.1 may have released this replica, and its successor take the next epoch.
    replica.start(log.state().movingSite() == context.site() ? Start.DOUBTFUL : kind);
    if (replica.isTrusted()) {
      lane.keepAfterReboot(log.state().epochs);
    }
    if (replica.isRecovering()) {
      ring.begin(lane);
    } else {
      ring.restore(lane);
    }
    run();
  }

  /** The same for {@link Tenure#resume}. */
  void resume() {
    replica.resume();
    ring.begin(lane);
    run();
  }

  /** A waiver stops the node that had the replica, and none that merely had a dormant copy. */
  void onWaived() {
    if (replica.lastIndex() > 0 && !tenure.is(Dormancy.WAKING)) {
      throw SupersededException.byWaiver(id);
    }
    waived = true;
    enter(Phase.SUPERSEDED);
  }

  boolean isWaived() {
    return waived;
  }

  void setMirror(@Nullable Mirror next) {
    if (mirror != null) {
      mirror.close();
    }
    mirror = next;
  }

  /** Calls its hand-over off too. */
  void endMirror() {
    handOver = null;
    setMirror(null);
  }

  /** An entry has thrown. Whatever waits for the log fails, and callers go to other sites. */
  void onHalted() {
    deliveries.close();
    if (takesPart()) {
      endMirror();
      announce(hosting());
      log.setRefusing(true);
      stir();
    }
  }

  /** Whether it has started as its site's replica, and not stopped. */
  boolean takesPart() {
    return started && !hasStopped();
  }

  /** Has the next batch say how far the log is committed. */
  void flushCommit() {
    if (takesPart()) {
      env.requestFlush();
    }
  }

  void wantState() {
    comparer.wantState();
  }

  private void run() {
    started = true;
    startNanos = context.nowNanos();
    stir();
    deliveries.start(log);
    comparer.start();
    if (!replica.isRecovering()) {
      enter(Phase.RUNNING);
    }

    ownedNanos = context.listenedNanos() - context.timings.callNanos();
    inTouchNanos = ownedNanos;
    announce(hosting());
  }

  void tick() {
    if (mirror != null) {
      mirror.tick();
    }
    if (handOver != null && !proceed(handOver)) {
      return;
    }
    tenure.tick();
    fork.tick();
    replica.tick();
    timeline.tick(replica.appliedIndex(), servingSites());
    watchOwner();
    if (!shard.neighbours.anotherSiteRuns(id)) {
      replica.tellFarPeer();
    }
    procedures.tick();
    try {
      if (!replica.isHalted()) {
        deliveries.tick(announced.readiness(), comparer.isOdd());
      }
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.contain(fault, "the notices have to wait");
    }
    if (isRecovering() && !replica.isRecovering() && lane.isOpen()) {
      enter(Phase.RUNNING);
      context.count(Stat.RECOVERIES_FINISHED);
    }
    if (!replica.isStateInDoubt()) {
      upkeep.tick();
    }
    comparer.tick();

    ring.tick(mark.batch());
    shard.offers.watch(this);
    if (hasAServingSuccessor()) {
      enter(Phase.SUPERSEDED);
    }
    ToShard.Hosting hosting = hosting();
    if (!hosting.equals(announced)
        || isCutOff() != announcedCutOff
        || doubt() != announcedDoubt
        || (replica.owner() == Replica.NO_OWNER && !extent().equals(announcedExtent))
        || issuesFromAKeptLane() != announcedKeptLane) {
      announce(hosting);
    }
    if (!isCalm()) {
      stir();
    }
  }

  /** Call it for each record that is written, and each event that is rare. */
  void stir() {
    stirredNanos = context.listenedNanos();
  }

  /** Whether so little has happened for so long that its timers only keep it in touch. */
  boolean rests() {
    return context.listenedNanos() - stirredNanos > context.timings.callNanos() && handOver == null;
  }

  private boolean isCalm() {
    return announced.readiness() == Readiness.SERVING
        && replica.owner() != Replica.NO_OWNER
        && replica.appliedIndex() == replica.lastIndex()
        && (mirror == null || mirror.isStored())
        && procedures.isIdle()
        && shard.neighbours.otherSitesServeQuickly(id);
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
    return new ToAgent.Hosting(
        id,
        announced.generation(),
        announcedKeptLane ? Readiness.ISOLATED : announced.readiness(),
        announcedCutOff,
        announced.keysIndex(),
        announcedDoubt,
        announcedExtent);
  }

  ToAgent.Extent extent() {
    Position settled = replica.settled();
    return new ToAgent.Extent(settled.term(), settled.index());
  }

  long announcedDoubt() {
    return announcedDoubt;
  }

  /** Whether the agents have been told that numbers may lack their claims. */
  boolean isInDoubt() {
    return announcedDoubt != 0;
  }

  boolean isRecovering() {
    return phase == Phase.RECOVERING;
  }

  boolean isRunning() {
    return phase == Phase.RUNNING;
  }

  /** Whether it is a retiree that has returned, and authenticates since it cannot recover. */
  boolean issuesFromAKeptLane() {
    return isRecovering() && !shard.stopping && isAloneWithAKeptLane();
  }

  boolean isAloneWithAKeptLane() {
    return lane.isKept(log.state().epochs)
        && !replica.isStateInDoubt()
        && isCutOff()
        && !shard.neighbours.reachesAnotherSite(id)
        && (!lane.isKeptAfterReboot() || isTheSitesLatest());
  }

  /** A stand-in would have later keys, and would be on the half that a reboot changes to. */
  private boolean isTheSitesLatest() {
    return replica.isTrusted()
        && shard.amnesia.isAtNoSibling()
        && shard.placement.isAheadOnNoSibling(id, replica.stored());
  }

  /** Whether it is being sent what it missed before its start. */
  boolean isCatchingUp() {
    return replica.isBehind() && !log.wasEverCurrent();
  }

  long nanosSinceStart() {
    return context.nanosSince(startNanos);
  }

  long ownerlessNanos() {
    return context.listenedNanos() - ownedNanos;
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
    stir();
  }

  /** Whether it acts as if cut off from the other sites, so that its log stands still. */
  boolean isApart() {
    return shard.log.isFull();
  }

  boolean isFit() {
    return phase == Phase.RUNNING
        && !shard.stopping
        && handOver == null
        && !replica.isHalted()
        && !shard.log.isStalled()
        && (!(shard.neighbours.isOutlying(id) || comparer.isOdd() || isDrained())
            || isTheLastResort());
  }

  /** Whether no other site serves, and it owns or has got further than the owner has. */
  private boolean isTheLastResort() {
    return replica.owner() != Replica.NO_OWNER
        && !shard.neighbours.anotherSiteServes(id)
        && (log.isOwner() || replica.appliedIndex() > replica.everywhereIndex());
  }

  /** A drain yields when no other site could own, or a hand-over would wait for ever. */
  private boolean isDrained() {
    if ((log.state().drainedSites() & 1 << context.site()) == 0) {
      return false;
    }
    int undrained = otherUndrainedSites();
    for (int site = 0; site < Endpoint.SITES; site++) {
      if ((undrained & 1 << site) != 0 && !shard.neighbours.isLeaving(site, id)) {
        return true;
      }
    }
    return false;
  }

  /** A bit for each other site that is neither drained, suspended nor the odd one out. */
  int otherUndrainedSites() {
    int odd = log.state().comparisons.likeness().oddSite();
    int excluded = log.state().drainedSites() | replica.suspendedSites() | 1 << context.site();
    excluded |= odd == Likeness.NO_SITE ? 0 : 1 << odd;
    return ~excluded & (1 << Endpoint.SITES) - 1;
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
        state.level(),
        Stream.concat(state.quarantine.faults().stream(), Stream.ofNullable(halt.status()))
            .toList(),
        state.comparisons.likeness());
  }

  /** An heir may have records that no disk has flushed. */
  StoredLog storedLog() {
    Position committed = tenure.is(Dormancy.HEIR) ? new Position(0, 0) : replica.settled();
    return new StoredLog(
        id, committed, new Position(replica.lastTerm(), replica.lastIndex()), context.level());
  }

  /** Ends all its work, and keeps its state. */
  void retire() {
    enter(Phase.RETIRED);
    if (lane.isKeptAfterReboot()) {
      lane.stopKeeping();
    }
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
    halt.onSaved();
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
  public boolean canBeSaved() {
    return replica.canBeSaved();
  }

  @Override
  public StateMachine.Source checkpoint() {
    var image = new PartitionImage(this, tenure.stored());
    halt.onSaving();
    return image;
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
      endMirror();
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
    boolean inTouch = watchLinks();
    boolean blocked = ownerlessNanos() > BLOCKED_CALLS * context.timings.callNanos();
    log.setRefusing(!owned && (isCutOff() || isApart() || blocked));
    log.setBetterElsewhere(isLagging() && shard.neighbours.anotherSiteServes(id));
    boolean ownerServes = owned && !log.isOwner() && shard.neighbours.servesAt(replica.owner(), id);
    keys.tick(
        inTouch && !isApart(),
        ownerServes
            || shard.siteKeys.areLaterThanThoseOf(this)
            || (!log.wasEverCurrent() && shard.neighbours.anotherSiteServes(id))
            || shard.neighbours.anotherSiteHasKeysAfter(id, log.state().keysIndex()));
  }

  /** Keeps {@link #isCutOff} up to date, and returns whether another site is reached. */
  boolean watchLinks() {
    boolean inTouch = shard.neighbours.reachesAnotherSite(id);
    if (inTouch) {
      inTouchNanos = context.listenedNanos();
    }
    return inTouch;
  }

  private @Nullable KeyCheck checkKeys(long imsi) {
    PartitionState state = log.state();
    Neighbour later = shard.neighbours.withKeysAfter(id, state.keysIndex(), announced.waiver());
    ToShard.Hosting asked = later == null ? null : later.hosting(id);
    int row = state.subscribers.find(imsi);
    if (shard.siteKeys.histories.object(
        this, imsi, asked == null ? state.keysIndex() : asked.keysIndex())) {
      return KeyCheck.ENDED;
    }
    return later == null || row == SubscriberTable.NO_ROW
        ? null
        : later.ask(
            new ToShard.CheckKeys(
                id, imsi, state.keysIndex(), state.subscribers.keysFingerprint(row)));
  }

  /** A change of owner takes several flushes in a row, which a slow disk makes too long. */
  private boolean isLagging() {
    return replica.isBehind()
        || replica.isHalted()
        || (comparer.isOdd() && !isTheLastResort())
        || isApart()
        || shard.log.isStalled()
        || (shard.log.isTooSlowToOwn() && replica.owner() == Replica.NO_OWNER);
  }

  boolean isCutOff() {
    return context.listenedNanos() - inTouchNanos
        > context.timings.electionNanos() - context.timings.suspectNanos();
  }

  /** A replica that lags would keep the whole cluster in a doubt that has ended. */
  private long doubt() {
    return announced.readiness() == Readiness.SERVING ? log.state().numbers.doubt() : 0;
  }

  private Readiness readiness() {
    if (shard.stopping || context.isWithdrawn() || (handOver != null && handOver.isLeaving())) {
      return Readiness.GONE;
    }
    if (phase != Phase.RUNNING || replica.isStateInDoubt()) {
      return Readiness.RECOVERING;
    }
    boolean ownerless = ownerlessNanos() >= context.timings.callNanos();
    // Until it has once been current, it could neither send a copy nor disown it.
    boolean unready = isCutOff() || ownerless || isLagging() || !log.wasEverCurrent();
    return unready ? Readiness.ISOLATED : Readiness.SERVING;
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
    announcedExtent = extent();
    announcedKeptLane = issuesFromAKeptLane();
    shard.neighbours.broadcast(hosting);
    shard.agents.broadcast(announcedToAgents());
  }
}
