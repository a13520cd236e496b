package io.kestrel.simulator.cluster;

import io.kestrel.node.Shard;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.procedure.PartitionLog;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.store.Memory;
import java.lang.reflect.Field;
import java.util.Objects;
import java.util.Optional;

/** Reaches into a shard's memory, for which the product has no door. */
final class Insides {
  private Insides() {}

  static Optional<PartitionState> stateOf(Shard shard, int partition) {
    return partOf(shard, partition, "machine").map(one -> ((PartitionMachine) one).state());
  }

  static Optional<Lane> laneOf(Shard shard, int partition) {
    return partOf(shard, partition, "lane").map(Lane.class::cast);
  }

  static Optional<PartitionLog> logOf(Shard shard, int partition) {
    return partOf(shard, partition, "log").map(PartitionLog.class::cast);
  }

  static Memory memoryOf(Shard shard) {
    return (Memory) field(field(shard, "services"), "memory");
  }

  private static Optional<Object> partOf(Shard shard, int partition, String name) {
    var hosted = (Object[]) field(field(shard, "services"), "hostedById");
    return Optional.ofNullable(hosted[partition]).map(replica -> field(replica, name));
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return Objects.requireNonNull(field.get(owner));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
