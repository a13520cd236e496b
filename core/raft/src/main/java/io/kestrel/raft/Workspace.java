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

  boolean gathersReads;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  int fetched;

  /** While batches close on a beat anyway, a partition's reads share one probe in each. */
  public void setGathersReads(boolean gathers) {
    gathersReads = gathers;
  }
}
