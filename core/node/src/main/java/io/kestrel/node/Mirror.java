package io.kestrel.node;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Handed.Step;
import io.kestrel.protocol.Readiness;
import io.kestrel.raft.Replica;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one of a sibling's {@link Arrivals} with a replica's checkpoint, and then with each of its
 * records. Until the end it sends only what has been flushed here. So the copy is always one that
 * this disk once was, and may recover as an old disk does.
 */
final class Mirror {
  /** About 25 MB a second. */
  private static final int CHUNKS_PER_TICK = 4;

  private static final int MAX_UNSENT_BYTES = 4 << 20;
  private static final byte[] NOTHING = {};

  final Neighbour target;
  private final int partition;
  private final Services shard;
  private final long id;
  private final Encoder records = new Encoder();
  private @Nullable PartitionImage image;

  // These records, or the image, may leave once that batch is on disk.
  private byte[] awaited = NOTHING;
  private long awaitedBatch;

  private long sentNanos;
  private boolean stored;
  private boolean ended;
  private boolean complete;
  private boolean broken;

  Mirror(Partition partition, Services shard, Neighbour target) {
    this.partition = partition.id();
    this.shard = shard;
    this.target = target;
    id = shard.context.random.nextLong();
    image = new PartitionImage(partition, Dormancy.STANDBY);
    awaitedBatch = shard.log.lastNumber();
    send(Step.BEGIN, NOTHING);
  }

  /** A replica that is behind may be given a whole state, which no record would carry. */
  static boolean isPossible(Partition partition, Services shard) {
    return shard.context.level().atLeast(Level.V7)
        && partition.replica.owner() != Replica.NO_OWNER
        && !partition.replica.isBehind()
        && partition.announced().readiness() == Readiness.SERVING;
  }

  /** Whether the sibling's disk has the checkpoint. */
  boolean isStored() {
    return stored;
  }

  /** Whether it has every record up to the {@link #end}. */
  boolean isComplete() {
    return complete;
  }

  boolean isBroken() {
    return broken || records.size() > MAX_UNSENT_BYTES;
  }

  void onRecord(byte[] batch, int offset, int length) {
    records.putRaw(batch, offset, length);
  }

  void onAnswer(ToShard.Handed answer) {
    if (answer.id() == id) {
      stored |= answer.step() == Step.STORED;
      complete |= answer.step() == Step.FLUSHED;
      broken |= answer.step() == Step.DISCARDED;
    }
  }

  void tick() {
    if (ended || broken || shard.log.flushedNumber() < awaitedBatch || !target.isWritable()) {
      return;
    }
    if (image != null) {
      sendChunks(image);
      return;
    }
    if (awaited.length > 0
        || shard.context.nanosSince(sentNanos) > shard.context.timings.suspectNanos()) {
      send(Step.RECORDS, awaited);
    }
    awaited = records.toBytes();
    awaitedBatch = shard.log.lastNumber();
    records.clear();
  }

  /** Sends the rest, flushed or not, for a {@link HandOver}. The copy is then no standby. */
  void end() {
    ended = true;
    var rest = new Encoder();
    rest.putRaw(awaited, 0, awaited.length);
    rest.putRaw(records.array(), 0, records.size());
    send(Step.END, rest.toBytes());
  }

  /** Call it once no restart can bring this replica back. */
  void onDropped() {
    send(Step.DROPPED, NOTHING);
  }

  void close() {
    if (image != null) {
      image.close();
      image = null;
    }
  }

  private void sendChunks(PartitionImage source) {
    shard.health.onCopying();
    for (int i = 0; i < CHUNKS_PER_TICK && source.hasNext() && target.isWritable(); i++) {
      byte[] chunk = Encoder.bytesOf(source::next);
      send(source.hasNext() ? Step.CHUNK : Step.LAST_CHUNK, chunk);
    }
    if (!source.hasNext()) {
      close();
    }
  }

  private void send(Step step, byte[] bytes) {
    sentNanos = shard.context.nowNanos();
    target.send(new ToShard.Handed(partition, id, step, bytes));
  }
}
