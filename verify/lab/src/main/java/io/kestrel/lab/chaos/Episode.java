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
  /** Grows a site, or shrinks one that has grown. */
  RESIZE,
  /** The same, with a node killed while partitions move. */
  INTERRUPTED_RESIZE;

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
