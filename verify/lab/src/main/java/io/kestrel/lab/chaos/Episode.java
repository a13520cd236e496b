package io.kestrel.lab.chaos;

import java.util.Locale;

/** A kind of fault, with its repair. None loses data at more than one site. */
public enum Episode {
  KILL_NODE,
  KILL_AGENT,
  KILL_SITE,
  KILL_TWO_SITES,
  PAUSE_PROCESS,
  PAUSE_SITE,
  REBOOT_SITE,
  REBOOT_ALL,
  WIPE_NODE,
  OLD_DISK,
  FLIPPED_BIT,
  ISOLATE_SITE,
  SPLIT_ALL,
  CUT_LINK,
  RESTART_IN_SPLIT,
  GRACEFUL_RESTART,
  /** A node is stalled a third of the time, for long enough to give up all that it can. */
  SLOW_NODE,
  FAR_SITE,
  /** Grows a site, or shrinks one that has grown. */
  RESIZE,
  /** The same, with a node killed while partitions move. */
  INTERRUPTED_RESIZE,
  /** Reboots and lost disks at the other sites, once a dead one has been suspended. */
  DEAD_SITE,
  /** The same beside one dead node. */
  DEAD_NODE,
  /**
   * Beside a suspended site, a node falls silent until its siblings have rebuilt its partitions.
   */
  LOST_HOST,
  /** Beside a suspended site, a node is drained and restarted. */
  DRAINED_RESTART;

  /** Whether it takes over a minute. */
  boolean isLong() {
    return this == DEAD_SITE || this == DEAD_NODE || needsSiblings();
  }

  boolean needsSiblings() {
    return this == LOST_HOST || this == DRAINED_RESTART;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
