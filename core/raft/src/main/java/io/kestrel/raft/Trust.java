package io.kestrel.raft;

import static io.kestrel.raft.HardState.NOBODY;

import org.jspecify.annotations.Nullable;

/**
 * When a {@link Recovery} may do without a silent site, because the operator vouches that no disk
 * is an image. Two whole disks are a majority, as they are after a restart. While the third site
 * answers, nothing rests on that word. See journal/trusted-disks.md.
 */
final class Trust {
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final Silence silence;
  private boolean hasAReport;
  private long firstReportNanos;

  Trust(Environment env, Pace pace, HardState hardState, Peers peers, Silence silence) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    this.silence = silence;
  }

  boolean seemsWhole() {
    return hardState.seemsWhole() && !(hardState.hasRecoveryNote() && env.doubt().isLoss());
  }

  boolean holds() {
    return hardState.hasRecoveryNote() && env.trustsDisks() && seemsWhole();
  }

  void onReport() {
    if (!hasAReport) {
      hasAReport = true;
      firstReportNanos = env.nowNanos();
    }
  }

  /** Whether a site has had its time to report, and the third site's report is enough. */
  boolean excuses(int site, Message.@Nullable Report ofThird) {
    return isEnough(peers.third(site), ofThird)
        && env.nowNanos() - firstReportNanos >= pace.expiryNanos();
  }

  /** The same for a site that has reported, and then fallen silent. */
  boolean hasLost(int site, Message.@Nullable Report ofThird) {
    return isEnough(peers.third(site), ofThird) && silence.hasLasted(site, pace.expiryNanos());
  }

  /** A peer that was suspended or waived need not know of a successor to this replica. */
  private boolean isEnough(int peer, Message.@Nullable Report report) {
    int uncounted = hardState.uncountedSite();
    return holds()
        && report != null
        && report.seemsWhole()
        && (uncounted == NOBODY || uncounted == peers.third(peer))
        && !hardState.isWaived(peer);
  }
}
