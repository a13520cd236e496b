package io.kestrel.node;

import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Topology;

/**
 * Sizes that only the simulator and the warm-up change, to make rare paths run often.
 *
 * @param windowSeqs the SEQs of one epoch; at least 32, and the same for a cluster's whole life
 * @param ceilingEpochs how far the ceiling is above the epoch; more than 3, and also fixed for life
 * @param retainedEntries how far an absent follower may fall behind before it needs a partition's
 *     state
 * @param windowEntries the most entries, proposals or queries under way in one partition
 * @param sweepSteps how many steps of a sweep an owner submits at once
 * @param busyBytes a shard that writes this much log a millisecond gathers its batches and probes
 * @param minLogBytes checkpoints keep the write-ahead log no shorter than this, if it has room
 * @param maxLogBytes and no longer than this; in between, its length follows the state's size
 * @param settleNanos how long a site must be fit before ownership begins to return to it
 * @param suspendNanos how long a site's replica must be silent before it is suspended; the cluster
 *     file sets it
 * @param patience so it does this
 * @param trustsDisks and this: whether an undamaged disk counts as whole after a reboot
 * @param leavesIndsToHlr and this: whether every fifth IND is never used
 */
public record Tuning(
    long windowSeqs,
    int ceilingEpochs,
    int retainedEntries,
    int windowEntries,
    int sweepSteps,
    int busyBytes,
    long minLogBytes,
    long maxLogBytes,
    long settleNanos,
    long suspendNanos,
    Patience patience,
    boolean trustsDisks,
    boolean leavesIndsToHlr) {
  public static final Tuning DEFAULT =
      new Tuning(1 << 14, 16, 16_384, 4096, 64L << 20, 16L << 30, 3_000_000_000L, 60_000_000_000L);

  private static final int MOST_WEIGHT = 4;

  public Tuning(
      long windowSeqs,
      int ceilingEpochs,
      int retainedEntries,
      int windowEntries,
      long minLogBytes,
      long maxLogBytes,
      long settleNanos,
      long suspendNanos) {
    this(
        windowSeqs,
        ceilingEpochs,
        retainedEntries,
        windowEntries,
        1,
        8 << 10,
        minLogBytes,
        maxLogBytes,
        settleNanos,
        suspendNanos,
        Patience.DEFAULT,
        false,
        false);
  }

  /** Gives fewer partitions more each, so that the cluster can do as much as with the default. */
  public Tuning ofPartitions(int partitions) {
    double weight = Math.clamp((double) Topology.DEFAULT_PARTITIONS / partitions, 1, MOST_WEIGHT);
    return new Tuning(
        windowSeqs,
        ceilingEpochs,
        (int) Math.round(weight * retainedEntries),
        (int) Math.round(weight * windowEntries),
        (int) Math.round(weight * sweepSteps),
        busyBytes,
        minLogBytes,
        maxLogBytes,
        settleNanos,
        suspendNanos,
        patience,
        trustsDisks,
        leavesIndsToHlr);
  }

  public Tuning suspendingAfter(long nanos) {
    return waiting(nanos, patience);
  }

  public Tuning waiting(long forASiteNanos, Patience forANode) {
    return withSettings(busyBytes, forASiteNanos, forANode, trustsDisks, leavesIndsToHlr);
  }

  public Tuning trustingDisks(boolean trusts) {
    return withSettings(busyBytes, suspendNanos, patience, trusts, leavesIndsToHlr);
  }

  public Tuning leavingIndsToHlr(boolean leaves) {
    return withSettings(busyBytes, suspendNanos, patience, trustsDisks, leaves);
  }

  public Tuning busyFrom(int bytes) {
    return withSettings(bytes, suspendNanos, patience, trustsDisks, leavesIndsToHlr);
  }

  private Tuning withSettings(
      int busyFromBytes, long forASiteNanos, Patience forANode, boolean trusts, boolean leaves) {
    return new Tuning(
        windowSeqs,
        ceilingEpochs,
        retainedEntries,
        windowEntries,
        sweepSteps,
        busyFromBytes,
        minLogBytes,
        maxLogBytes,
        settleNanos,
        forASiteNanos,
        forANode,
        trusts,
        leaves);
  }
}
