package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.node.link.KeyNews.Told;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Readiness;
import io.kestrel.state.KeyHistory;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Spreads each partition's {@link KeyHistory}. A replica tells it to every shard of its site, and
 * each of those to any replica elsewhere that lacks it. So the news outlives the replica that had
 * it, and the link that brought it. See journal/bugs/returning-site-uses-old-keys.md.
 */
final class KeyHistories {
  private static final Comparator<Told> ORDER =
      Comparator.comparingLong(Told::waiver)
          .thenComparingLong(told -> told.history().lastIndex())
          .thenComparingLong(told -> -told.history().afterIndex());

  private final Services shard;

  // By partition, the furthest from our own site, and from the others.
  private final @Nullable Told[] ours;
  private final @Nullable Told[] theirs;

  KeyHistories(Services shard) {
    this.shard = shard;
    ours = new Told[shard.hostedById.length];
    theirs = new Told[ours.length];
  }

  void onHeard(Neighbour sender, ToShard.KeysEnded news) {
    int id = news.partition();
    if (id >= ours.length) {
      throw MalformedException.unknown("partition", id);
    }
    @Nullable Told[] kept = isSibling(sender) ? ours : theirs;
    kept[id] = further(kept[id], sender.keyNews.onHeard(news));
  }

  /** Our site has a current copy, whose history may be shorter after a loss of changes. */
  void startAfresh(int id) {
    Neighbour holder = shard.neighbours.host(shard.context.site(), id);
    ours[id] = holder == null ? null : holder.keyNews.heard(id);
    theirs[id] = null;
  }

  void tell(int id) {
    if (!shard.context.level().atLeast(Level.V9)) {
      return;
    }
    Partition copy = shard.hostedById[id];
    Told own = copy == null ? null : new Told(copy.replica.waiver(), copy.log.state().keyHistory());
    for (Neighbour one : shard.neighbours.all()) {
      ToShard.Hosting hosting = one.hosting(id);
      if (isSibling(one)) {
        one.keyNews.tell(id, own, 0);
      } else if (hosting == null || hosting.readiness() == Readiness.SERVING) {
        one.keyNews.tell(id, null, 0);
      } else {
        Told news = newsFor(hosting, further(own, ours[id]));
        one.keyNews.tell(id, news, hosting.keysIndex());
      }
    }
  }

  /**
   * Whether another site has said that a SIM's keys in this copy have ended. While it is in reach,
   * it is enough that it has lost track of whose have.
   *
   * @param checkedIndex the changes up to here are in this copy, or will be asked about
   */
  boolean object(Partition copy, long imsi, long checkedIndex) {
    Told inReach = null;
    for (Neighbour one : shard.neighbours.all()) {
      Told told = one.keyNews.heard(copy.id());
      if (told != null && !isSibling(one) && one.isGood() && counts(told, one, copy)) {
        inReach = further(inReach, told);
      }
    }
    return (inReach != null && inReach.history().afterIndex() > checkedIndex)
        || names(inReach, imsi, copy)
        || names(theirs[copy.id()], imsi, copy);
  }

  /** A restart leaves a shard with only the index that is in its witness. */
  private @Nullable Told newsFor(ToShard.Hosting hosting, @Nullable Told known) {
    long index = shard.siteKeys.lastIndex(hosting.partition());
    if (index > (known == null ? 0 : known.history().lastIndex())) {
      known = new Told(hosting.waiver(), new KeyHistory(KeyHistory.Span.unknownUpTo(index)));
    }
    return known != null && known.history().lastIndex() > hosting.keysIndex() ? known : null;
  }

  /** The changes of a site that was waived, or has missed a waiver, may have been given up. */
  private static boolean counts(Told told, Neighbour teller, Partition copy) {
    return told.waiver() >= copy.announced().waiver()
        && (copy.replica.waivedSites() & 1 << teller.endpoint().site()) == 0;
  }

  private static boolean names(@Nullable Told told, long imsi, Partition copy) {
    return told != null
        && told.waiver() >= copy.announced().waiver()
        && told.history().hasEnded(imsi, copy.log.state().keysIndex());
  }

  private static @Nullable Told further(@Nullable Told one, @Nullable Told other) {
    return one == null || (other != null && ORDER.compare(other, one) > 0) ? other : one;
  }

  private boolean isSibling(Neighbour one) {
    return one.endpoint().site() == shard.context.site();
  }
}
