package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import java.util.Arrays;

/** How long each peer has gone unheard, by this replica and by the partition's owners. */
final class Silence {
  private final Environment env;
  private final Pace pace;
  private final Peers peers;
  private final long[] heardNanos = new long[SITES];
  private int missedSite = HardState.NOBODY;
  private long firstMissedNanos;
  private long lastMissedNanos;

  Silence(Environment env, Pace pace, Peers peers) {
    this.pace = pace;
    this.env = env;
    this.peers = peers;
  }

  /** What came before this run is unknown, and does not count as silence. */
  void start() {
    Arrays.fill(heardNanos, env.nowNanos());
  }

  void onHeard(int site) {
    heardNanos[site] = env.nowNanos();
  }

  /** Two followers have nothing to say to each other, so the link between them stands in. */
  void tick() {
    for (int site : peers.sites) {
      if (env.reaches(site)) {
        onHeard(site);
      }
    }
  }

  /** An owner, this replica or its own, is in touch with one follower and not with this one. */
  void onMissed(int site) {
    // The gap leaves time for a change of owner.
    if (site != missedSite || env.nowNanos() - lastMissedNanos > 5 * pace.electionNanos()) {
      missedSite = site;
      firstMissedNanos = env.nowNanos() - pace.electionNanos();
    }
    lastMissedNanos = env.nowNanos();
  }

  /** Our own silence proves nothing: we may have been the one that was cut off. */
  boolean hasBeenMissedFor(int site, long nanos) {
    return site == missedSite
        && env.nowNanos() - firstMissedNanos >= nanos
        && hasLasted(site, nanos);
  }

  boolean hasLasted(int site, long nanos) {
    return env.nowNanos() - heardNanos[site] >= nanos;
  }
}
