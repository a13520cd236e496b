package io.kestrel.simulator.traffic;

import io.kestrel.check.Event;
import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.World;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The stated limits under which one AIR may fail in a split. */
final class SplitLimits {
  /** A lane keeps this many epochs for restarts. */
  private static final int SAFE_RESTARTS = 3;

  /** Time for a refusal to reach its MME. */
  private static final long REFUSAL_NANOS = 100 * World.MS;

  private final Tuning tuning;
  private final long[] spentSeqs;
  private final int[] restarts = new int[Endpoint.SITES];
  private @Nullable Cluster cluster;

  SplitLimits(int subscribers, Tuning tuning) {
    this.tuning = tuning;
    spentSeqs = new long[subscribers];
  }

  void onSeqsSpent(int subscriber, long seqs) {
    spentSeqs[subscriber] += seqs;
  }

  void onRestart(int site) {
    restarts[site]++;
  }

  void watch(Cluster watched) {
    cluster = watched;
  }

  boolean excuse(Event.Sent air, int resultCode, long nowNanos) {
    if (isHitByABug(air)) {
      return true;
    } else if (resultCode == Result.TOO_BUSY.code()) {
      return false;
    }
    // An AIR that fails over spends its SEQs twice.
    boolean outOfRoom =
        2 * spentSeqs[air.subject()] >= tuning.windowSeqs() || restarts[air.site()] > SAFE_RESTARTS;
    return (outOfRoom && tuning.windowSeqs() < Tuning.DEFAULT.windowSeqs())
        || (resultCode == Result.AUTHENTICATION_DATA_UNAVAILABLE.code()
            && (asksForKeys(air) || wasShed(air, nowNanos)));
  }

  private boolean isHitByABug(Event.Sent air) {
    if (cluster == null) {
      return false;
    }
    Topology topology = cluster.topology();
    long imsi = TestSubscribers.packedImsi(air.subject());
    LongPredicate isNeighbour = key -> topology.partitionOf(key) == topology.partitionOf(imsi);
    return cluster.bugs().excusesAnAir(air.site(), imsi, isNeighbour, air.nanos());
  }

  /** A replica behind slow links sends its AIRs on, and a full link is an overload. */
  private boolean wasShed(Event.Sent air, long nowNanos) {
    return cluster != null
        && cluster.wasCongestedSince(air.site(), Math.max(air.nanos(), nowNanos - REFUSAL_NANOS));
  }

  /** Whether the subscriber's own node has just come back from a long freeze or absence. */
  private boolean asksForKeys(Event.Sent air) {
    if (cluster == null) {
      return false;
    }
    int partition = cluster.topology().partitionOf(TestSubscribers.packedImsi(air.subject()));
    NodeHost node = cluster.holder(air.site(), partition);
    return node.isUp() && node.process().absences().ranSinceItsWaitNanos() < REFUSAL_NANOS;
  }
}
