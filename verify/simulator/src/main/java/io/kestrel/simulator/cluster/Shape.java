package io.kestrel.simulator.cluster;

import io.kestrel.node.Tuning;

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
    long linkBytes) {}
