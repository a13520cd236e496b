package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;

/**
 * What a shard is told when it starts.
 *
 * @param founding whether the operator is creating the cluster; harmless on a node that has data
 * @param release a new cluster starts at its level
 */
public record ShardSettings(
    Endpoint self,
    Topology topology,
    Timings timings,
    boolean founding,
    Tuning tuning,
    Release release) {
  public ShardSettings(
      Endpoint self, Topology topology, Timings timings, boolean founding, Tuning tuning) {
    this(self, topology, timings, founding, tuning, Release.CURRENT);
  }
}
