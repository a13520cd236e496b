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
    long linkBytes,
    int nodeIdStep) {

  /** A few dozen calls fill such a link. */
  public static final long NARROW_LINK_BYTES = 8 << 10;

  public Shape(
      int partitions,
      int nodesPerSite,
      int shardsPerNode,
      int agentsPerSite,
      long oneWayNanos,
      long jitterNanos,
      Tuning tuning,
      long segmentBytes,
      long linkBytes) {
    this(
        partitions,
        nodesPerSite,
        shardsPerNode,
        agentsPerSite,
        oneWayNanos,
        jitterNanos,
        tuning,
        segmentBytes,
        linkBytes,
        1);
  }

  /** The id of a site's first, second or later node. */
  int nodeId(int number) {
    return 1 + (number - 1) * nodeIdStep;
  }

  /** Whether its run also has slow links, and damage at the ends of logs. */
  public boolean isRough() {
    return nodeIdStep > 1;
  }

  /** Whether its sites give a node up within a run's length. */
  public boolean losesNodes() {
    return !tuning.patience().equals(Patience.DEFAULT);
  }
}
