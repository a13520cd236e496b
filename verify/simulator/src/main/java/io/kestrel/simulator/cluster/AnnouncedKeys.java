package io.kestrel.simulator.cluster;

import io.kestrel.codec.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The last change of keys that each shard has ever announced for each partition. */
final class AnnouncedKeys {
  private final Map<Integer, Map<Endpoint, Long>> indexes = new HashMap<>();

  void note(Endpoint shard, int partition, long index) {
    indexes.computeIfAbsent(partition, _ -> new HashMap<>()).merge(shard, index, Math::max);
  }

  boolean lacksASiblings(Endpoint shard, int partition) {
    return ahead(shard, partition).anyMatch(other -> other.site() == shard.site());
  }

  boolean lacksAny(Endpoint shard, int partition) {
    return ahead(shard, partition).findAny().isPresent();
  }

  private Stream<Endpoint> ahead(Endpoint shard, int partition) {
    Map<Endpoint, Long> all = indexes.getOrDefault(partition, Map.of());
    long own = all.getOrDefault(shard, 0L);
    return all.keySet().stream().filter(other -> all.getOrDefault(other, 0L) > own);
  }
}
