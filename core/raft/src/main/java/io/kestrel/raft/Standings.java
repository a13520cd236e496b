package io.kestrel.raft;

import static io.kestrel.codec.Invariant.check;

import org.jspecify.annotations.Nullable;

/**
 * Holds a replica's {@link Standing}, and moves it from one to the next.
 *
 * @param <R> the result of a command
 */
final class Standings<R> {
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Proposals<R> proposals;
  private final Queries queries;
  private final Applier<R> applier;
  private final SnapshotReceiver snapshotReceiver;
  private final Silence silence;
  private final Election election;
  private Standing current = Standing.LOOKING;

  Standings(
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Proposals<R> proposals,
      Queries queries,
      Applier<R> applier,
      SnapshotReceiver snapshotReceiver,
      Silence silence,
      Election election) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.proposals = proposals;
    this.queries = queries;
    this.applier = applier;
    this.snapshotReceiver = snapshotReceiver;
    this.silence = silence;
    this.election = election;
  }

  Standing current() {
    return current;
  }

  /** The owner's site, or nobody if none has been heard lately. */
  int owner() {
    if (current instanceof Follower follower) {
      return follower.ownerClock.heardWithin(pace.electionNanos(), env.nowNanos())
          ? follower.ownerSite
          : HardState.NOBODY;
    }
    return current instanceof Leader ? peers.self : HardState.NOBODY;
  }

  /** The owner of this term has been heard, at this time. */
  Follower follow(int site, long nanos) {
    election.postpone(site, nanos);
    if (current instanceof Follower follower) {
      check(follower.ownerSite == site, "one owner in a term");
      follower.takeover.onOwnerHeard(nanos);
      return follower;
    }
    check(!(current instanceof Leader), "one owner in a term");
    var follower = new Follower(site, env, pace, hardState, peers, applier, snapshotReceiver);
    current = follower;
    return follower;
  }

  void onVote(int site, Message.Vote vote) {
    if (current instanceof Leader || snapshotReceiver.isComplete()) {
      return;
    }
    long term = hardState.term();
    if (election.onVote(site, vote)) {
      env.count(Environment.Event.ELECTION_WON);
      leave();
      var leader = new Leader(env, pace, hardState, peers, applier, silence);
      current = leader;
      leader.feed(site).startAt(vote.last());
      proposals.carryInto(
          hardState.term(),
          proposal ->
              leader.canAdopt(proposal.id(), proposal.bornNanos(), applier.appliedIndex())
                  && leader.order(proposal.entry(), proposal.bornNanos()));
    } else if (hardState.term() > term) {
      forgetOwner(Standing.LOOKING);
    }
  }

  void onResigned(int site) {
    if (current instanceof Follower follower && !snapshotReceiver.isComplete()) {
      forgetOwner(new Standing.Orphan(follower.takeover));
      election.hasten(site);
      follower.takeover.onResigned();
      tryTakeover();
    }
  }

  void onOrphaned(int site, Message.Orphaned word) {
    Takeover takeover = takeover();
    if (takeover != null && takeover.otherSite == site) {
      takeover.onOrphaned(word);
      tryTakeover();
    }
  }

  /** Votes for the other follower if it is time to, and sends it all that waits. */
  void tryTakeover() {
    Takeover takeover = takeover();
    if (takeover == null
        || snapshotReceiver.isComplete()
        || !election.canPairWith(takeover.otherSite)
        || !takeover.proceed()) {
      return;
    }
    env.count(Environment.Event.TAKEOVER);
    int site = takeover.otherSite;
    hardState.vote(hardState.term() + 1, site);
    leave();
    peers.send(site, new Message.Vote(true, hardState.log.last()));
    proposals.carryInto(
        hardState.term(),
        proposal -> {
          long bornNanos = takeover.otherClock.toPeer(proposal.bornNanos());
          peers.send(
              site, new Message.Carried(applier.appliedIndex(), bornNanos, proposal.entry()));
          return true;
        });
    if (queries.needsProbe()) {
      peers.send(site, queries.probe(0));
    }
  }

  void onNewGeneration(int site) {
    if (current instanceof Leader leader) {
      leader.feed(site).forget();
    } else if (current instanceof Follower follower && follower.ownerSite == site) {
      forgetOwner(Standing.LOOKING);
    }
  }

  void leave() {
    election.postpone(HardState.NOBODY);
    if (current instanceof Leader leader) {
      leader.close();
      if (!leader.hasQuorum()) {
        election.soundAtOnce();
      }
    }
    forgetOwner(Standing.LOOKING);
  }

  private void forgetOwner(Standing next) {
    current = next;
    snapshotReceiver.abandon();
    queries.restart();
  }

  private @Nullable Takeover takeover() {
    return switch (current) {
      case Follower follower -> follower.takeover;
      case Standing.Orphan orphan -> orphan.takeover();
      case Leader _, Standing.Looking _ -> null;
    };
  }
}
