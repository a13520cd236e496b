package io.kestrel.node;

import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of INDs of replicas that have been rebuilt elsewhere, until their successors have read
 * them. A node that returns can hear from the other sites that it is superseded before it has a
 * link to its sibling.
 */
final class Offers {
  private static final long KEEP_NANOS = 60_000_000_000L;

  private static final class Kept {
    final int partition;
    final int restarts;
    final List<byte[]> pieces;
    final long sinceNanos;
    @Nullable Neighbour sentTo;
    int sentPieces;
    long sentNanos;

    Kept(Partition source, long sinceNanos) {
      partition = source.id();
      restarts = source.lane.restartsToOffer();
      pieces = source.lane.table();
      this.sinceNanos = sinceNanos;
    }
  }

  private final Services shard;
  private final List<Kept> kept = new ArrayList<>();

  Offers(Services shard) {
    this.shard = shard;
  }

  /** Offers the table to a successor that began while this node was down, or could not write. */
  void watch(Partition partition) {
    Neighbour successor = shard.placement.siblingWith(partition.id());
    if (successor != null
        && !successor.equals(partition.offeredTo)
        && !shard.placement.isHere(partition.id())) {
      partition.offeredTo = successor;
      add(partition);
    }
  }

  /** Offers the table as it is now. */
  void add(Partition partition) {
    if (!partition.lane.isNew()) {
      kept.removeIf(one -> one.partition == partition.id());
      kept.add(new Kept(partition, shard.context.nowNanos()));
    }
  }

  void tick() {
    kept.removeIf(one -> deliver(one) || shard.context.nanosSince(one.sinceNanos) > KEEP_NANOS);
  }

  /** Sends it once on each link, and returns whether the successor has read it. */
  private boolean deliver(Kept table) {
    Neighbour successor = shard.placement.siblingWith(table.partition);
    if (successor == null) {
      return false;
    }
    if (!successor.equals(table.sentTo)) {
      table.sentTo = successor;
      table.sentPieces = 0;
    }
    int piece = table.sentPieces;
    if (piece == table.pieces.size()) {
      return shard.neighbours.nanosSinceAnswered(successor.endpoint())
          < shard.context.nanosSince(table.sentNanos);
    }
    if (successor.isWritable()) {
      successor.send(
          new ToShard.Offer(table.partition, table.restarts, table.pieces.get(piece), piece));
      table.sentPieces++;
      table.sentNanos = shard.context.nowNanos();
    }
    return false;
  }
}
