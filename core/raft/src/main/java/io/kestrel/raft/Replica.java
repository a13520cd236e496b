package io.kestrel.raft;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.MalformedException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One site's member of a partition's Raft group. It is replayed from disk, started, and then either
 * owns the partition, follows its owner, or looks for one.
 *
 * @param <R> the result of a command
 */
public final class Replica<R> {
  public static final int NO_OWNER = HardState.NOBODY;

  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Workspace workspace;
  private final Tickets tickets;
  private final Proposals<R> proposals;
  private final Queries queries;
  private final Applier<R> applier;
  private final SnapshotReceiver snapshotReceiver;
  private final Silence silence;
  private final Trust trust;
  private final Recovery recovery;
  private final Waiver waiver;
  private final FarPeer farPeer;
  private final Election election;
  private final Standings<R> standings;
  private final Inbox<R> inbox;
  private boolean refusing;

  /** A replica with no history, which must recover unless its disk says otherwise. */
  public Replica(int partition, int site, Pace pace, Environment env, StateMachine<R> machine) {
    this.env = env;
    this.pace = pace;
    workspace = env.workspace();
    tickets = workspace.tickets;
    hardState = new HardState(env);
    peers = new Peers(partition, site, env, hardState);
    proposals = new Proposals<>(env, pace);
    queries = new Queries(env, pace);
    applier = new Applier<>(env, pace, hardState, machine, proposals);
    snapshotReceiver = new SnapshotReceiver(env, pace, peers, hardState, applier);
    silence = new Silence(env, pace, peers);
    trust = new Trust(env, pace, hardState, peers, silence);
    recovery =
        new Recovery(env, pace, hardState, peers, trust, applier.embargo, this::onNewGeneration);
    waiver = new Waiver(env, pace, hardState, peers, silence, recovery);
    farPeer = new FarPeer(env, pace, hardState, peers);
    var founding = new Founding(env, hardState, peers);
    election = new Election(env, pace, hardState, peers, recovery, founding);
    standings =
        new Standings<>(
            env,
            pace,
            hardState,
            peers,
            proposals,
            queries,
            applier,
            snapshotReceiver,
            silence,
            election);
    inbox =
        new Inbox<>(
            env,
            pace,
            hardState,
            peers,
            proposals,
            queries,
            snapshotReceiver,
            silence,
            recovery,
            waiver,
            farPeer,
            founding,
            election,
            standings);
  }

  /** Begins a checkpoint: writes what it needs beside the machine's state, and returns that. */
  public StateMachine.Source save(Encoder out) {
    StateMachine.Source received = snapshotReceiver.save(out);
    if (received != null) {
      return received;
    }
    hardState.save(out, applier.appliedIndex());
    return applier.machine.snapshot();
  }

  /** The checkpoint that was last begun is on disk. */
  public void onSaved() {
    snapshotReceiver.onSaved();
  }

  /** Reads what {@link #save} wrote. The machine is restored by the caller. */
  public void load(Decoder in) {
    hardState.load(in);
    applier.onLoaded();
  }

  /**
   * Reads one record that was given to {@link Environment#write}. Returns false if it does not join
   * on, because damage took earlier ones.
   */
  public boolean replay(Decoder in) {
    switch (LogRecord.decode(in)) {
      case LogRecord.Ballot ballot -> hardState.replay(ballot);
      case LogRecord.Appended appended -> {
        if (appended.index() > hardState.log.lastIndex() + 1) {
          return false;
        }
        hardState.put(appended.index(), appended.entry());
      }
      case LogRecord.Received received -> snapshotReceiver.replay(received);
      case LogRecord.Continues(Position last) -> {
        return last.index() < hardState.log.baseIndex() || hardState.log.contains(last);
      }
      case LogRecord.Rebooted rebooted -> hardState.replay(rebooted);
      case LogRecord.Suspended _, LogRecord.EraEnds _ ->
          throw new MalformedException("a checkpoint's head is in the log");
      case LogRecord.Committed committed -> {
        if (committed.index() > hardState.log.lastIndex()) {
          return false;
        }
        hardState.commit(committed.index());
        hardState.noteUnanimous(committed.unanimousIndex());
        hardState.onReplayed();
        env.requestApply();
        applier.trim(applier.appliedIndex() - pace.windowEntries() / 16, 0);
      }
    }
    return true;
  }

  /** Ends the replay. */
  public void start(Start kind) {
    snapshotReceiver.close();
    hardState.onReplayed();
    applier.applyCommitted();
    env.write(new LogRecord.Continues(hardState.log.last()));
    silence.start();
    election.postpone(NO_OWNER);
    if (kind == Start.REBOOTED) {
      hardState.noteReboot(peers.self);
    } else if (kind == Start.DOUBTFUL) {
      hardState.doubtDisk();
    }
    if (kind != Start.VOUCHED || hardState.hasRecoveryNote()) {
      recovery.begin();
    } else {
      applier.embargo.inherit(lastIndex());
    }
  }

