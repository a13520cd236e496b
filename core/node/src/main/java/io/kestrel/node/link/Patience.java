package io.kestrel.node.link;

import io.kestrel.protocol.Timings;

/**
 * How long a site waits for a silent node before its other nodes rebuild that one's partitions.
 *
 * @param usualNanos while both other sites keep a partition going; 0 if no node is ever given up
 * @param urgentNanos beside a suspended site, where the partition takes no change meanwhile
 * @param standbys whether those nodes keep a copy ready
 */
public record Patience(long usualNanos, long urgentNanos, boolean standbys) {
  /** A process that crashes and is started again at once is usually back in this time. */
  private static final long URGENT_NANOS = 12_000_000_000L;

  public static final Patience DEFAULT = of(300_000_000_000L);

  public Patience(long usualNanos, long urgentNanos) {
    this(usualNanos, urgentNanos, false);
  }

  public static Patience of(long usualNanos) {
    return new Patience(
        usualNanos, usualNanos == 0 ? URGENT_NANOS : Math.min(usualNanos, URGENT_NANOS));
  }

  /** A standby serves within a second, so it waits only as long again as a link takes to fail. */
  public Patience withStandbys(Timings timings) {
    return new Patience(usualNanos, Math.min(urgentNanos, timings.suspectNanos()), true);
  }

  public boolean isEndless() {
    return usualNanos == 0;
  }
}
