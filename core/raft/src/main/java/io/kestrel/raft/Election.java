package io.kestrel.raft;

/** Raft's election with pre-vote. Of three replicas, one other's vote is a majority. */
final class Election {
  private enum Stage {
    QUIET,
    SOUNDING,
    STANDING
  }

  private static final long NO_TERM = -1;

  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Recovery recovery;
  private final Founding founding;
  private Stage stage = Stage.QUIET;
  private long dueNanos;

  /** A round must outlast the round trip, or one that has given way would stand after all. */
  private long slowDueNanos;

  /** The term for which votes still count. One from a slow disk may come after we sound again. */
  private long standingTerm = NO_TERM;

  Election(
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Recovery recovery,
      Founding founding) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.recovery = recovery;
    this.founding = founding;
  }

  /** Puts the next election off. Sites stand in turn, so that votes seldom split. */
  void postpone(int ownerSite) {
    postpone(ownerSite, env.nowNanos());
  }

  void postpone(int ownerSite, long fromNanos) {
    stage = Stage.QUIET;
    standingTerm = NO_TERM;
    slowDueNanos = fromNanos;
    int turn = 0;
    for (int site : peers.sites) {
      if (site != ownerSite
          && (peers.rank(site) < peers.rank(peers.self) || env.fitness() == Fitness.UNFIT)) {
        turn++;
      }
    }
    dueNanos = fromNanos + pace.electionNanos() + turn * 3L * pace.roundTripNanos();
  }

  /**
   * The owner has said that it is gone, so only a {@link Takeover} and the turns are waited for.
   */
  void hasten(int ownerSite) {
    postpone(ownerSite);
    dueNanos -= pace.electionNanos() - 3 * pace.roundTripNanos() / 2;
  }

  /** An owner that has just lost its quorum has no silence to wait for, and no turn. */
  void soundAtOnce() {
    dueNanos = env.nowNanos();
  }

  /** A peer has its generation. Beside a suspended site, an election has waited for just that. */
  void onNewVoter() {
    if (stage != Stage.STANDING && hardState.excusedSite() != HardState.NOBODY) {
      soundAtOnce();
    }
  }

  void tick() {
    if (!hardState.isBallotDurable()) {
      // Nobody has heard our vote yet, so nobody is late.
      dueNanos += Math.max(0, env.nowNanos() + 2 * pace.roundTripNanos() - dueNanos);
    } else if (env.nowNanos() - dueNanos >= 0
        && (env.nowNanos() - slowDueNanos >= 0 || !hasOnlySlowLinks())) {
      sound();
    }
  }

  void onRequestVote(int site, Message.RequestVote canvass, boolean ownerAlive) {
    if (!founding.hasId()) {
      founding.drawId(); // Only a founder canvasses in term 0.
    } else if (!canvass.last().reaches(hardState.log.last())
        || !recovery.allowsVoteFor(canvass.last())
        || isPassedOver(site, canvass.last())) {
      // The first in line has a worse log, so we need not wait for our turn. One that already
      // stands is left alone: it may win the third vote, and we would unseat each other for ever.
      if (!canvass.binding() && !ownerAlive && stage == Stage.QUIET) {
        sound();
      }
    } else if (!canvass.binding()) {
      if (!ownerAlive) {
        if (stage == Stage.SOUNDING && yieldsTo(site, canvass.last())) {
          stage = Stage.QUIET; // For this round alone, since that site may never hear us.
        }
        peers.send(site, new Message.Vote(false, Position.START));
      }
    } else if (hardState.votedFor() == HardState.NOBODY) {
      hardState.vote(hardState.term(), site);
      postpone(HardState.NOBODY);
      peers.send(site, new Message.Vote(true, Position.START));
    }
  }

  /** Returns whether this replica has won the term. */
  boolean onVote(int site, Message.Vote vote) {
    if (!peers.counts(site) || isSuspended()) {
      return false;
    }
    if (!vote.binding()) {
      if (stage == Stage.SOUNDING) {
        hardState.vote(hardState.term() + 1, peers.self);
        standingTerm = hardState.term();
        canvass(Stage.STANDING);
      }
      return false;
    }
    if (hardState.votedFor() == HardState.NOBODY
        && mayStand()
        && hardState.log.last().reaches(vote.last())) {
      hardState.vote(hardState.term(), peers.self);
      return true;
    }
    return standingTerm == hardState.term()
        && hardState.votedFor() == peers.self
        && hardState.log.last().reaches(vote.last());
  }

  /** Whether this replica could both win a site's vote and give it one, with no more to check. */
  boolean canPairWith(int site) {
    return !hardState.hasRecoveryNote() && peers.counts(site) && mayStand();
  }

  /**
   * A suspended site that won would readmit itself on its own disk alone, while ours went on
   * excusing it. So it gets our vote only for a better log, which means that our disk has lost
   * data.
   */
  private boolean isPassedOver(int site, Position last) {
    return hardState.suspension.latest() == site && hardState.log.last().reaches(last);
  }

  /** Two that sound at once would grant each other, both stand, and split the vote. */
  private boolean yieldsTo(int site, Position last) {
    return !hardState.log.last().reaches(last) || peers.rank(site) < peers.rank(peers.self);
  }

  private void sound() {
    if (mayStand()) {
      founding.drawId();
      canvass(Stage.SOUNDING);
    } else {
      postpone(HardState.NOBODY);
    }
  }

  private boolean mayStand() {
    return recovery.allowsVoteFor(hardState.log.last())
        && !isSuspended()
        && (hardState.log.lastIndex() > 0 || env.isFounding());
  }

  /** A suspended replica still grants votes: its log may be older than its readmission. */
  private boolean isSuspended() {
    return hardState.suspension.latest() == peers.self
        && peers.sites.stream().noneMatch(hardState::isWaived);
  }

  private boolean hasOnlySlowLinks() {
    return peers.sites.stream().anyMatch(env::reachesSlowly)
        && peers.sites.stream().allMatch(site -> env.reachesSlowly(site) || !env.reaches(site));
  }

  private void canvass(Stage next) {
    stage = next;
    // A vote waits for two disks, so it is given longer than a sounding.
    long patience = next == Stage.STANDING ? pace.electionNanos() : 2 * pace.roundTripNanos();
    dueNanos = env.nowNanos() + patience + env.random().nextLong(2 * pace.roundTripNanos());
    slowDueNanos = dueNanos + pace.expiryNanos();
    peers.sendToBoth(new Message.RequestVote(next == Stage.STANDING, hardState.log.last()));
  }
}