  /** Starts from every record of a replica that has ended for good on another shard. */
  public void resume() {
    start(Start.VOUCHED);
    hardState.setGeneration(peers.self, Generation.handedOver(hardState.generation(peers.self)));
    peers.sendToBoth(new Message.Outdated()); // Its envelope tells the owner of the new name.
  }

  /**
   * Call it before a copy of another shard's disk starts. With that one's generation it could fence
   * it at once, but it must first wait for {@link Environment#mayReplace}, as an empty disk does.
   */
  public void forgetGeneration() {
    recovery.forgetGeneration();
  }

  /**
   * Begins a proposal, whose command of at least one byte goes into the encoder. Nothing else may
   * be drafted on this thread until {@link #propose}.
   */
  public Encoder draft() {
    return Entry.draft(tickets.draft());
  }

  /** Ends the command. What follows in the encoder is the {@link Ticket#note}. */
  public void beginNote() {
    tickets.beginNote();
  }

  /** Gives the draft a {@link Ticket#subject}. It should be an object that is there anyway. */
  public void setSubject(@Nullable Object subject) {
    tickets.setSubject(subject);
  }

  /**
   * Proposes the draft.
   *
   * @param durableCommit whether its effect must outlast a restart at each replica that applied it
   * @param bornNanos when its request arrived
   */
  public void propose(ProposalListener<R> listener, boolean durableCommit, long bornNanos) {
    Ticket proposal = tickets.issue(listener, bornNanos, env.nowNanos());
    if (refusing) {
      proposals.refuse(proposal, durableCommit);
    } else {
      proposals.add(proposal, durableCommit);
      dispatch();
    }
  }

  /** Begins a read, whose {@link Ticket#note} goes into the encoder. {@link #query} ends it. */
  public Encoder draftQuery() {
    Encoder note = tickets.draft();
    tickets.beginNote();
    return note;
  }

  public void query(QueryListener listener, long bornNanos) {
    int read = tickets.issue(listener, bornNanos, env.nowNanos()).number();
    if (refusing) {
      queries.refuse(read);
    } else {
      queries.add(read);
      if (workspace.gathersReads) {
        env.requestFlush();
      }
      dispatch();
    }
  }

  /** While no owner can be expected, every proposal and query fails at once. */
  public void setRefusing(boolean refuse) {
    refusing = refuse;
    if (refuse && !isIdle()) {
      failAll();
    }
  }

  public boolean isRefusing() {
    return refusing;
  }

  private void failAll() {
    proposals.failAll();
    queries.failAll();
  }

  public void receive(Heading heading, Message message, Origin origin) {
    if (inbox.receive(heading, message, origin)) {
      advance();
    }
  }

  /** The open batch is about to close. */
  public void onSeal() {
    hardState.onSeal();
    probe();
  }

  /** The batch that was last sealed is on disk. */
  public void onFlushed() {
    hardState.onFlushed();
    peers.release();
    if (standings.current() instanceof Leader leader) {
      leader.onFlushed();
    }
    advance();
    if (standings.current() instanceof Follower follower) {
      follower.onFlushed();
    }
  }

  /** Tells the machine of the commands that {@link #apply} will bring. */
  public void expect() {
    workspace.fetched = queries.fetch();
    applier.expectCommitted();
    queries.expectConfirmed(hardState.settledIndex());
  }

  /**
   * Applies some of what is committed, and asks to be called again for the rest. The replicas of a
   * shard do so together, once a turn.
   */
  public void apply() {
    applier.applyExpected();
    serveWaiting();
  }

  /** Whether it applies no more: see {@link Environment#onHalted}. */
  public boolean isHalted() {
    return applier.isHalted();
  }

  /** Whether the machine's state may be half changed, so that nothing may rest on it. */
  public boolean isStateInDoubt() {
    return applier.isInDoubt();
  }

  /** Says that the machine's state is sound, and that it halts behind this entry. */
  public void applyUpTo(long lastIndex) {
    applier.limitTo(lastIndex);
  }

  public Embargo embargo() {
    return applier.embargo;
  }

  /** A checkpoint holds all entries that are not applied, in one piece. */
  public boolean canBeSaved() {
    return !isHalted()
        || snapshotReceiver.hasWholeState()
        || (!applier.isInDoubt() && lastIndex() - appliedIndex() <= 4L * pace.windowEntries());
  }

  /** The command of an entry that is yet to be applied. It is empty for one of the log's own. */
  public Decoder commandAt(long index) {
    return hardState.log.get(index).command(new Decoder());
  }

  /** Whether it knows an owner, and has all that earlier ones have committed. */
  public boolean isUpToDate() {
    return owner() != NO_OWNER && !isBehind() && settled().term() == term();
  }

