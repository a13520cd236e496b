package io.kestrel.simulator.traffic;

import io.kestrel.check.Event;
import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;

/** The stated limits under which one AIR may fail in a split. */
final class SplitLimits {
  /** A lane keeps this many epochs for restarts. */
  private static final int SAFE_RESTARTS = 3;

  private final Tuning tuning;
  private final long[] spentSeqs;
  private final int[] restarts = new int[Endpoint.SITES];

  SplitLimits(int subscribers, Tuning tuning) {
    this.tuning = tuning;
    spentSeqs = new long[subscribers];
  }

  void onSeqsSpent(int subscriber, long seqs) {
    spentSeqs[subscriber] += seqs;
  }

  void onRestart(int site) {
    restarts[site]++;
  }

  boolean excuse(Event.Sent air, int resultCode) {
    if (resultCode == Result.TOO_BUSY.code()) {
      return false;
    }
    // An AIR that fails over spends its SEQs twice.
    boolean outOfRoom =
        2 * spentSeqs[air.subject()] >= tuning.windowSeqs() || restarts[air.site()] > SAFE_RESTARTS;
    return outOfRoom && tuning.windowSeqs() < Tuning.DEFAULT.windowSeqs();
  }
}
