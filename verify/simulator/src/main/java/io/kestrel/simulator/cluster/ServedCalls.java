package io.kestrel.simulator.cluster;

import io.kestrel.codec.Endpoint;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;

/** What the callers' own requests and answers show of each replica's keys. */
final class ServedCalls {
  /** A write may take effect this long after it has reached a shard. */
  private static final long WRITE_NANOS = 5 * World.SECOND;

  private record Replica(Endpoint shard, int partition) {}

  private final Map<Integer, Long> writtenNanos = new HashMap<>();
  private final Map<Replica, Long> currentNanos = new HashMap<>();

  void onWrite(int partition, long nanos) {
    writtenNanos.put(partition, nanos);
  }

  /** It has served an SRR that came at this time, so it had all that was acknowledged before. */
  void onCurrent(Endpoint shard, int partition, long nanos) {
    currentNanos.merge(new Replica(shard, partition), nanos, Math::max);
  }

  boolean wasCurrentSince(Endpoint shard, int partition, long nanos) {
    return currentNanos.getOrDefault(new Replica(shard, partition), 0L) > nanos;
  }

  boolean mayHaveMissedAWrite(Endpoint shard, int partition) {
    Long written = writtenNanos.get(partition);
    return written != null
        && written + WRITE_NANOS > currentNanos.getOrDefault(new Replica(shard, partition), 0L);
  }
}
