package io.kestrel.node;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Handed.Step;
import io.kestrel.protocol.Readiness;
import io.kestrel.raft.Replica;

/**
 * Carries a running replica to a sibling. Unlike a {@link Move}, that works beside a suspended
 * site, and leaves the site able to authenticate in a split. The sibling gets a checkpoint and each
 * later record, so it is this replica after a restart. It stays one of the {@link Arrivals} until
 * this disk has dropped its own.
 */
final class HandOver {
  /** About 25 MB a second. */
  private static final int CHUNKS_PER_TICK = 4;

  private static final int MAX_UNSENT_BYTES = 4 << 20;

  private enum Stage {
    /** The replica serves, but gives up ownership. */
    COPYING,
    /** It sends its callers to the other site, and finishes its calls and notices. */
    LEAVING,
    /** It hears nothing more, so the partition commits nothing. */
    STILL,
    /** The sibling's disk has all that this replica has ever acted on. */
    DONE
  }

  private final Partition partition;
  private final Services shard;
  private final Context context;
  private final Neighbour target;
  private final long id;
  private final PartitionImage image;
  private final Encoder records = new Encoder();
  private Stage stage = Stage.COPYING;
  private boolean stored;
  private boolean discarded;
  private long wantedNanos;
  private long stillNanos;

  HandOver(Partition partition, Services shard, Neighbour target) {
    this.partition = partition;
    this.shard = shard;
    this.target = target;
    context = shard.context;
    id = context.random.nextLong();
    wantedNanos = context.nowNanos();
    image = new PartitionImage(partition, true);
    send(Step.BEGIN, new byte[0]);
  }

  /** A replica that is behind may be given a whole state, which no record would carry. */
  static boolean isPossible(Partition partition, Services shard, Neighbour target) {
    return shard.context.level().atLeast(Level.V7)
        && target.endpoint().equals(shard.placement.shardOf(partition.id()))
        && isCalledFor(partition, shard)
        && shard.neighbours.anotherSiteServes(partition.id())
        && partition.replica.owner() != Replica.NO_OWNER
        && !partition.replica.isBehind()
        && partition.announced().readiness() == Readiness.SERVING
        && partition.log.state().movingSite() != shard.context.site();
  }

  /** With three sites, a change of the cluster file is left to a move. */
  private static boolean isCalledFor(Partition partition, Services shard) {
    return shard.neighbours.soleSource(partition.id()) != null
        || (shard.neighbours.otherSitesServe(partition.id())
            && (shard.placement.drained || partition.standsIn()));
  }

  boolean isLeaving() {
    return stage != Stage.COPYING;
  }

  boolean isStill() {
    return stage == Stage.STILL || stage == Stage.DONE;
  }

  boolean isDone() {
    return stage == Stage.DONE;
  }

  void onRecord(RecordKind kind, Encodable record) {
    kind.write(partition.id(), record, records);
  }

  void onWant(Neighbour sibling) {
    if (sibling.equals(target)) {
      wantedNanos = context.nowNanos();
    }
  }

  void onAnswer(ToShard.Handed answer) {
    if (answer.id() == id) {
      stored |= answer.step() == Step.STORED;
      discarded |= answer.step() == Step.DISCARDED;
      if (answer.step() == Step.FLUSHED && stage == Stage.STILL) {
        stage = Stage.DONE;
      }
    }
  }

  /** Returns false to call it off, which is safe at any moment before the drop. */
  boolean tick() {
    if (context.nanosSince(wantedNanos) > context.timings.callNanos()
        || records.size() > MAX_UNSENT_BYTES
        || partition.log.state().movingSite() == context.site()
        || (isLeaving()
            ? !shard.neighbours.anotherSiteServes(partition.id())
            : partition.replica.suspendedSites() == 0 && !isCalledFor(partition, shard))
        || discarded) {
      return false;
    } else if (isStill()) {
      return context.nanosSince(stillNanos) < context.timings.electionNanos();
    } else if (image.hasNext()) {
      sendChunks();
      return true;
    }
    send(Step.RECORDS, records.toBytes());
    records.clear();
    boolean follows = partition.replica.owner() != Replica.NO_OWNER && !partition.log.isOwner();
    if (stage == Stage.COPYING && stored && follows) {
      stage = Stage.LEAVING;
    } else if (stage == Stage.LEAVING && follows && partition.isAtRest()) {
      stage = Stage.STILL;
      stillNanos = context.nowNanos();
      send(Step.END, new byte[0]);
    }
    return true;
  }

  /** Call it once no restart can bring this replica back. */
  void onDropped() {
    send(Step.DROPPED, new byte[0]);
  }

  void close() {
    image.close();
  }

  private void sendChunks() {
    for (int i = 0; i < CHUNKS_PER_TICK && image.hasNext() && target.isWritable(); i++) {
      byte[] chunk = Encoder.bytesOf(image::next);
      send(image.hasNext() ? Step.CHUNK : Step.LAST_CHUNK, chunk);
    }
  }

  private void send(Step step, byte[] bytes) {
    target.send(new ToShard.Handed(partition.id(), id, step, bytes));
  }
}
