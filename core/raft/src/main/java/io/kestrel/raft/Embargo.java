package io.kestrel.raft;

import static io.kestrel.codec.Endpoint.SITES;

/**
 * Who may have an entry, as far as this replica knows, and who must not get it. An entry can be set
 * aside only if no site has applied it, and none will.
 */
public final class Embargo {
  // For each site: the latest unbroken run of entries that it was sent, and the last other one
  // that has gone either way.
  private final long[] firstIndexes = new long[SITES];
  private final long[] lastIndexes = new long[SITES];
  private final long[] earlierIndexes = new long[SITES];

  private long inheritedIndex = Long.MAX_VALUE;
  private long heldIndex;
  private int heldSites;
  private long setAsideIndex;
  private int awaitedSites;
  private boolean keepsState;

  /** An earlier process of this site may have applied or sent the entries up to here. */
  public long inheritedIndex() {
    return inheritedIndex;
  }

  /** Whether this site may have sent the entry to that one, or had it from there. */
  public boolean mayHaveShared(int site, long index) {
    return index <= Math.max(inheritedIndex, earlierIndexes[site])
        || (firstIndexes[site] <= index && index <= lastIndexes[site]);
  }

  /** Until the next call, the sites with these bits are not sent this entry. */
  public void holdBack(long index, int sites) {
    heldIndex = index;
    heldSites = sites;
  }

  /** A site that lacks this entry gets the state instead, in which it is set aside. */
  public void onSetAside(long index) {
    setAsideIndex = index;
  }

  /** While it is set, no site is sent the state. */
  public void keepState(boolean keeps) {
    keepsState = keeps;
  }

  boolean keepsState() {
    return keepsState;
  }

  /** The operator may waive the sites with these bits, although there is an owner. */
  public void await(int sites) {
    awaitedSites = sites;
  }

  int awaitedSites() {
    return awaitedSites;
  }

  long setAsideIndex() {
    return setAsideIndex;
  }

  long lastShared(int site) {
    return Math.max(inheritedIndex, Math.max(earlierIndexes[site], lastIndexes[site]));
  }

  void inherit(long index) {
    inheritedIndex = index;
  }

  /** The last entry that a site may be sent, if it has been sent those up to this one. */
  long limit(int site, long sentIndex) {
    return (heldSites & 1 << site) != 0 && sentIndex < heldIndex ? heldIndex - 1 : Long.MAX_VALUE;
  }

  void onReceived(int site, long lastIndex) {
    earlierIndexes[site] = Math.max(earlierIndexes[site], lastIndex);
  }

  void onSent(int site, long previousIndex, long lastIndex) {
    if (previousIndex != lastIndexes[site]) {
      earlierIndexes[site] = Math.max(earlierIndexes[site], lastIndexes[site]);
      firstIndexes[site] = previousIndex + 1;
    }
    lastIndexes[site] = lastIndex;
  }
}
