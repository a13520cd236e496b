package io.kestrel.process;

import java.time.Duration;

/**
 * When an agent that has just started takes Diameter peers. While its site catches up, each of
 * their requests would cross to another site, and they are better off where they went meanwhile.
 * Some may have nowhere else, so it waits only for a catch-up that is under way, and not for long.
 */
final class Opening {
  static final Duration LINKING = Duration.ofSeconds(1);
  static final Duration STANDSTILL = Duration.ofSeconds(3);
  static final Duration LIMIT = Duration.ofSeconds(60);

  private int leastUnserved = Integer.MAX_VALUE;
  private Duration lastProgress = Duration.ZERO;

  /**
   * Call it again and again until it says yes.
   *
   * @param unserved the partitions that have no serving replica at this site
   * @param anyServes whether any replica serves, at any site within reach
   */
  boolean isDue(Duration waited, int unserved, boolean anyServes) {
    if (unserved < leastUnserved) {
      leastUnserved = unserved;
      lastProgress = waited;
    }
    return unserved == 0
        || (!anyServes && waited.compareTo(LINKING) >= 0)
        || waited.minus(lastProgress).compareTo(STANDSTILL) >= 0
        || waited.compareTo(LIMIT) >= 0;
  }
}
