package io.kestrel.check;

/**
 * What the checker must know besides the events.
 *
 * @param stragglerNanos a ULR may take effect after another MME's that was sent at most this much
 *     later: the server's own allowance, plus the longest delay on the way to an agent
 * @param lastInstantsNanos a crash may lose the IND assignments of this long before it
 * @param faultsMarked every node restart is in the history; otherwise a jump of SEQ implies some
 * @param splitFailureShare the share of a site's AIRs that may fail in a split
 * @param leavesIndsToHlr the last IND of each five is an HLR's
 */
public record Conditions(
    Range subscribers,
    Start start,
    long stragglerNanos,
    long lastInstantsNanos,
    boolean faultsMarked,
    double splitFailureShare,
    boolean leavesIndsToHlr) {

  /** The state of the subscribers when the history begins. */
  public enum Start {
    /** Provisioned with their own numbers, and never registered. */
    NEW,
    /** Provisioned with their own numbers, and registered anywhere or nowhere. */
    USED,
    /** Nothing is known: they may not even exist. */
    UNKNOWN
  }

  /** Whether AIRs may queue, so that a slow one need not be a sign of a fault. */
  boolean mayQueue() {
    return splitFailureShare > 0;
  }

  /** For a test that starts a new cluster, marks every fault and never overloads it. */
  public static Conditions strict(Range subscribers, long stragglerNanos) {
    return new Conditions(subscribers, Start.NEW, stragglerNanos, 2_000_000_000L, true, 0, false);
  }
}