  /** Runs the timers. Call it a few times in each heartbeat interval. */
  public void tick() {
    inbox.tellTimers();
    silence.tick();
    if (recovery.givesUpASource()) {
      standings.leave();
    }
    recovery.tick();
    hardState.noteUnanimous(unanimousIndex());
    if (waiver.isOrdered()) {
      waiver.propose(awaitedSites());
      if (recovery.isAsking()) {
        standings.leave(); // The waiver of a lost disk has it ask again.
      }
    }
    snapshotReceiver.tick();
    proposals.expire();
    queries.expire();
    if (standings.current() instanceof Leader leader) {
      if (!leader.tick()) {
        standings.leave();
      }
    } else {
      if (standings.current() instanceof Follower follower) {
        follower.tick();
        if (hardState.suspension.latest() == HardState.NOBODY) {
          silence.tellOwner(follower.ownerSite);
        }
        // Until this term is committed, a carried proposal may have a copy in an earlier one.
        if (proposals.hasOverdue()
            && owner() != NO_OWNER
            && applier.appliedTerm() == hardState.term()) {
          proposals.repeatOverdue(hardState.term(), follower::forward);
        }
      }
      if (!snapshotReceiver.isComplete()) {
        standings.tryTakeover();
        election.tick();
      }
    }
    dispatch();
    probe();
  }

  /**
   * While it is set, a follower takes no entries, and has the owner's state take the place of its
   * own. Meanwhile only the other two can commit. Call it at each tick.
   */
  public void setWantsState(boolean wanted) {
    if (standings.current() instanceof Follower follower) {
      follower.setWantsState(wanted);
    }
  }

  /** The one part of {@link #tick} that must not be put off. */
  public void witness() {
    recovery.witness();
  }

  /** Clears the recovery note. Call it once a proposal made since the start has been applied. */
  public void finishRecovery() {
    hardState.setRecoveryNote(false);
  }

  /**
   * Gives up a silent site that the partition waits for, if the third gets the same order, or this
   * site's lost disk. It lapses {@link Pace#expiryNanos} after it was given.
   */
  public void waive(int site, long orderId, long bornNanos) {
    inbox.tellTimers();
    waiver.order(site, orderId, bornNanos);
  }

  public void close() {
    inbox.tellTimers();
    standings.leave();
    snapshotReceiver.close();
    failAll();
  }

  /** Whether it recovers from a disk for which the operator has vouched in advance. */
  public boolean isTrusted() {
    return trust.holds();
  }

  public boolean isRecovering() {
    return hardState.hasRecoveryNote();
  }

  /**
   * Tells a {@link FarPeer} that this replica has recovered. Call it at each tick, while needed.
   */
  public void tellFarPeer() {
    farPeer.tell();
  }

  /** Says the same to both peers, for a replica that no longer announces that it runs. */
  public void sayRecovered() {
    peers.sendToBoth(new Message.Recovered());
  }

  /** Whether there is an owner, and a {@link FarPeer} has lately said that in its term. */
  public boolean hasRecoveredFarPeer() {
    return owner() != NO_OWNER && farPeer.hasRecovered();
  }

  /**
   * A bit for each site without which this replica cannot recover, have an owner, or end its halt.
   * Its own site's stands for a disk that it has lost.
   */
  public int awaitedSites() {
    if (owner() != NO_OWNER) {
      return applier.embargo.awaitedSites();
    }
    int awaited = recovery.awaitedSites();
    for (int site : peers.sites) {
      if (!recovery.isAsking() && !peers.counts(site)) {
        awaited |= 1 << peers.third(site);
      }
    }
    return awaited;
  }

  /** A bit for the site that this replica knows to be suspended, if there is one. */
  public int suspendedSites() {
    int site = hardState.excusedSite();
    return site == HardState.NOBODY ? 0 : 1 << site;
  }

  /** Whether it follows an owner, and the third site is suspended or is about to be. */
  public boolean isAloneWithItsOwner() {
    if (!(standings.current() instanceof Follower follower)) {
      return false;
    }
    int third = peers.third(follower.ownerSite);
    return hardState.excusedSite() == third || silence.warrantsSuspension(third);
  }

  /** A bit for each site that was waived, and has not come back. */
  public int waivedSites() {
    return peers.sites.stream().filter(hardState::isWaived).mapToInt(site -> 1 << site).sum();
  }

  /** Rises with each waiver, by which committed entries may have been lost. It is 0 for none. */
  public long waiver() {
    long sum = 0;
    for (int site = 0; site < Endpoint.SITES; site++) {
      sum += Generation.waivedPart(hardState.generation(site));
    }
    return sum;
  }

  /** The recoveries that this one has met, by which committed entries may also have been lost. */
  public Overlap overlap() {
    return recovery.overlap();
  }

