package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import java.util.Arrays;

/**
 * Makes a replica's disk dispensable before it is given up. Its log stands still, so that it is the
 * second copy of nothing new, while it asks both other sites how much they hold.
 */
final class Departure {

  final RollCall rollCall;
  private final Environment env;
  private final Pace pace;
  private final HardState hardState;
  private final Peers peers;
  private final long[] keptIndexes = new long[SITES];
  private boolean underWay;
  private long askedNanos;

  Departure(Environment env, Pace pace, HardState hardState, Peers peers) {
    this.env = env;
    this.pace = pace;
    this.hardState = hardState;
    this.peers = peers;
    rollCall = new RollCall(env, pace, hardState, peers);
  }

  /** While it is, the replica takes no entry, gives no vote and does not stand. */
  boolean isUnderWay() {
    return underWay;
  }

  void setUnderWay(boolean departing) {
    underWay = departing;
    askedNanos = env.nowNanos() - pace.heartbeatNanos();
    Arrays.fill(keptIndexes, 0);
  }

  /** It goes on asking, since the answer also tells it of a successor's generation. */
  void ask() {
    if (env.nowNanos() - askedNanos >= pace.heartbeatNanos()) {
      askedNanos = env.nowNanos();
      peers.sendToBoth(new Message.Departing());
    }
  }

  void onKept(int site, Message.Kept kept) {
    keptIndexes[site] = kept.index();
    rollCall.onKept(site);
  }

  void onNewGeneration(int site) {
    keptIndexes[site] = 0;
  }

  /** Whether both other disks hold every committed entry that this replica has acknowledged. */
  boolean isCovered() {
    return underWay
        && peers.sites.stream().allMatch(site -> keptIndexes[site] >= hardState.log.lastIndex());
  }
}
