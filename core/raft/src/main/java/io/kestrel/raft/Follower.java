package io.kestrel.raft;

import io.kestrel.codec.Level;
import io.kestrel.codec.PeerClock;

/** One term as the follower of a known owner. Nothing here outlives the term. */
final class Follower implements Standing {
  final int ownerSite;
  final Takeover takeover;
  final PeerClock ownerClock = new PeerClock();
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Applier<?> applier;
  private final SnapshotReceiver snapshotReceiver;
  private final Entry received;

  /** Our log is known to match the owner's up to here. */
  private long verifiedIndex;

  private long acceptedIndex;
  private long acceptedNanos;
  private long ownerCommitIndex;
  private long everywhereIndex;
  private long unanimousIndex;
  private long trimIndex;
  private boolean inStep;

  /** Until then, a gap may be one that overtaken entries are about to close. */
  private long graceEndNanos;

  /** Whether the owner is known to have all that we have committed. */
  private boolean sharesOurHistory;

  /** Whether the log stands still, so that the owner's state can pass its end. */
  private boolean wantsState;

  Follower(
      int ownerSite,
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Applier<?> applier,
      SnapshotReceiver snapshotReceiver) {
    this.ownerSite = ownerSite;
    takeover = new Takeover(ownerSite, env, pace, hardState, peers);
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.applier = applier;
    this.snapshotReceiver = snapshotReceiver;
    received = env.workspace().received;
    acceptedNanos = env.nowNanos();
    graceEndNanos = acceptedNanos;
    sharesOurHistory =
        !env.level().atLeast(Level.V9)
            || !Eras.isOfALaterEra(hardState.term(), hardState.log.last().term());
  }

  /**
   * Whether we have all that the owner last called committed, or soon will. Entries that it has
   * sent through the third site are overtaken when its own link comes back. While that link is
   * silent, those before a gap are lost.
   */
  boolean isInStep() {
    return inStep
        || (env.nowNanos() - graceEndNanos < 0 && env.hearing(ownerSite) == Hearing.HEARD);
  }

  long ownerCommitIndex() {
    return ownerCommitIndex;
  }

  long everywhereIndex() {
    return everywhereIndex;
  }

  long unanimousIndex() {
    return unanimousIndex;
  }

  void onAppend(AppendEntries append) {
    boolean ownerWasInTouch = ownerClock.heardWithin(pace.electionNanos(), env.nowNanos());
    ownerClock.observe(append.ownerNanos, env.nowNanos());
    if (!sharesOurHistory && !checkHistory(append.previous())) {
      return;
    }
    ownerCommitIndex = append.commitIndex;
    everywhereIndex = append.everywhereIndex;
    unanimousIndex = append.unanimousIndex;
    trimIndex = append.trimIndex;
    if (snapshotReceiver.isComplete()) {
      return;
    }
    if (wantsState) {
      inStep = false;
      peers.send(ownerSite, new Message.WantsState(hardState.log.lastIndex()));
      return;
    }
    if (applier.isBrimming()) {
      accept(); // Once the owner's log has left it behind, it is sent the state.
      return;
    }
    long index = append.previousIndex;
    if (index > hardState.commitIndex() && !hardState.log.contains(append.previousTerm, index)) {
      if (inStep && ownerWasInTouch) {
        graceEndNanos = env.nowNanos() + 3 * pace.roundTripNanos();
      }
      inStep = false;
      peers.send(ownerSite, new Message.Rejected(append.round, hardState.commitIndex()));
      return;
    }
    snapshotReceiver.abandon();
    long term = append.previousTerm;
    Entries entries = append.entries;
    for (int at = entries.start(); at < entries.end(); ) {
      Entry entry = received.moveTo(entries.bytes(), at);
      at += entry.size();
      store(++index, entry);
      term = entry.term();
    }
    applier.embargo.onReceived(ownerSite, index);
    verifiedIndex = Math.max(verifiedIndex, index);
    inStep = verifiedIndex >= append.commitIndex;
    // The owner sends only what is on its disk. So an entry of its own term is committed once it is
    // on ours, and we need not wait another round trip to be told.
    hardState.commit(term == hardState.term() ? index : Math.min(index, append.commitIndex));
    // A busy owner sends no empty appends, and would take a long flush here for our death.
    boolean overdue = env.nowNanos() - acceptedNanos >= pace.heartbeatNanos();
    if (entries.count() == 0 || verifiedIndex <= hardState.durableIndex() || overdue) {
      accept();
    }
  }

