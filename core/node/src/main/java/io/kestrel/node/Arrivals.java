package io.kestrel.node;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Decoder;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Handed.Step;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The copies that a {@link Mirror} feeds on this shard, as standbys or for a {@link HandOver}. Each
 * is on disk, but no other shard or agent hears of it, and it neither votes nor issues, until it
 * wakes.
 */
final class Arrivals {
  /** The room is measured every 2 s, so a copy that was stored this long ago is in the figure. */
  private static final long UNMEASURED_NANOS = 4_000_000_000L;

  private static final class Arrival {
    final Partition partition;
    final long id;

    /** Null once the mirror has broken off. The copy may then lack the last records. */
    @Nullable Neighbour sender;

    /** Null once the checkpoint is complete in memory. */
    PartitionImage.@Nullable Loader loader;

    long heardNanos;

    /** In listening time. */
    long storedNanos = -UNMEASURED_NANOS;

    /** When its last records came, by the clock. The sender drops its own only after that. */
    long endedNanos;

    Arrival(Partition partition, long id) {
      this.partition = partition;
      this.id = id;
    }

    boolean isHeir() {
      return partition.tenure.is(Dormancy.HEIR);
    }

    boolean isStored() {
      return loader == null && partition.onStored == null;
    }
  }

  private final Services shard;
  private final Consumer<Partition> host;
  private final Map<Integer, Arrival> arrivals = new TreeMap<>();

  Arrivals(Services shard, Consumer<Partition> host) {
    this.shard = shard;
    this.host = host;
  }

  /** Keeps a copy that an earlier run left on disk. Its sender may have dropped the original. */
  void keep(Partition partition) {
    arrivals.put(partition.id(), new Arrival(partition, 0));
    shard.stored.add(partition);
    if (partition.tenure.is(Dormancy.STANDBY)) {
      discard(partition.id());
    }
  }

  /** Whether a copy is about to wake, so that no empty replica should take its place. */
  boolean isDue(int partition) {
    Arrival arrival = arrivals.get(partition);
    return arrival != null
        && arrival.isHeir()
        && (arrival.sender != null || shard.placement.isOnNoSibling(partition));
  }

  /**
   * An heir that is not {@link #isDue due} is one too. Its sender may have dropped the original.
   */
  boolean hasStandby(int partition) {
    Arrival arrival = arrivals.get(partition);
    return arrival != null && arrival.isStored();
  }

  /** Call it in place of a rebuild, if it {@link #hasStandby has a standby}. */
  void promote(int partition) {
    shard.context.count(Stat.STANDBYS_PROMOTED);
    wake(requireNonNull(arrivals.get(partition)).partition).tenure.promote();
  }

  /** Whether a hand-over to this shard is in its last step. */
  boolean awaitAnHeir() {
    return arrivals.values().stream().anyMatch(one -> one.isHeir() && one.sender != null);
  }

  long bytes() {
    return arrivals.values().stream().mapToLong(arrival -> arrival.partition.bytes()).sum();
  }

  /** How many the last measurement of the room may have missed, in whole or in part. */
  long unmeasured() {
    long nowNanos = shard.context.listenedNanos();
    return arrivals.values().stream()
        .filter(one -> !one.isStored() || nowNanos - one.storedNanos < UNMEASURED_NANOS)
        .count();
  }

