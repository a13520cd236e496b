package io.kestrel.raft;

import io.kestrel.codec.PeerClock;
import org.jspecify.annotations.Nullable;

/**
 * The quick way for two followers to replace an owner that both have lost. Each tells the other,
 * unasked, which stands for the pre-vote. The one that is less fit to own then votes for the other,
 * unasked too, as in a handover. If that comes to nothing, the {@link Election} follows.
 *
 * <p>It lasts for one owner's term, and decides only when to vote, so no promise rests on it.
 */
final class Takeover {
  /** The other follower's time, for what is sent behind the vote. */
  final PeerClock otherClock = new PeerClock();

  final int otherSite;
  private final int ownerSite;
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private Hearing hearing = Hearing.HEARD;
  private boolean resigned;

  /** Whether the owner has spoken since its link faded, as it can through the third site. */
  private boolean heardAnyway;

  private long heardNanos;

  private Message.@Nullable Orphaned ours;
  private Message.@Nullable Orphaned theirs;
  private long firstToldNanos;
  private long toldNanos;

  Takeover(int ownerSite, Environment env, Pace pace, HardState hardState, Peers peers) {
    this.ownerSite = ownerSite;
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    otherSite = peers.third(ownerSite);
  }

  void onOwnerHeard(long nanos) {
    heardAnyway = true;
    heardNanos = nanos;
  }

  void onResigned() {
    resigned = true;
  }

  void onOrphaned(Message.Orphaned word) {
    theirs = word;
    otherClock.observe(word.nanos(), env.nowNanos());
  }

  /** Tells the other follower if the owner is fading. Returns whether to vote for it now. */
  boolean proceed() {
    Hearing last = hearing;
    hearing = env.hearing(ownerSite);
    // A dead owner's last words can come late, after a repair or through the third site.
    heardAnyway &= last != Hearing.HEARD && env.nowNanos() - heardNanos < 2 * pace.heartbeatNanos();
    if (!resigned && (hearing == Hearing.HEARD || heardAnyway)) {
      ours = null;
      return false;
    }
    if (ours == null) {
      firstToldNanos = env.nowNanos();
    } else if (env.nowNanos() - firstToldNanos > pace.electionNanos()) {
      return false; // The other is gone too, or still has its owner.
    }
    if (ours == null || env.nowNanos() - toldNanos >= pace.heartbeatNanos() / 3) {
      toldNanos = env.nowNanos();
      ours = new Message.Orphaned(hardState.log.last(), env.fitness(), toldNanos);
      peers.send(otherSite, ours);
    }
    return (resigned || hearing == Hearing.LOST)
        && theirs != null
        && otherClock.heardWithin(pace.heartbeatNanos(), env.nowNanos())
        && theirs.last().reaches(hardState.log.last())
        && yields(ours, theirs);
  }

  /** Both sides judge by the same two messages, so that they do not vote for each other. */
  private boolean yields(Message.Orphaned own, Message.Orphaned other) {
    if (!own.last().equals(other.last())) {
      return other.last().reaches(own.last());
    }
    if (own.fitness() != other.fitness()) {
      return own.fitness() == Fitness.UNFIT || other.fitness() == Fitness.FIT;
    }
    return peers.rank(otherSite) < peers.rank(peers.self);
  }
}