  void onChunk(Message.Chunk chunk) {
    Position position = chunk.base().position();
    if (!sharesOurHistory && !checkHistory(position)) {
      return;
    }
    if (wantsState) {
      // The state takes the place of the log, so it must hold all that we have acknowledged.
      if (position.index() >= hardState.log.lastIndex()) {
        snapshotReceiver.onChunk(ownerSite, chunk);
      }
    } else if (position.index() > hardState.commitIndex() && !hardState.log.contains(position)) {
      snapshotReceiver.onChunk(ownerSite, chunk);
    } else {
      verifiedIndex = Math.max(verifiedIndex, position.index());
      accept();
    }
  }

  /** It begins only with a log that is all the owner's, whose end the owner is sure to reach. */
  void setWantsState(boolean wanted) {
    boolean wants = wanted && (wantsState || verifiedIndex == hardState.log.lastIndex());
    if (wantsState && !wants) {
      accept(); // That ends the transfer.
    }
    wantsState = wants;
  }

  void onHistory(Message.History history) {
    if (history.lacksIt()) {
      env.onLeftBehind();
    } else {
      sharesOurHistory = true;
    }
  }

  void forward(Ticket proposal) {
    proposal.setDated(ownerClock.toPeer(proposal.bornNanos()));
    Forward forward = peers.usual.forward;
    forward.bornNanos = proposal.datedNanos();
    forward.entry.moveTo(proposal.entry());
    peers.send(ownerSite, forward);
  }

  /** Whether it was dated by an append that had waited, as in a pause, and so looked too old. */
  boolean wasMisdated(Ticket proposal) {
    return ownerClock.toPeer(proposal.bornNanos()) - proposal.datedNanos() > pace.heartbeatNanos();
  }

  void onFlushed() {
    // Beside a dead site, the owner's state reaches our last entry only once we acknowledge that.
    if (matchIndex() > acceptedIndex) {
      accept();
    }
  }

  void tick() {
    applier.trim(trimIndex, 0);
  }

  /** An owner of a later era did not have to ask us, so Raft does not promise that it has all. */
  private boolean checkHistory(Position ofOwner) {
    long committed = hardState.commitIndex();
    sharesOurHistory = ofOwner.index() >= committed && hardState.log.contains(ofOwner);
    if (!sharesOurHistory) {
      peers.send(ownerSite, new Message.CheckHistory(hardState.log.positionAt(committed)));
    }
    return sharesOurHistory;
  }

  private void store(long index, Entry entry) {
    if (index <= hardState.commitIndex()) {
      return;
    }
    if (index <= hardState.log.lastIndex()) {
      if (hardState.log.termAt(index) == entry.term()) {
        return;
      }
      env.count(Environment.Event.ENTRIES_OVERWRITTEN);
    }
    hardState.append(index, entry);
  }

  /** What we have applied is committed, so the owner of this term has it too, or is deposed. */
  private long matchIndex() {
    return Math.max(applier.appliedIndex(), Math.min(verifiedIndex, hardState.durableIndex()));
  }

  private void accept() {
    // The owner sends only a window beyond this index, and has committed those entries without us.
    if (inStep || !env.isLogTooLong()) {
      acceptedIndex = matchIndex();
    }
    acceptedNanos = env.nowNanos();
    long unapplied = Math.max(0, acceptedIndex - applier.appliedIndex());
    peers.send(
        ownerSite,
        peers.usual.accepted.set(acceptedIndex, unapplied, inStep ? env.fitness() : Fitness.UNFIT));
  }
}
