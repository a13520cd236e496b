package io.kestrel.node;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Handed.Step;
import io.kestrel.node.procedure.Downtime;
import io.kestrel.protocol.Readiness;
import io.kestrel.raft.Replica;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Feeds one of a sibling's {@link Arrivals} with a replica's checkpoint, and then with each of its
 * records. Until the end it sends only what has been flushed here. So the copy is always one that
 * this disk once was, and may recover as an old disk does.
 */
final class Mirror {
  /** About 25 MB a second. */
  private static final int CHUNKS_PER_TICK = 4;

  /** What was written during the copy follows at this multiple of the pace of its writing. */
  private static final int RUNS_PER_TICK = 4;

  /** Once it has caught up. The last step of a hand-over sends all that is left in one message. */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  /** Until then it may be this part of the partition, since a large one is long in copying. */
  private static final int BACKLOG_SHARE = 4;

  private static final byte[] NOTHING = {};

  /** One tick's records. They may leave once that batch is on disk. */
  private record Run(byte[] records, long batch) {}

  final Neighbour target;
  private final int partition;
  private final Services shard;
  private final long id;
  private final Encoder records = new Encoder();
  private @Nullable PartitionImage image;

  /** Never empty. The first has the batch that the image waits for. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private final long maxBacklogBytes;
  private long unsentBytes;
  private boolean caughtUp;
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
    maxBacklogBytes = Math.max(MAX_UNSENT_BYTES, partition.bytes() / BACKLOG_SHARE);
    endRun();
    send(Step.BEGIN, NOTHING);
  }

  /** A replica that is behind may be given a whole state, which no record would carry. */
  static boolean isPossible(Partition partition, Services shard) {
    return shard.context.level().atLeast(Level.V7)
        && partition.replica.owner() != Replica.NO_OWNER
        && !partition.replica.isBehind()
        && partition.announced().readiness() == Readiness.SERVING;
  }

  /** Whether the sibling's disk has the checkpoint, and is being sent the latest records. */
  boolean isStored() {
    return stored && caughtUp;
  }

  /** Whether it has every record up to the {@link #end}. */
  boolean isComplete() {
    return complete;
  }

  boolean isBroken() {
    return broken || unsentBytes + records.size() > (caughtUp ? MAX_UNSENT_BYTES : maxBacklogBytes);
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
    if (ended || broken) {
      return;
    }
    if (image == null) {
      sendRuns();
    } else if (maySend()) {
      sendChunks(image);
    }
    if (records.size() > 0 || runs.isEmpty()) {
      endRun();
    }
  }

  /** Sends the rest, flushed or not, for a {@link HandOver}. The copy is then no standby. */
  void end() {
    ended = true;
    var rest = new Encoder();
    runs.forEach(run -> rest.putRaw(run.records, 0, run.records.length));
    rest.putRaw(records.array(), 0, records.size());
    send(Step.END, rest.toBytes());
  }

  /** Call it once no restart can bring this replica back. */
  void onDropped(Downtime downtime) {
    send(Step.DROPPED, new Encoder().putLong(downtime.slackNanos()).toBytes());
  }

  void close() {
    if (image != null) {
      image.close();
      image = null;
    }
  }

  private boolean maySend() {
    return !runs.isEmpty()
        && shard.log.flushedNumber() >= runs.element().batch
        && target.isWritable();
  }

  private void sendRuns() {
    for (int i = 0; i < RUNS_PER_TICK && maySend(); i++) {
      byte[] run = runs.remove().records;
      unsentBytes -= run.length;
      if (run.length > 0
          || shard.context.nanosSince(sentNanos) > shard.context.timings.suspectNanos()) {
        send(Step.RECORDS, run);
      }
    }
    caughtUp |= unsentBytes < MAX_UNSENT_BYTES / 2;
  }

  private void endRun() {
    runs.add(new Run(records.toBytes(), shard.log.lastNumber()));
    unsentBytes += records.size();
    records.clear();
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
