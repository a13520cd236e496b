package io.kestrel.node;

import io.kestrel.codec.Link;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Readiness;
import java.util.Map;
import java.util.TreeMap;

/**
 * The replicas that have stopped here, but that a restart would still bring back. A sibling takes a
 * replica's INDs once it hears that it is dropped, so no shard hears that before the disk has it.
 */
final class Departures {
  private record Departure(ToShard.Hosting lastWord, long batch) {}

  private final Services shard;
  private final Map<Integer, Departure> departures = new TreeMap<>();

  Departures(Services shard) {
    this.shard = shard;
  }

  /** Call it after the record that retires or drops the replica. */
  void add(ToShard.Hosting last) {
    var gone =
        new ToShard.Hosting(
            last.partition(),
            last.generation(),
            Readiness.GONE,
            last.suspendedSites(),
            last.waiver(),
            last.keysIndex());
    var departure = new Departure(gone, shard.log.lastNumber());
    departures.put(gone.partition(), departure);
    shard.neighbours.broadcast(gone);
    shard.log.afterFlush(() -> {
      if (departures.remove(gone.partition(), departure)) {
        shard.neighbours.broadcast(new ToShard.Dropped(gone.partition()));
      }
    });
  }

  /** Another replica has begun here, and speaks for itself. */
  void forget(int partition) {
    departures.remove(partition);
  }

  /** A new link's list of replicas must have these too. */
  void announceTo(Link shardLink) {
    departures.values().forEach(one -> shardLink.send(one.lastWord));
  }
}
