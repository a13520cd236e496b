package io.kestrel.node;

import io.kestrel.node.lane.OfferedTable;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Readiness;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables of INDs of replicas that have been rebuilt elsewhere, until their successors have read
 * them. A node that returns can hear from the other sites that it is superseded before it has a
 * link to its sibling.
 *
 * <p>The successor serves while it merges a table, so a shard sends only one small piece a tick.
 * See journal/two-hundred-million.md.
 */
final class Offers {
  /** A table is given up once it has had no successor to go to for this long. */
  private static final long KEEP_NANOS = 60_000_000_000L;

  private static final class Kept {
    final int partition;
    final int restarts;
    final OfferedTable table;
    long neededNanos;
    @Nullable Neighbour sentTo;
    int sentPieces;
    long sentNanos;

    Kept(Partition source, long nowNanos) {
      partition = source.id();
      restarts = source.lane.restartsToOffer();
      table = source.lane.table();
      neededNanos = nowNanos;
    }

    boolean isUnderWay() {
      return sentPieces > 0 && sentPieces < table.pieces();
    }
  }

  private final Services shard;
  private final List<Kept> kept = new ArrayList<>();
  private boolean hasSentInThisTick;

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

  /** Offers the table anew, from its first piece. */
  void add(Partition partition) {
    if (!partition.lane.isNew()) {
      dropIf(one -> one.partition == partition.id());
      kept.add(new Kept(partition, shard.context.nowNanos()));
    }
  }

  /** Whether the successor still lacks pieces, which a hand-over from it would leave behind. */
  boolean isUnderWay(int partition) {
    return kept.stream().anyMatch(one -> one.partition == partition && one.isUnderWay());
  }

  void tick() {
    hasSentInThisTick = false;
    dropIf(one -> deliver(one) || shard.context.nanosSince(one.neededNanos) > KEEP_NANOS);
  }

  private void dropIf(Predicate<Kept> isDone) {
    for (var each = kept.iterator(); each.hasNext(); ) {
      Kept one = each.next();
      if (isDone.test(one)) {
        one.table.close();
        each.remove();
      }
    }
  }

  /** Sends it once on each link, and returns whether the successor has read it. */
  private boolean deliver(Kept one) {
    Neighbour successor = shard.placement.siblingWith(one.partition);
    if (successor == null) {
      return false;
    }
    if (!successor.equals(one.sentTo)) {
      one.sentTo = successor;
      one.sentPieces = 0;
    }
    int piece = one.sentPieces;
    if (piece == one.table.pieces()) {
      return shard.neighbours.nanosSinceAnswered(successor.endpoint())
          < shard.context.nanosSince(one.sentNanos);
    }
    if (!successor.isWritable()) {
      return false;
    }
    one.neededNanos = shard.context.nowNanos();
    // A recovery needs the first piece. It would collect the others, and merge all in one step.
    if (piece == 0 || (!hasSentInThisTick && !isRecovering(successor, one.partition))) {
      successor.send(new ToShard.Offer(one.partition, one.restarts, one.table.piece(piece), piece));
      one.sentPieces++;
      one.sentNanos = shard.context.nowNanos();
      hasSentInThisTick = true;
    }
    return false;
  }

  private static boolean isRecovering(Neighbour successor, int partition) {
    ToShard.Hosting hosting = successor.hosting(partition);
    return hosting == null || hosting.readiness() == Readiness.RECOVERING;
  }
}
