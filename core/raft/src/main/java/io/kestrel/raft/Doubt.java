package io.kestrel.raft;

/** How much a replica may have forgotten of what its site acknowledged. */
public enum Doubt {
  NONE,
  /** It has rebooted, which looks the same as an old disk. */
  MAY_BE_OLD,
  /** It started from nothing or from a damaged disk, and has not yet recovered. */
  LOST,
  /** It is a promoted copy, and may yet report that a sibling has the rest. From level 8 on. */
  LOST_UNLESS_FOUND;

  boolean isLoss() {
    return this == LOST || this == LOST_UNLESS_FOUND;
  }

  /**
   * What holds once the same site has reported again. The end of its recovery withdraws nothing.
   */
  Doubt then(Doubt later) {
    return this == LOST || later == NONE ? this : later;
  }
}
