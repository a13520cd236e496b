package io.kestrel.raft;

/**
 * Finds out whether either other site has given this replica's place to a successor that then gave
 * up. A follower would not say so until its owner was lost. The replica renames its generation
 * first: a request that is still on its way names the old one, so a site that has answered refuses
 * it.
 */
final class RollCall {
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private int awaitedSites;
  private long askedNanos;

  RollCall(Environment env, Pace pace, HardState hardState, Peers peers) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
  }

  void begin() {
    peers.sites.forEach(site -> awaitedSites |= 1 << site);
    if (!hardState.hasRecoveryNote()) { // A recovery takes a new one anyway.
      hardState.setGeneration(peers.self, Generation.renamed(hardState.generation(peers.self)));
    }
    askedNanos = env.nowNanos() - pace.heartbeatNanos();
  }

  boolean isOpen() {
    return awaitedSites != 0;
  }

  /** Whether a site has answered without which no successor can go on. */
  boolean hasAnAnswer() {
    return peers.sites.stream()
        .anyMatch(site -> (awaitedSites & 1 << site) == 0 && peers.counts(site));
  }

  /** It puts the question of a {@link Departure}, which only our present generation may ask. */
  void tick() {
    int excused = hardState.excusedSite();
    if (excused != HardState.NOBODY
        && awaitedSites == 1 << excused
        && !hardState.hasRecoveryNote()) {
      // No successor can go on without the site that has answered. This passes its unseen tries.
      awaitedSites = 0;
      hardState.setGeneration(
          peers.self, Generation.pastUnseenTries(hardState.generation(peers.self)));
      peers.sendToBoth(new Message.Outdated());
    }
    if (isOpen() && env.nowNanos() - askedNanos >= pace.heartbeatNanos()) {
      askedNanos = env.nowNanos();
      for (int site : peers.sites) {
        if ((awaitedSites & 1 << site) != 0) {
          peers.send(site, new Message.Departing());
        }
      }
    }
  }

  void onKept(int site) {
    awaitedSites &= ~(1 << site);
  }
}
