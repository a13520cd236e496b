package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.node.link.Neighbour;
import java.util.BitSet;

/**
 * A shard that starts on an empty or damaged disk may have stood in for a sibling, and lost that
 * replica. So its lack of a partition proves nothing until it has seen its site serve them all.
 */
final class Amnesia {
  private final Services shard;
  private final BitSet unseen = new BitSet();

  Amnesia(Services shard) {
    this.shard = shard;
  }

  /** A replica that has yet to recover shows a loss that an earlier start has found. */
  void start(boolean diskIsWhole) {
    if (!diskIsWhole
        || shard.hosted.stream().anyMatch(one -> one.lane.isNew() || one.lane.isDamaged())) {
      unseen.set(0, shard.hostedById.length);
    }
  }

  void tick() {
    for (int id = unseen.nextSetBit(0); id >= 0; id = unseen.nextSetBit(id + 1)) {
      if (shard.placement.isServedHere(id) || shard.neighbours.servesAt(shard.context.site(), id)) {
        unseen.clear(id);
      }
    }
    if (unseen.isEmpty() && isInForce()) {
      shard.neighbours.siblings().forEach(Neighbour::sayThatWeRemember);
    }
  }

  boolean isAtNoSibling() {
    return !isInForce() || shard.neighbours.siblings().stream().allMatch(Neighbour::remembers);
  }

  private boolean isInForce() {
    return shard.context.level().atLeast(Level.V9);
  }
}
