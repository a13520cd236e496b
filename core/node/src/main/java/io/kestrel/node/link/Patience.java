package io.kestrel.node.link;

/**
 * How long a site waits for a silent node before its other nodes rebuild that one's partitions.
 *
 * @param usualNanos while both other sites keep a partition going; 0 if no node is ever given up
 * @param urgentNanos beside a suspended site, where the partition takes no change meanwhile
 */
public record Patience(long usualNanos, long urgentNanos) {
  /** A process that crashes and is started again at once is usually back in this time. */
  private static final long URGENT_NANOS = 12_000_000_000L;

  public static final Patience DEFAULT = of(300_000_000_000L);

  public static Patience of(long usualNanos) {
    return new Patience(
        usualNanos, usualNanos == 0 ? URGENT_NANOS : Math.min(usualNanos, URGENT_NANOS));
  }

  public boolean isEndless() {
    return usualNanos == 0;
  }
}