  /** The generation that both peers know, or 0 while that is being agreed. */
  public long generation() {
    return recovery.isAsking() ? 0 : hardState.generation(peers.self);
  }

  /** The last generation that this disk has taken, agreed or not. */
  public long storedGeneration() {
    return hardState.generation(peers.self);
  }

  /** The same for each site. */
  public List<Long> generations() {
    return hardState.generations();
  }

  /** Whether it takes the place of a later replica at a silent node, and so may lack entries. */
  public boolean displacesASuccessor() {
    return recovery.displacesASuccessor();
  }

  public long term() {
    return hardState.term();
  }

  /** Drawn at random when the cluster was founded. */
  public long foundingId() {
    return Founding.idOf(term());
  }

  /** The last entry that this replica has, which may not be committed. */
  public long lastIndex() {
    return hardState.log.lastIndex();
  }

  /** The term of that entry. */
  public long lastTerm() {
    return hardState.log.last().term();
  }

  /** Where the log on disk ends. This replica has acknowledged nothing beyond that. */
  public Position stored() {
    return hardState.log.positionAt(hardState.durableIndex());
  }

  /** The last entry there that is known to be committed. */
  public Position settled() {
    return hardState.log.positionAt(hardState.settledIndex());
  }

  /** Whether an owner's state is on its way to disk, where it will replace the log. */
  public boolean isInstalling() {
    return snapshotReceiver.isComplete();
  }

  public long appliedIndex() {
    return applier.appliedIndex();
  }

  /** The owner's site, or {@link #NO_OWNER} if none has been heard lately. */
  public int owner() {
    return standings.owner();
  }

  /** Whether this replica must catch up with its owner before it can answer in one round trip. */
  public boolean isBehind() {
    return standings.current() instanceof Follower follower
        && (!follower.isInStep() || hardState.uncountedSite() == peers.self);
  }

  /** What another site has called committed as the owner, whether or not this disk has it; or 0. */
  public long ownerCommitIndex() {
    return standings.current() instanceof Follower follower ? follower.ownerCommitIndex() : 0;
  }

  /** Every site that is in touch with the owner has the entries up to here. */
  public long everywhereIndex() {
    return switch (standings.current()) {
      case Leader leader -> leader.everywhereIndex();
      case Follower follower -> follower.everywhereIndex();
      case Standing.Orphan _, Standing.Looking _ -> 0;
    };
  }

  /** All three sites have applied the entries up to here. */
  public long unanimousIndex() {
    return switch (standings.current()) {
      case Leader leader -> leader.feed(peers.sites.getFirst()).unanimousIndex();
      case Follower follower -> follower.unanimousIndex();
      case Standing.Orphan _, Standing.Looking _ -> 0;
    };
  }

  /** The highest that {@link #unanimousIndex} has been here, under any owner. */
  public long highestUnanimousIndex() {
    return Math.max(hardState.unanimousIndex(), unanimousIndex());
  }

  /** How far the slower follower is behind, if this is the owner. */
  public long lagEntries() {
    return standings.current() instanceof Leader leader ? leader.lagEntries() : 0;
  }

  /** An owner's: a bit for each site that takes changes in more slowly than they come. */
  public int outrunSites() {
    return standings.current() instanceof Leader leader ? leader.outrunSites() : 0;
  }

  public boolean isIdle() {
    return proposals.isEmpty() && queries.isEmpty();
  }

  private void onNewGeneration(int site) {
    standings.onNewGeneration(site);
  }

  private void advance() {
    if (applier.hasWork() || queries.hasConfirmed()) {
      env.requestApply();
    } else {
      serveWaiting();
    }
  }

  private void serveWaiting() {
    queries.onApplied(applier.appliedIndex());
    dispatch();
  }

  /** Hands waiting proposals and queries to the owner, if there is one. */
  private void dispatch() {
    if (proposals.hasUnsent() && owner() != NO_OWNER) {
      sendProposals();
    }
    if (!workspace.gathersReads) {
      probe();
    }
  }

  private void sendProposals() {
    long term = hardState.term();
    while (proposals.hasUnsent()) {
      Ticket next = proposals.takeFor(term);
      if (standings.current() instanceof Follower follower) {
        follower.forward(next);
      } else if (standings.current() instanceof Leader leader
          && !leader.order(next.entry(), next.bornNanos())) {
        proposals.onDeclined(next.id(), term, _ -> false);
      }
    }
  }

  private void probe() {
    if (queries.needsProbe() && owner() != NO_OWNER) {
      if (standings.current() instanceof Follower follower) {
        peers.send(follower.ownerSite, queries.probe(0));
      } else if (standings.current() instanceof Leader leader) {
        leader.ask(queries.probe(leader.readIndex()));
      }
    }
  }
}
