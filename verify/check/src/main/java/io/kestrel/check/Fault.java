package io.kestrel.check;

/** What a test tells the checker about its faults. Mark a fault before it, and a repair after. */
public enum Fault {
  /** Some links between sites are cut. The site is ignored. */
  SPLIT,
  /** The site is cut off from both others. Unlike other faults, mark it after the cut. */
  ISOLATED,
  /** All links are restored. The site is ignored. Unlike other repairs, mark it before. */
  HEALED,
  /** A node of the site ends and will start again with all that it had flushed, or a move. */
  NODE_STOPPED,
  /** A node of the site ends or is replaced, and its disk is lost, damaged or put back in time. */
  DISK_LOST,
  /** Something else keeps the site from serving: a pause, a dead agent, a full disk, overload. */
  DISTURBED,
  /** Every process of the site serves again, and has finished any recovery. */
  SERVING
}
