package io.kestrel.node;

import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of INDs of dropped replicas, until their successors have read them. A node that
 * returns can hear from the other sites that it is superseded before it has a link to its sibling.
 */
final class LastOffers {
  private static final long KEEP_NANOS = 60_000_000_000L;

  private static final class Kept {
    final ToShard.Offer offer;
    final long sinceNanos;
    @Nullable Neighbour sentTo;
    long sentNanos;

    Kept(ToShard.Offer offer, long sinceNanos) {
      this.offer = offer;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Services shard;
  private final List<Kept> kept = new ArrayList<>();

  LastOffers(Services shard) {
    this.shard = shard;
  }

  void add(ToShard.@Nullable Offer offer) {
    if (offer != null) {
      kept.add(new Kept(offer, shard.context.nowNanos()));
    }
  }

  void tick() {
    kept.removeIf(one -> deliver(one) || shard.context.nanosSince(one.sinceNanos) > KEEP_NANOS);
  }

  /** Sends it once on each link, and returns whether the successor has read it. */
  private boolean deliver(Kept table) {
    Neighbour successor = shard.placement.siblingWith(table.offer.partition());
    if (successor == null) {
      return false;
    }
    if (successor.equals(table.sentTo)) {
      return shard.neighbours.nanosSinceAnswered(successor.endpoint())
          < shard.context.nanosSince(table.sentNanos);
    }
    if (successor.isWritable()) {
      successor.send(table.offer);
      table.sentTo = successor;
      table.sentNanos = shard.context.nowNanos();
    }
    return false;
  }
}
