package io.kestrel.node;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Topology;
import java.util.Set;
import java.util.stream.Stream;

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
 * @param feedBytes of a page of the change feed in a small partition; the rings follow from it
 * @param minLogBytes checkpoints keep the write-ahead log no shorter than this, if it has room
 * @param maxLogBytes and no longer than this; in between, its length follows the state's size
 * @param settleNanos how long a site must be fit before ownership begins to return to it
 * @param suspendNanos how long a site's replica must be silent before it is suspended; the cluster
 *     file sets it
 * @param patience so it does this
 * @param options and these
 */
public record Tuning(
    long windowSeqs,
    int ceilingEpochs,
    int retainedEntries,
    int windowEntries,
    int sweepSteps,
    int busyBytes,
    int feedBytes,
    long minLogBytes,
    long maxLogBytes,
    long settleNanos,
    long suspendNanos,
    Patience patience,
    Set<Option> options) {
  public static final Tuning DEFAULT =
      new Tuning(1 << 14, 16, 16_384, 4096, 64L << 20, 16L << 30, 3_000_000_000L, 60_000_000_000L);

  private static final int MOST_WEIGHT = 4;

  /** What a cluster file may turn on. */
  public enum Option {
    /** An undamaged disk counts as whole after a reboot. */
    TRUSTS_DISKS,
    /** Every fifth IND is never used. */
    LEAVES_INDS_TO_HLR
  }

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
        48 << 10,
        minLogBytes,
        maxLogBytes,
        settleNanos,
        suspendNanos,
        Patience.DEFAULT,
        Set.of());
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
        feedBytes,
        minLogBytes,
        maxLogBytes,
        settleNanos,
        suspendNanos,
        patience,
        options);
  }

  public boolean trustsDisks() {
    return options.contains(Option.TRUSTS_DISKS);
  }

  public boolean leavesIndsToHlr() {
    return options.contains(Option.LEAVES_INDS_TO_HLR);
  }

  public Tuning suspendingAfter(long nanos) {
    return waiting(nanos, patience);
  }

  public Tuning waiting(long forASiteNanos, Patience forANode) {
    return withSettings(busyBytes, feedBytes, forASiteNanos, forANode, options);
  }

  public Tuning trustingDisks(boolean trusts) {
    return with(Option.TRUSTS_DISKS, trusts);
  }

  public Tuning leavingIndsToHlr(boolean leaves) {
    return with(Option.LEAVES_INDS_TO_HLR, leaves);
  }

  public Tuning busyFrom(int bytes) {
    return withSettings(bytes, feedBytes, suspendNanos, patience, options);
  }

  public Tuning feedingIn(int bytes) {
    return withSettings(busyBytes, bytes, suspendNanos, patience, options);
  }

  private Tuning with(Option option, boolean on) {
    Set<Option> chosen =
        Stream.of(Option.values())
            .filter(each -> each == option ? on : options.contains(each))
            .collect(toUnmodifiableSet());
    return withSettings(busyBytes, feedBytes, suspendNanos, patience, chosen);
  }

  private Tuning withSettings(
      int busyFromBytes, int pageBytes, long forASiteNanos, Patience forANode, Set<Option> chosen) {
    return new Tuning(
        windowSeqs,
        ceilingEpochs,
        retainedEntries,
        windowEntries,
        sweepSteps,
        busyFromBytes,
        pageBytes,
        minLogBytes,
        maxLogBytes,
        settleNanos,
        forASiteNanos,
        forANode,
        chosen);
  }
}