  void receive(Neighbour sender, ToShard.Handed message) {
    int id = message.partition();
    if (message.step() == Step.BEGIN) {
      begin(id, message.id(), sender);
    }
    Arrival arrival = arrivals.get(id);
    if (arrival == null || arrival.id != message.id() || arrival.sender == null) {
      if (message.step() == Step.RECORDS || message.step() == Step.CHUNK) {
        sender.send(new ToShard.Handed(id, message.id(), Step.DISCARDED, new byte[0]));
      }
      return;
    }
    arrival.heardNanos = shard.context.listenedNanos();
    switch (message.step()) {
      case CHUNK, LAST_CHUNK -> load(arrival, message);
      case RECORDS -> replay(arrival.partition, message.bytes());
      case END -> {
        arrival.endedNanos = shard.context.nowNanos();
        arrival.partition.tenure.inherit();
        replay(arrival.partition, message.bytes());
        shard.log.afterFlush(() -> answer(arrival, Step.FLUSHED));
      }
      case DROPPED -> {
        shard.context.count(Stat.REPLICAS_HANDED_OVER);
        if (message.bytes().length > 0) { // From level 10 on.
          long slackNanos = new Decoder(message.bytes()).getLong();
          arrival.partition.downtime.inherit(slackNanos, arrival.endedNanos);
        }
        wake(arrival.partition).tenure.resume(sender.endpoint().process());
      }
      case BEGIN, STORED, FLUSHED, DISCARDED -> {}
    }
  }

  void tick() {
    if (!arrivals.isEmpty()) {
      List.copyOf(arrivals.values()).forEach(this::watch);
    }
  }

  void discard(int id) {
    Arrival arrival = arrivals.remove(id);
    if (arrival != null) {
      arrival.sender = null;
      if (arrival.loader != null) {
        arrival.loader.abort();
      }
      arrival.partition.close();
      shard.stored.remove(arrival.partition);
      shard.erase(id);
    }
  }

  private void begin(int id, long handOverId, Neighbour sender) {
    discard(id);
    var arrival = new Arrival(new Partition(id, shard, shard.checkpoints.here()), handOverId);
    arrival.sender = sender;
    arrival.loader = new PartitionImage.Loader(arrival.partition);
    arrivals.put(id, arrival);
  }

  private void load(Arrival arrival, ToShard.Handed chunk) {
    PartitionImage.Loader loader = arrival.loader;
    if (loader == null) {
      return;
    }
    shard.health.onCopying();
    loader.accept(new Decoder(chunk.bytes()));
    if (chunk.step() == Step.LAST_CHUNK) {
      loader.install();
      arrival.loader = null;
      arrival.partition.setMark(shard.checkpoints.here());
      arrival.partition.onStored =
          () -> {
            arrival.storedNanos = shard.context.listenedNanos();
            answer(arrival, Step.STORED);
          };
      shard.stored.add(arrival.partition);
      shard.checkpoints.request(arrival.partition);
    }
  }

  /** The records have the layout of the write-ahead log, which takes them as they are. */
  private void replay(Partition partition, byte[] records) {
    shard.log.records().putRaw(records, 0, records.length);
    var record = new Decoder();
    for (var in = new Decoder(records); in.remaining() > 0; ) {
      in.getSized(record).skip(Short.BYTES);
      if (!partition.replay(RecordKind.decode(record), record)) {
        discard(partition.id());
        return;
      }
    }
  }

  private void watch(Arrival arrival) {
    int id = arrival.partition.id();
    if (!arrival.isHeir() && !shard.log.hasRoom()) {
      discard(id);
      return;
    }
    long silentNanos = shard.context.listenedNanos() - arrival.heardNanos;
    if (arrival.sender != null
        && silentNanos < shard.context.timings.callNanos()
        && shard.neighbours.all().contains(arrival.sender)) {
      return;
    }
    arrival.sender = null;
    if (arrival.loader != null || shard.neighbours.servesAt(shard.context.site(), id)) {
      discard(id);
    } else if (arrival.isHeir() && shard.placement.hasDataOnNoSibling(id)) {
      wake(arrival.partition).tenure.rouse(); // It recovers, as an old disk does.
    }
  }

  private Partition wake(Partition partition) {
    arrivals.remove(partition.id());
    shard.stored.remove(partition);
    host.accept(partition);
    return partition;
  }

  private static void answer(Arrival arrival, Step step) {
    if (arrival.sender != null) {
      arrival.sender.send(
          new ToShard.Handed(arrival.partition.id(), arrival.id, step, new byte[0]));
    }
  }
}
