package io.kestrel.raft;

import static io.kestrel.raft.HardState.NOBODY;

import java.util.List;

/** An owner's watch on its followers: it suspends a silent one, and readmits one that answers. */
final class Attendance {
  private final Leader leader;
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Silence silence;
  private long toldNanos;

  Attendance(
      Leader leader,
      Environment env,
      Pace pace,
      HardState hardState,
      Peers peers,
      Silence silence) {
    this.leader = leader;
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.silence = silence;
    toldNanos = env.nowNanos() - pace.roundTripNanos();
  }

  void tick() {
    int suspended = hardState.suspension.latest();
    if (suspended == NOBODY) {
      return;
    }
    if (suspended == peers.self || peers.counts(suspended)) {
      readmit(); // Its place is needed: the operator has waived one of the other two.
    } else if (leader.feed(suspended).isInTouch()
        && env.nowNanos() - toldNanos >= pace.roundTripNanos()) {
      toldNanos = env.nowNanos();
      peers.send(suspended, new Message.Generations(hardState.generations()));
    }
  }

  /**
   * A suspended site has missed recoveries, and must not count while it would believe a process
   * that one of them replaced. It need not have caught up: it is then a follower that lags.
   */
  void onGenerations(int site, List<Long> stored) {
    if (site == hardState.suspension.latest()
        && stored.equals(hardState.generations())
        && !env.isDisabled(site)
        && !silence.isOnProbation(site)
        && mayChange(site)) {
      readmit();
    }
  }

  /** Whether a site has been unable to store anything for long enough to be suspended. */
  boolean isLongUnable(int site) {
    return silence.warrantsSuspension(site);
  }

  /**
   * Our own silence proves nothing, since we may have been the one that was cut off. A follower
   * that is held back could never commit the suspension, and the other would no longer count.
   */
  void onMissedByFollower(int site) {
    if (hardState.suspension.latest() == NOBODY
        && silence.warrantsSuspension(site)
        && !leader.feed(peers.third(site)).isHeldBack()
        && mayChange(site)) {
      env.count(Environment.Event.SITE_SUSPENDED);
      append(Suspension.suspend(hardState.term(), site));
    }
  }

  /** One change at a time, and only one that the third site can be expected to commit. */
  private boolean mayChange(int site) {
    return leader.isEstablished()
        && hardState.suspension.isSettled(hardState.commitIndex())
        && leader.feed(peers.third(site)).isInTouch();
  }

  private void readmit() {
    env.count(Environment.Event.SITE_READMITTED);
    append(Suspension.readmit(hardState.term()));
  }

  private void append(Entry entry) {
    hardState.append(hardState.log.lastIndex() + 1, entry);
  }
}
