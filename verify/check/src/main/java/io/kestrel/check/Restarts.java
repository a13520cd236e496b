package io.kestrel.check;

import java.util.ArrayList;
import java.util.List;

/** Infers the losses from the faults that a history marks. */
final class Restarts implements SlotLosses {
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

  @Override
  public Loss since(int subscriber, int site, long askedNanos, long seqsSince) {
    if (!conditions.faultsMarked()) {
      return seqsSince >= WINDOW_SEQS ? Loss.ANY : Loss.NONE;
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
    // A mark does not tell an empty disk from an old one.
    return count >= 2 && lost ? Loss.ANY : Loss.NONE;
  }
}
