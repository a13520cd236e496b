package io.kestrel.node;

import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tables of INDs of dropped replicas, until their successors are in reach. A node that returns
 * can hear from the other sites that it is superseded before it has a link to its sibling.
 */
final class LastOffers {
  private static final long KEEP_NANOS = 60_000_000_000L;

  private record Kept(ToShard.Offer offer, long sinceNanos) {}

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
    kept.removeIf(one -> send(one.offer) || shard.context.nanosSince(one.sinceNanos) > KEEP_NANOS);
  }

  private boolean send(ToShard.Offer offer) {
    Neighbour successor = shard.placement.siblingWith(offer.partition());
    if (successor == null || !successor.isWritable()) {
      return false;
    }
    successor.send(offer);
    return true;
  }
}
