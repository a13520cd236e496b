package io.kestrel.raft;

import io.kestrel.codec.Decoder;

/** What the replicas of one thread share, so that their usual steps allocate nothing. */
public final class Workspace {
  final Tickets tickets = new Tickets();
  final UsualMessages outgoing = new UsualMessages();

  // Applying an entry may append another.
  final Entry applied = new Entry();
  final Entry appended = new Entry();
  final Entry received = new Entry();
  final Decoder command = new Decoder();

  final Prefetch prefetch = new Prefetch();

  boolean gathersReads;

  /** While batches close on a beat anyway, a partition's reads share one probe in each. */
  public void setGathersReads(boolean gathers) {
    gathersReads = gathers;
  }

  /** Whether it is time to {@link #fetch}. */
  public boolean hasEnoughToFetch() {
    return prefetch.hasEnough();
  }

  /** Brings what {@link Replica#prefetch} has named into the cache. */
  public void fetch() {
    prefetch.run();
  }
}
