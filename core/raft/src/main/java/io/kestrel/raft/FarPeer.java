package io.kestrel.raft;

/**
 * The word of a peer that is heard only through the third site, that it has finished its recovery.
 *
 * <p>It holds for one term and one generation. Committed entries are lost only by an election, so a
 * word that comes late cannot vouch for a log that has lost some since.
 */
final class FarPeer {
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private int site = HardState.NOBODY;
  private long term;
  private long generation;
  private long heardNanos;
  private long toldNanos;

  FarPeer(Environment env, Pace pace, HardState hardState, Peers peers) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    toldNanos = env.nowNanos();
  }

  void tell() {
    if (hardState.hasRecoveryNote() || env.nowNanos() - toldNanos < pace.heartbeatNanos()) {
      return;
    }
    toldNanos = env.nowNanos();
    for (int peer : peers.sites) {
      if (!env.reaches(peer) && env.reaches(peers.third(peer))) {
        peers.send(peer, new Message.Recovered());
      }
    }
  }

  void onRecovered(int from) {
    site = from;
    term = hardState.term();
    generation = hardState.generation(from);
    heardNanos = env.nowNanos();
  }

  boolean hasRecovered() {
    return site != HardState.NOBODY
        && term == hardState.term()
        && generation == hardState.generation(site)
        && env.nowNanos() - heardNanos < pace.electionNanos();
  }
}
