package io.kestrel.check;

import java.util.ArrayList;
import java.util.List;

/** Knows when restarts may have made a site forget which MME has an IND. */
final class Restarts {
  /** A restart skips the rest of a window of this many SEQs, so two skip a whole one. */
  private static final long WINDOW_SEQS = 1 << 14;

  private final Conditions conditions;
  private final List<Event.Marked> stops = new ArrayList<>();

  Restarts(Conditions conditions) {
    this.conditions = conditions;
  }

  void onMarked(Event.Marked mark) {
    if (mark.fault() == Fault.NODE_STOPPED || mark.fault() == Fault.DISK_LOST) {
      stops.add(mark);
    }
  }

  /**
   * One restart never loses an assignment. More may, if it had not reached the disk before the
   * first, or if a disk was lost.
   *
   * @param askedNanos when the MME asked for the vector that made the assignment
   * @param seqsSince how far the site's SEQ has moved since
   */
  boolean mayHaveForgotten(int site, long askedNanos, long seqsSince) {
    if (!conditions.faultsMarked()) {
      return seqsSince >= WINDOW_SEQS;
    }
    int count = 0;
    boolean lost = false;
    // A mark comes a little before its fault, so one just before the request also counts.
    long slackNanos = conditions.lastInstantsNanos();
    for (Event.Marked stop : stops.reversed()) {
      if (stop.nanos() < askedNanos - slackNanos) {
        break;
      }
      if (stop.site() == site) {
        count++;
        lost |= stop.fault() == Fault.DISK_LOST || stop.nanos() <= askedNanos + slackNanos;
      }
    }
    return count >= 2 && lost;
  }
}
