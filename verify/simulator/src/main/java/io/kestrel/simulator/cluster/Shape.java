package io.kestrel.simulator.cluster;

import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;

/**
 * How a cluster is built.
 *
 * @param segmentBytes the size of a segment of the write-ahead log
 * @param linkBytes a link with more than this undelivered is not writable
 */
public record Shape(
    int partitions,
    int nodesPerSite,
    int shardsPerNode,
    int agentsPerSite,
    long oneWayNanos,
    long jitterNanos,
    Tuning tuning,
    long segmentBytes,
    long linkBytes) {
  /** Whether its sites give a node up within a run's length. */
  public boolean losesNodes() {
    return !tuning.patience().equals(Patience.DEFAULT);
  }
}
