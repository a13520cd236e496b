package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.MalformedException;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Readiness;
import io.kestrel.store.Store;
import io.kestrel.store.Witness;

/**
 * The generations by which this shard vouches for the one source of a lost disk. They outlast a
 * restart of the process. They vouch only while the shard keeps the other sites in sight, since it
 * could otherwise have missed a host's replacement.
 */
public final class Recollection {
  /** A restart takes less, and no operator replaces and fills a host so soon. */
  private static final long MOST_UNSEEN_NANOS = 60_000_000_000L;

  private final Context context;
  private final int partitions;

  // By partition, then site. A replica that has not recovered may yet give way, and does not count.
  private final long[][] seen;

  /** What the other nodes of our site have seen. It is neither kept nor passed on. */
  private final long[][] told;

  /** Until when each partition's generations vouch. */
  private final long[] untilNanos;

  Recollection(Context context, int partitions) {
    this.context = context;
    this.partitions = partitions;
    seen = new long[partitions][SITES];
    told = new long[partitions][SITES];
    untilNanos = new long[partitions];
  }

  /** Call it only for a disk that is vouched for. Any other's notes may be an earlier cluster's. */
  public void load(Store store) {
    for (int partition = 0; partition < partitions; partition++) {
      untilNanos[partition] = store.note(noteOf(partition, SITES));
      for (int site = 0; site < SITES && vouches(partition); site++) {
        seen[partition][site] = store.note(noteOf(partition, site));
      }
    }
  }

  public void save(Store store) {
    for (int partition = 0; partition < partitions; partition++) {
      for (int site = 0; site < SITES; site++) {
        store.setNote(noteOf(partition, site), seen[partition][site]);
      }
      store.setNote(noteOf(partition, SITES), untilNanos[partition]);
    }
  }

  void onHosting(int site, ToShard.Hosting hosting) {
    if (hosting.readiness().compareTo(Readiness.ISOLATED) >= 0) {
      long[] sites = seen[hosting.partition()];
      sites[site] = Math.max(sites[site], hosting.generation());
    }
  }

  /** Another site's replica runs. After a gap, only a replica of ours shows it to be the latest. */
  void onSight(int partition, boolean oursServes) {
    if (oursServes || vouches(partition)) {
      untilNanos[partition] = context.nowNanos() + MOST_UNSEEN_NANOS;
    }
  }

  /** A sibling remembers this, or a replica that has retired here. */
  public void onTold(ToShard.Seen word) {
    if (word.site() >= SITES || word.partition() >= partitions) {
      throw MalformedException.unknown("replica in partition", word.partition());
    }
    long[] sites = told[word.partition()];
    sites[word.site()] = Math.max(sites[word.site()], word.generation());
    if (word.site() == context.site()) {
      onSight(word.partition(), true);
    }
  }

  /** Tells another node of our site, which may have lost its memory with its disk. */
  public void tell(Neighbour sibling) {
    for (int partition = 0; partition < partitions; partition++) {
      for (int site = 0; site < SITES; site++) {
        if (seen[partition][site] > 0 && counts(site, partition)) {
          sibling.send(new ToShard.Seen(site, partition, seen[partition][site]));
        }
      }
    }
  }

  /** The highest generation of a site's replica that a node of ours has seen, or 0. */
  public long generation(int site, int partition) {
    return counts(site, partition) ? Math.max(seen[partition][site], told[partition][site]) : 0;
  }

  /** Our own site's generation stands for the voucher. */
  private boolean counts(int site, int partition) {
    return site != context.site() || vouches(partition);
  }

  /** A machine's processes share their monotonic clock. A time from another clock is far off. */
  private boolean vouches(int partition) {
    long leftNanos = -context.nanosSince(untilNanos[partition]);
    return untilNanos[partition] != 0 && leftNanos >= 0 && leftNanos <= MOST_UNSEEN_NANOS;
  }

  private static int noteOf(int partition, int place) {
    return Witness.KEY_NOTES_END + (SITES + 1) * partition + place;
  }
}
