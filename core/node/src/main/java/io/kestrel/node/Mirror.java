package io.kestrel.node;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Handed.Step;
import io.kestrel.node.procedure.Downtime;
import io.kestrel.protocol.Readiness;
import io.kestrel.raft.Replica;
import io.kestrel.store.ByteQueue;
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

  /**
   * The image goes faster if need be, so that it stays this many times as long as the records that
   * wait behind it.
   */
  private static final int IMAGE_PER_RECORDS = 8;

  private static final int MOST_CHUNKS_PER_TICK = 32;

  /** What was written during the copy follows at this multiple of the pace of its writing. */
  private static final int RUNS_PER_TICK = 4;

  /** With less it has caught up. The last step of a hand-over sends the rest in one message. */
  private static final int CAUGHT_UP_BYTES = 4 << 20;

  private static final byte[] NOTHING = {};

  /** One tick's share of the backlog. It may leave once that batch is on disk. */
  private record Run(int bytes, long batch) {}

  final Neighbour target;
  private final int partition;
  private final Services shard;
  private final long id;
  private final Encoder records = new Encoder();
  private @Nullable PartitionImage image;

  /** Never empty. The first has the batch that the image waits for. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private final ByteQueue backlog;

  /** A longer one shows that the changes are faster than the copy, and a new image is shorter. */
  private final long maxBacklogBytes;

  private long sentImageBytes;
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
    maxBacklogBytes = Math.max(CAUGHT_UP_BYTES, partition.bytes());
    backlog = new ByteQueue(shard.memory);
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
    return stored && backlogBytes() <= CAUGHT_UP_BYTES;
  }

  /** Whether it has every record up to the {@link #end}. */
  boolean isComplete() {
    return complete;
  }

  boolean isBroken() {
    return broken || backlogBytes() > maxBacklogBytes;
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
    if (isBroken()) {
      shard.sayOnce(
          "a copy for node "
              + target.endpoint().process()
              + " must begin again, since its link or one of the two nodes is too slow for the changes");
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
    endRun();
    send(Step.END, backlog.take((int) backlog.size()));
  }

  /** Call it once no restart can bring this replica back. */
  void onDropped(Downtime downtime) {
    boolean tellsSlack = shard.context.level().atLeast(Level.V10);
    send(
        Step.DROPPED,
        tellsSlack ? new Encoder().putLong(downtime.slackNanos()).toBytes() : NOTHING);
  }

  void close() {
    closeImage();
    backlog.clear();
  }

  private void closeImage() {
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
      byte[] run = backlog.take(runs.remove().bytes);
      if (run.length > 0
          || shard.context.nanosSince(sentNanos) > shard.context.timings.suspectNanos()) {
        send(Step.RECORDS, run);
      }
    }
  }

  private void endRun() {
    runs.add(new Run(records.size(), shard.log.lastNumber()));
    backlog.add(records.array(), 0, records.size());
    records.clear();
  }

  private void sendChunks(PartitionImage source) {
    shard.health.onCopying();
    for (int i = 0; isChunkDue(i) && source.hasNext() && target.isWritable(); i++) {
      byte[] chunk = Encoder.bytesOf(source::next);
      if (source.hasFailed()) {
        broken = true;
        return;
      }
      sentImageBytes += chunk.length;
      send(source.hasNext() ? Step.CHUNK : Step.LAST_CHUNK, chunk);
    }
    if (!source.hasNext()) {
      closeImage();
    }
  }

  private boolean isChunkDue(int sentInThisTick) {
    return sentInThisTick < CHUNKS_PER_TICK
        || (sentInThisTick < MOST_CHUNKS_PER_TICK
            && sentImageBytes < IMAGE_PER_RECORDS * backlogBytes());
  }

  private long backlogBytes() {
    return backlog.size() + records.size();
  }

  private void send(Step step, byte[] bytes) {
    sentNanos = shard.context.nowNanos();
    target.send(new ToShard.Handed(partition, id, step, bytes));
  }
}
