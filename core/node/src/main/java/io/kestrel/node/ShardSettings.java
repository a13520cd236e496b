package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.util.function.BooleanSupplier;

/**
 * What a shard is told when it starts.
 *
 * @param creating whether the operator is still creating the cluster. Any later, a replica that
 *     begins empty would found its partition again
 * @param release a new cluster starts at its level
 */
public record ShardSettings(
    Endpoint self,
    Topology topology,
    Timings timings,
    BooleanSupplier creating,
    Tuning tuning,
    Release release) {
  boolean founding() {
    return creating.getAsBoolean();
  }
}
