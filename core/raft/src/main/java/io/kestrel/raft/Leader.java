package io.kestrel.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One term as the owner: orders proposals, feeds both followers, and hands over. */
final class Leader implements Standing {
  final Attendance attendance;
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Applier<?> applier;
  private final Progress first;
  private final Progress second;
  private final long openingIndex;

  /** Spreads the return of many partitions to one site over time. */
  private final long settleNanos;

  private @Nullable Progress successor;
  private long handoverNanos;

  Leader(
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Applier<?> applier,
      Silence silence) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.applier = applier;
    settleNanos = pace.settleNanos() + env.random().nextLong(pace.settleNanos() + 1);
    first = new Progress(peers.sites.get(0), this, env, pace, hardState, peers, applier);
    second = new Progress(peers.sites.get(1), this, env, pace, hardState, peers, applier);
    openingIndex = hardState.log.lastIndex() + 1;
    hardState.append(openingIndex, new Entry(hardState.term(), 0, false, new byte[0]));
    attendance = new Attendance(this, env, pace, hardState, peers, silence);
    attendance.tick();
  }

  Progress feed(int site) {
    return site == first.site ? first : second;
  }

  /**
   * Appends a proposal's entry, or returns false to decline it. During a handover it is dropped
   * instead: its proposer tries again when the next term opens.
   */
  boolean order(Entry entry, long bornNanos) {
    if (!admits(bornNanos)) {
      return false;
    }
    if (successor == null) {
      hardState.order(entry, applier.machine, bornNanos);
    }
    return true;
  }

  /** Whether a proposal of an earlier term can be ordered: the log after an index lacks it. */
  boolean canAdopt(long proposalId, long bornNanos, long afterIndex) {
    if (afterIndex < hardState.log.baseIndex() || !admits(bornNanos)) {
      return false;
    }
    for (long index = afterIndex + 1; index < openingIndex; index++) {
      if (hardState.log.get(index).proposalId() == proposalId) {
        return false;
      }
    }
    return true;
  }

  /**
   * How far a query must apply. A follower may have acknowledged any entry that we sent, so our
   * commit index is not enough.
   */
  long readIndex() {
    return Math.max(openingIndex, hardState.durableIndex());
  }

  /** Whether it has committed in its term, and is not handing over. */
  boolean isEstablished() {
    return hardState.commitIndex() >= openingIndex && successor == null;
  }

  long everywhereIndex() {
    return Math.min(applier.appliedIndex(), Math.min(awaitedIndex(first), awaitedIndex(second)));
  }

  /** A hung disk goes on answering, long after its suspension. */
  private long awaitedIndex(Progress feed) {
    boolean awaited =
        feed.isInTouch() && !(feed.site == hardState.excusedSite() && env.isDisabled(feed.site));
    return awaited ? feed.matchIndex() : Long.MAX_VALUE;
  }

  long lagEntries() {
    return hardState.commitIndex() - Math.min(first.matchIndex(), second.matchIndex());
  }

  int outrunSites() {
    return (first.isOutrun() ? 1 << first.site : 0) | (second.isOutrun() ? 1 << second.site : 0);
  }

  void onAccepted(int site, Accepted accepted) {
    feed(site).onAccepted(accepted);
    // Raft section 5.4.2: only an entry of this term is committed by counting.
    if (accepted.matchIndex >= openingIndex) {
      hardState.commit(accepted.matchIndex);
    }
  }

  void onForward(int site, Forward forward) {
    long id = forward.entry.proposalId();
    SeenForwards seen = feed(site).forwards;
    if (seen.add(id) && !order(forward.entry, forward.bornNanos)) {
      seen.onDeclined(id);
    }
    if (seen.wasDeclined(id)) { // Also for a repeat: the first refusal may have been lost.
      peers.send(site, new Message.Declined(id, env.nowNanos()));
    }
  }

  /** A follower that is away is left out, since the other would have to relay its probes. */
  void ask(Probe probe) {
    if (first.makesMajority() || !second.makesMajority()) {
      peers.send(first.site, probe);
    }
    if (second.makesMajority() || !first.makesMajority()) {
      peers.send(second.site, probe);
    }
  }

  void onFlushed() {
    first.stream();
    second.stream();
  }

  boolean hasQuorum() {
    return first.makesMajority() || second.makesMajority();
  }

  /** Returns false when this term as the owner is over. */
  boolean tick() {
    if (!hasQuorum()) {
      env.count(Environment.Event.QUORUM_LOST);
      peers.dropHeld(); // Late heartbeats would put the next election off.

      return false;
    }
    // A handover waits for our disk twice. Two fit followers can elect an owner without it.
    if (env.isStalled()
        ? haveBothBeenFitFor(0)
        : env.isTooSlowToOwn() && haveBothBeenFitFor(settleNanos)) {
      env.count(Environment.Event.RESIGNATION);
      peers.sendToBoth(new Message.Resigned());
      return false;
    }
    first.tick();
    second.tick();
    trim();
    if (successor == null) {
      attendance.tick();
      successor = chooseSuccessor();
      handoverNanos = env.nowNanos();
    }
    return successor == null || !handOver(successor);
  }

  void close() {
    first.close();
    second.close();
  }

  private void trim() {
    long firstIndex = first.trimIndex();
    long secondIndex = second.trimIndex();
    applier.trim(
        Math.min(firstIndex, secondIndex) - pace.spareEntries(),
        Math.max(first.catchUp.keptBytes(), second.catchUp.keptBytes()));
    first.onTrimmed(firstIndex);
    second.onTrimmed(secondIndex);
  }

  private boolean admits(long bornNanos) {
    return hardState.log.lastIndex() - hardState.commitIndex() < pace.windowEntries()
        && env.nowNanos() - bornNanos <= pace.expiryNanos();
  }

  private boolean haveBothBeenFitFor(long nanos) {
    return first.hasBeenFitFor(nanos) && second.hasBeenFitFor(nanos);
  }

  private @Nullable Progress chooseSuccessor() {
    boolean fit = env.fitness() != Fitness.UNFIT;

    boolean stays = fit && !env.yieldsOwnership();
    long provenNanos = stays ? settleNanos : pace.electionNanos();
    Progress best = null;
    for (Progress feed : List.of(first, second)) {
      int rank = peers.rank(feed.site);
      if (feed.hasBeenFitFor(fit ? provenNanos : 0)
          && (!stays || rank < peers.rank(peers.self))
          && (best == null || rank < peers.rank(best.site))) {
        best = feed;
      }
    }
    return best;
  }

  /** Votes for the successor right behind our last entry, which saves it the election. */
  private boolean handOver(Progress to) {
    // A successor that lacks our last entries cannot use the vote, and they wait for our disk.
    long patienceNanos = env.isStalled() ? pace.expiryNanos() : pace.electionNanos() / 2;
    if (!to.hasBeenSentAll() && env.nowNanos() - handoverNanos < patienceNanos) {
      return false;
    }
    env.count(Environment.Event.HANDOVER);
    hardState.vote(hardState.term() + 1, to.site);
    peers.send(to.site, new Message.Vote(true, hardState.log.last()));
    return true;
  }
}
