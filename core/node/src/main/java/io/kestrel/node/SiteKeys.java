package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.KeyChange;
import io.kestrel.store.Witness;

/**
 * The last change of keys that any copy of each partition at this site has applied, even one that
 * has stopped since. A former holder that wakes in a split must not go back behind it. Every shard
 * keeps it in its witness, and tells the siblings whose copies lack it.
 */
final class SiteKeys {
  final KeyHistories histories;
  private final Services shard;

  /** In listening time, when no sibling was last serving each partition. */
  private final long[] unservedNanos;

  SiteKeys(Services shard) {
    this.shard = shard;
    histories = new KeyHistories(shard);
    unservedNanos = new long[shard.hostedById.length];
  }

  /** The notes beside a disk that is not vouched for may be an earlier cluster's. */
  void forgetAll() {
    for (int id = 0; id < unservedNanos.length; id++) {
      shard.store.setNote(indexNote(id), 0);
    }
  }

  void learn(ToShard.Hosting sibling) {
    learn(new KeyChange(sibling.partition(), sibling.generation(), sibling.keysIndex()));
  }

  void learn(KeyChange change) {
    int id = change.partition();
    if (id >= unservedNanos.length) {
      throw MalformedException.unknown("partition", id);
    }
    if (change.index() > index(id)) {
      shard.store.setNote(indexNote(id) + 1, change.generation());
      shard.store.setNote(indexNote(id), change.index());
    }
  }

  /** A restart can set a replica back behind its own last change, which was not acknowledged. */
  boolean areLaterThanThoseOf(Partition copy) {
    return index(copy.id()) > copy.replica.appliedIndex()
        && generation(copy.id()) != copy.replica.storedGeneration();
  }

  /** The last change that the site may have acknowledged, if this shard's replica lacks it. */
  long lastIndex(int id) {
    Partition copy = shard.hostedById[id];
    return copy == null || areLaterThanThoseOf(copy) ? index(id) : 0;
  }

  void tick() {
    for (int id = 0; id < unservedNanos.length; id++) {
      if (hasACurrentCopy(id)) {
        startAfresh(id);
      } else if (shard.context.level().atLeast(Level.V8)) {
        tellSiblings(id);
      }
      histories.tell(id);
    }
    for (Partition copy : shard.stored) {
      learn(
          new KeyChange(copy.id(), copy.replica.storedGeneration(), copy.log.state().keysIndex()));
    }
  }

  /** A former holder says that it serves until it has had no owner for the time of a call. */
  private boolean hasACurrentCopy(int id) {
    long nowNanos = shard.context.listenedNanos();
    if (!shard.neighbours.servesAt(shard.context.site(), id)) {
      unservedNanos[id] = nowNanos;
    }
    Partition own = shard.hostedById[id];
    return nowNanos - unservedNanos[id] > 2 * shard.context.timings.callNanos()
        || (own != null && own.log.stalenessNanos() < shard.context.timings.keyLeaseNanos());
  }

  /** A waiver or two lost disks can lower the index. */
  private void startAfresh(int id) {
    shard.store.setNote(indexNote(id), 0);
    histories.startAfresh(id);
    Neighbour holder = shard.neighbours.host(shard.context.site(), id);
    ToShard.Hosting hosting = holder == null ? null : holder.hosting(id);
    if (hosting != null) {
      learn(hosting);
    }
  }

  private void tellSiblings(int id) {
    for (Neighbour sibling : shard.neighbours.siblings()) {
      ToShard.Hosting hosting = sibling.hosting(id);
      if (sibling.hasACopy(id) && index(id) > (hosting == null ? 0 : hosting.keysIndex())) {
        sibling.send(new ToShard.KeysChanged(new KeyChange(id, generation(id), index(id))));
      }
    }
  }

  private long index(int id) {
    return shard.store.note(indexNote(id));
  }

  private long generation(int id) {
    return shard.store.note(indexNote(id) + 1);
  }

  private static int indexNote(int id) {
    return Witness.SEEN_NOTES_END + 2 * id;
  }
}
