package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Level;
import java.util.Arrays;

/** How long each peer has gone unheard, whoever owned the partition meanwhile. */
final class Silence {
  private final Environment env;
  private final Pace pace;
  private final Peers peers;
  private final long[] heardNanos = new long[SITES];

  /** The same, but a peer that can store nothing is as good as silent. */
  private final long[] ableNanos = new long[SITES];

  private final long[] departingNanos = new long[SITES];
  private final AbsenceRecord[] records = new AbsenceRecord[SITES];
  private long tickNanos;
  private long toldNanos;

  Silence(Environment env, Pace pace, Peers peers) {
    this.pace = pace;
    this.env = env;
    this.peers = peers;
    Arrays.setAll(records, _ -> new AbsenceRecord(pace.suspendNanos(), pace.suspendNanos() / 2));
  }

  /** What came before this run is unknown, and does not count as silence. */
  void start() {
    Arrays.fill(heardNanos, env.nowNanos());
    Arrays.fill(ableNanos, env.nowNanos());
    Arrays.fill(departingNanos, env.nowNanos() - pace.electionNanos());
    toldNanos = env.nowNanos();
    tickNanos = env.nowNanos();
  }

  /** A replica that waits for its successor stores nothing either. */
  void onDeparting(int site) {
    departingNanos[site] = env.nowNanos();
  }

  /** A replica that only asks stores nothing. Without a direct link, nothing else shows that. */
  void onMessage(int site, Message message) {
    if (message instanceof Message.Ask) {
      heardNanos[site] = env.nowNanos();
    } else {
      onHeard(site, env.nowNanos());
    }
  }

  void onHeard(int site, long nanos) {
    heardNanos[site] = nanos;
    if (!env.isDisabled(site) && nanos - departingNanos[site] > pace.electionNanos() / 2) {
      ableNanos[site] = nanos;
    }
  }

  /** Two followers have nothing to say to each other, so the link between them stands in. */
  void tick() {
    for (int site : peers.sites) {
      if (env.reaches(site)) {
        onHeard(site, env.nowNanos());
      }
    }
    long nanos = Math.min(env.nowNanos() - tickNanos, pace.electionNanos());
    tickNanos = env.nowNanos();
    for (int site : peers.sites) {
      record(site, nanos);
    }
  }

  /** A silence counts only beside the third site, since we may be the one that is cut off. */
  private void record(int site, long nanos) {
    if (unableNanos(site) < pace.electionNanos()) {
      records[site].addPresent(nanos);
    } else if (unableNanos(peers.third(site)) < pace.electionNanos()) {
      if (env.isOrderedSuspended(site) || unableNanos(site) >= pace.suspendNanos()) {
        records[site].addAbsent(pace.suspendNanos());
      } else if (unableNanos(site) >= pace.expiryNanos()) {
        records[site].addAbsent(nanos); // A shorter gap fails no change of keys.
      }
    }
  }

  private long unableNanos(int site) {
    return env.nowNanos() - ableNanos[site];
  }

  /** Each readmission of a site that comes and goes would hold up changes of keys again. */
  boolean isOnProbation(int site) {
    return records[site].flapsWithin(pace.suspendNanos() / 6) && env.level().atLeast(Level.V9);
  }

  /** A follower tells its owner once the third site has been silent for long enough to suspend. */
  void tellOwner(int ownerSite) {
    if (warrantsSuspension(peers.third(ownerSite))
        && env.nowNanos() - toldNanos >= pace.roundTripNanos()) {
      toldNanos = env.nowNanos();
      peers.send(ownerSite, new Message.Missing());
    }
  }

  boolean warrantsSuspension(int site) {
    long unableNanos = unableNanos(site);
    return unableNanos >= pace.suspendNanos()
        || (unableNanos >= pace.soonestSuspensionNanos()
            && records[site].isFull()
            && env.level().atLeast(Level.V9))
        || (unableNanos >= pace.electionNanos() && env.hasWithdrawn(site));
  }

  boolean hasLasted(int site, long nanos) {
    return env.nowNanos() - heardNanos[site] >= nanos;
  }
}
