package io.kestrel.raft;

/**
 * The timers and bounds of the log.
 *
 * @param settleNanos how long a site must be fit before ownership returns to it
 * @param suspendNanos how long a site must be silent before it is suspended
 * @param expiryNanos the owner declines a proposal that is older
 * @param windowEntries the most entries, proposals or queries under way
 * @param retainedEntries how far an absent follower may fall behind before it needs the whole state
 * @param spareEntries how many are kept that every follower has, since a standby may lack them
 */
public record Pace(
    long roundTripNanos,
    long heartbeatNanos,
    long electionNanos,
    long settleNanos,
    long suspendNanos,
    long expiryNanos,
    int windowEntries,
    int retainedEntries,
    int spareEntries) {
  /** A replica that was in touch so lately may assume that changes of keys still wait for it. */
  public static final long AWAITED_NANOS = 6_000_000_000L;

  /** Neither a site's record nor an operator has it suspended after a shorter silence. */
  long soonestSuspensionNanos() {
    return AWAITED_NANOS + expiryNanos;
  }

  /**
   * How far an absent follower may lag in large entries, such as Sh documents: 64 MiB for a site.
   */
  long retainedOversizeBytes() {
    return 16L * retainedEntries;
  }
}
