package io.kestrel.raft;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.MalformedException;
import java.util.function.Consumer;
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
  private final Proposals<R> proposals;
  private final Queries queries;
  private final Applier<R> applier;
  private final SnapshotReceiver snapshotReceiver;
  private final Silence silence;
  private final Recovery recovery;
  private final Waiver waiver;
  private final Founding founding;
  private final Election election;

  private @Nullable Leader leader;
  private @Nullable Follower follower;

  /** It outlives the follower if the owner resigns. */
  private @Nullable Takeover takeover;

  /** A replica with no history, which must recover unless its disk says otherwise. */
  public Replica(int partition, int site, Pace pace, Environment env, StateMachine<R> machine) {
    this.env = env;
    this.pace = pace;
    hardState = new HardState(env);
    peers = new Peers(partition, site, env, hardState);
    proposals = new Proposals<>(env, pace);
    queries = new Queries(env, pace);
    applier = new Applier<>(env, pace, hardState, machine, proposals);
    snapshotReceiver = new SnapshotReceiver(env, pace, peers, hardState, applier);
    recovery = new Recovery(env, pace, hardState, peers, this::onNewGeneration);
    silence = new Silence(env, pace, peers);
    waiver = new Waiver(env, pace, hardState, peers, silence, recovery);
    founding = new Founding(env, hardState, peers);
    election = new Election(env, pace, hardState, peers, recovery, founding);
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
      case LogRecord.Suspended _ ->
          throw new MalformedException("a checkpoint's head is in the log");
      case LogRecord.Committed committed -> {
        if (committed.index() > hardState.log.lastIndex()) {
          return false;
        }
        hardState.commit(committed.index());
        hardState.onReplayed();
        applier.applyCommitted();
        applier.trim(applier.appliedIndex() - pace.windowEntries() / 16);
      }
    }
    return true;
  }

  /** Ends the replay. A disk that is not vouched for may have forgotten votes and entries. */
  public void start(boolean vouched) {
    snapshotReceiver.close();
    hardState.onReplayed();
    applier.applyCommitted();
    env.write(new LogRecord.Continues(hardState.log.last()));
    silence.start();
    election.postpone(NO_OWNER);
    if (!vouched || hardState.hasRecoveryNote()) {
      recovery.begin();
    }
  }

  public void propose(Proposal<R> proposal) {
    proposals.add(proposal);
    dispatch();
  }

  public void query(Query query, long bornNanos) {
    queries.add(query, bornNanos);
    dispatch();
  }

  /** Ends the wait of every proposal and query, when no owner can be expected. */
  public void failAll() {
    proposals.failAll();
    queries.failAll();
  }

  /** Handles a peer's message. {@code sender} reaches the very process that sent it. */
  public void receive(Envelope envelope, Consumer<Envelope> sender) {
    if (!founding.admits(envelope, sender)) {
      return;
    }
    int site = envelope.from();
    silence.onHeard(site);
    long own = hardState.generation(peers.self);
    if (envelope.message() instanceof Message.Ask ask) {
      peers.reply(site, recovery.onAsk(envelope, ask), sender);
    } else if (envelope.toGeneration() > own && !recovery.isAsking()) {
      onLaterGeneration(envelope);
    } else if (envelope.message() instanceof Message.Waive proposal) {
      waiver.onProposed(envelope, proposal, sender);
    } else if (envelope.message() instanceof Message.Waived waived) {
      waiver.onAgreed(envelope, waived);
    } else if (envelope.message() instanceof Message.Report report) {
      recovery.onReport(envelope, report);
    } else if (!recovery.isAsking()) {
      recovery.learn(site, envelope.fromGeneration());
      if (envelope.toGeneration() == own
          && envelope.fromGeneration() == hardState.generation(site)) {
        receiveCurrent(envelope);
        advance();
      } else if (!(envelope.message() instanceof Message.Outdated)) {
        env.count(Environment.Event.OLD_GENERATION_DROPPED);
        peers.reply(site, new Message.Outdated(), sender);
      }
    }
  }

  /** The open batch is about to close. */
  public void onSeal() {
    hardState.onSeal();
  }

  /** The batch that was last sealed is on disk. */
  public void onFlushed() {
    hardState.onFlushed();
    peers.release();
    if (leader != null) {
      leader.onFlushed();
    }
    advance();
    if (follower != null) {
      follower.onFlushed();
    }
  }

  /** Tells the machine of the commands that {@link #apply} will bring. */
  public void expect() {
    applier.expectCommitted();
  }

  /** Applies what is committed. The replicas of a shard do so together, once a turn. */
  public void apply() {
    applier.applyCommitted();
    serveWaiting();
  }

  /** Runs the timers. Call it a few times in each heartbeat interval. */
  public void tick() {
    silence.tick();
    recovery.tick();
    if (waiver.isOrdered()) {
      waiver.propose(awaitedSites());
    }
    snapshotReceiver.tick();
    proposals.expire();
    queries.expire();
    if (leader != null) {
      if (!leader.tick()) {
        leaveRole();
      }
    } else {
      if (follower != null) {
        follower.tick();
        if (hardState.suspension.latest() == HardState.NOBODY) {
          silence.tellOwner(follower.ownerSite);
        }
        // Until this term is committed, a carried proposal may have a copy in an earlier one.
        if (owner() != NO_OWNER && applier.appliedTerm() == hardState.term()) {
          proposals.repeatOverdue(hardState.term(), follower::forward);
        }
      }
      if (!snapshotReceiver.isComplete()) {
        tryTakeover();
        election.tick();
      }
    }
    dispatch();
  }

  /** Clears the recovery note. Call it once a proposal made since the start has been applied. */
  public void finishRecovery() {
    hardState.setRecoveryNote(false);
  }

  /**
   * Gives up a silent site that the partition waits for, if the third gets the same order. It
   * lapses {@link Pace#expiryNanos} after it was given.
   */
  public void waive(int site, long orderId, long bornNanos) {
    waiver.order(site, orderId, bornNanos);
  }

  public void close() {
    leaveRole();
    snapshotReceiver.close();
    failAll();
  }

  public boolean isRecovering() {
    return hardState.hasRecoveryNote();
  }

  /** A bit for each site without which this replica cannot recover, or cannot have an owner. */
  public int awaitedSites() {
    if (owner() != NO_OWNER) {
      return 0;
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

  /** A bit for each site that was waived, and has not come back. */
  public int waivedSites() {
    return peers.sites.stream().filter(hardState::isWaived).mapToInt(site -> 1 << site).sum();
  }

  /** Names the waiver with whose site committed entries may have been lost, or is 0 for none. */
  public long waiver() {
    return peers.sites.stream()
        .filter(hardState::isWaived)
        .mapToLong(site -> hardState.generation(site) + site)
        .sum();
  }

  /** The generation that both peers know, or 0 while that is being agreed. */
  public long generation() {
    return recovery.isAsking() ? 0 : hardState.generation(peers.self);
  }

  public long term() {
    return hardState.term();
  }

  /** The last entry that this replica has, which may not be committed. */
  public long lastIndex() {
    return hardState.log.lastIndex();
  }

  public long appliedIndex() {
    return applier.appliedIndex();
  }

  /** The owner's site, or {@link #NO_OWNER} if none has been heard lately. */
  public int owner() {
    if (leader != null) {
      return peers.self;
    }
    return follower != null && follower.ownerClock.heardWithin(pace.electionNanos(), env.nowNanos())
        ? follower.ownerSite
        : NO_OWNER;
  }

  /** Whether this replica must catch up with its owner before it can answer in one round trip. */
  public boolean isBehind() {
    return follower != null && (!follower.isInStep() || hardState.uncountedSite() == peers.self);
  }

  /** Every site that is in touch with the owner has the entries up to here. */
  public long everywhereIndex() {
    return leader != null
        ? leader.everywhereIndex()
        : follower != null ? follower.everywhereIndex() : 0;
  }

  /** How far the slower follower is behind, if this is the owner. */
  public long lagEntries() {
    return leader == null ? 0 : leader.lagEntries();
  }

  public boolean hasProposals() {
    return !proposals.isEmpty();
  }

  public boolean isIdle() {
    return proposals.isEmpty() && queries.isEmpty();
  }

  private void onLaterGeneration(Envelope envelope) {
    if (recovery.isFromWaived(envelope)) {
      // Two waivers have crossed. Neither of us can tell which has the third site's support.
      return;
    }
    if (Generation.isWaivedBetween(hardState.generation(peers.self), envelope.toGeneration())) {
      env.onWaived();
    } else {
      env.onSuperseded();
    }
  }

  private void receiveCurrent(Envelope envelope) {
    int site = envelope.from();
    if (envelope.term() < hardState.term()) {
      if (envelope.message() instanceof Message.AppendEntries
          || envelope.message() instanceof Message.RequestVote) {
        peers.send(site, new Message.Outdated());
      }
      return;
    }
    if (envelope.term() > hardState.term()) {
      hardState.vote(envelope.term(), HardState.NOBODY);
      leaveRole();
    }
    switch (envelope.message()) {
      case Message.AppendEntries append -> follow(site).onAppend(append);
      case Message.Chunk chunk -> follow(site).onChunk(chunk);
      case Message.Declined declined ->
          proposals.onDeclined(declined.proposalId(), envelope.term());
      case Message.Probe probe -> {
        long readIndex = leader != null && peers.counts(site) ? leader.readIndex() : 0;
        peers.send(site, new Message.Confirmed(probe.id(), readIndex));
      }
      case Message.Confirmed confirmed -> {
        // A former owner that has stepped down or restarted no longer vouches for an index.
        if (leader != null ? peers.counts(site) : confirmed.readIndex() > 0) {
          queries.onConfirmed(confirmed);
        }
      }
      case Message.RequestVote canvass -> onCanvass(site, canvass);
      case Message.Vote vote -> onVote(site, vote);
      case Message.Generations generations -> onGenerations(site, generations);
      case Message.Resigned _ -> onResigned(site);
      case Message.Orphaned word -> {
        if (takeover != null && takeover.otherSite == site) {
          takeover.onOrphaned(word);
          tryTakeover();
        }
      }
      default -> {
        if (leader != null) {
          receiveAsOwner(leader, site, envelope.message());
        }
      }
    }
  }

  private void receiveAsOwner(Leader owner, int site, Message message) {
    switch (message) {
      case Message.Accepted accepted -> owner.onAccepted(site, accepted);
      case Message.Rejected rejected -> owner.feed(site).onRejected(rejected);
      case Message.Missing _ -> owner.attendance.onMissedByFollower(peers.third(site));
      case Message.ChunkTaken taken -> owner.feed(site).onChunkTaken(taken);
      case Message.Forward forward -> {
        long id = forward.entry().proposalId();
        if (owner.feed(site).forwards.add(id)
            && !owner.order(forward.entry(), forward.bornNanos())) {
          peers.send(site, new Message.Declined(id));
        }
      }
      case Message.Carried(long afterIndex, long bornNanos, Entry entry) -> {
        if (owner.canAdopt(entry.proposalId(), bornNanos, afterIndex)
            && owner.feed(site).forwards.add(entry.proposalId())) {
          owner.order(entry, bornNanos);
        }
      }
      default -> {}
    }
  }

  private void onResigned(int site) {
    Takeover next = takeover;
    if (follower != null && next != null && !snapshotReceiver.isComplete()) {
      forgetOwner();
      election.hasten(site);
      takeover = next;
      next.onResigned();
      tryTakeover();
    }
  }

  /** Votes for the other follower if it is time to, and sends it all that waits. */
  private void tryTakeover() {
    Takeover current = takeover;
    if (current == null
        || snapshotReceiver.isComplete()
        || !election.canPairWith(current.otherSite)
        || !current.proceed()) {
      return;
    }
    env.count(Environment.Event.TAKEOVER);
    int site = current.otherSite;
    hardState.vote(hardState.term() + 1, site);
    leaveRole();
    peers.send(site, new Message.Vote(true, hardState.log.last()));
    proposals.carryInto(
        hardState.term(),
        proposal -> {
          long bornNanos = current.otherClock.toPeer(proposal.bornNanos);
          peers.send(
              site, new Message.Carried(applier.appliedIndex(), bornNanos, proposal.entry()));
          return true;
        });
    if (queries.needsProbe()) {
      peers.send(site, queries.probe(0));
    }
  }

  private void onGenerations(int site, Message.Generations generations) {
    int third = peers.third(site);
    recovery.learn(third, generations.all().get(third));
    if (leader != null) {
      leader.attendance.onGenerations(site, generations.all());
    } else if (owner() == site) {
      peers.send(site, new Message.Generations(hardState.generations()));
    }
  }

  private void onCanvass(int site, Message.RequestVote canvass) {
    // Our view of the owner's silence may lag the candidate's by a heartbeat or two.
    long silenceNanos = pace.electionNanos() - 3 * pace.heartbeatNanos();
    boolean ownerAlive =
        leader != null
            || (follower != null
                && follower.ownerSite != site
                && follower.ownerClock.heardWithin(silenceNanos, env.nowNanos()));
    if (!snapshotReceiver.isComplete()) {
      election.onCanvass(site, canvass, ownerAlive);
    }
  }

  private void onVote(int site, Message.Vote vote) {
    if (leader != null || snapshotReceiver.isComplete()) {
      return;
    }
    long term = hardState.term();
    if (election.onVote(site, vote)) {
      env.count(Environment.Event.ELECTION_WON);
      leaveRole();
      var owner = new Leader(env, pace, hardState, peers, applier, silence);
      leader = owner;
      owner.feed(site).startAt(vote.last());
      proposals.carryInto(
          hardState.term(),
          proposal ->
              owner.canAdopt(proposal.id, proposal.bornNanos, applier.appliedIndex())
                  && owner.order(proposal.entry(), proposal.bornNanos));
    } else if (hardState.term() > term) {
      forgetOwner();
    }
  }

  private Follower follow(int site) {
    check(
        leader == null && (follower == null || follower.ownerSite == site), "one owner in a term");
    election.postpone(site);
    if (follower == null) {
      follower = new Follower(site, env, pace, hardState, peers, applier, snapshotReceiver);
      takeover = new Takeover(site, env, pace, hardState, peers);
    } else if (takeover != null) {
      takeover.onOwnerHeard();
    }
    return follower;
  }

  private void leaveRole() {
    if (leader != null) {
      leader.close();
      leader = null;
    }
    forgetOwner();
    election.postpone(NO_OWNER);
  }

  private void forgetOwner() {
    follower = null;
    takeover = null;
    snapshotReceiver.abandon();
    queries.restart();
  }

  private void onNewGeneration(int site) {
    if (leader != null) {
      leader.feed(site).forget();
    } else if (follower != null && follower.ownerSite == site) {
      forgetOwner();
    }
  }

  private void advance() {
    if (applier.hasWork()) {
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
    if (owner() == NO_OWNER) {
      return;
    }
    long term = hardState.term();
    for (Proposal<R> next = proposals.takeFor(term); next != null; next = proposals.takeFor(term)) {
      if (follower != null) {
        follower.forward(next);
      } else if (leader != null && !leader.order(next.entry(), next.bornNanos)) {
        proposals.onDeclined(next.id, term);
      }
    }
    if (queries.needsProbe()) {
      if (follower != null) {
        peers.send(follower.ownerSite, queries.probe(0));
      } else if (leader != null) {
        peers.sendToBoth(queries.probe(leader.readIndex()));
      }
    }
  }
}
