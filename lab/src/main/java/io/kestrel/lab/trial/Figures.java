package io.kestrel.lab.trial;

import io.kestrel.check.Fault;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.report.LoadReport;
import java.util.OptionalDouble;

/** What the summaries say about one phase's ordinary traffic. */
record Figures(LoadReport.Phase phase) {
  private static final Tally.Summary NONE = new Tally.Summary(0, 0, 0, 0, 0, 0, 0);

  /** How long the first kill held registrations up, if there was one. */
  static OptionalDouble resumedSeconds(LoadReport report) {
    return report.faults().stream()
        .takeWhile(mark -> mark.fault() == Fault.NODE_STOPPED || mark.fault() == Fault.DISTURBED)
        .mapToDouble(LoadReport.MarkedFault::resumedSeconds)
        .max();
  }

  String name() {
    return phase.name();
  }

  Tally.Summary of(Kind kind) {
    LoadReport.Requests requests = phase.traffic().requests().get(kind);
    return requests == null ? NONE : requests.all();
  }

  Tally.Summary at(String site, Kind kind) {
    LoadReport.Requests requests = phase.traffic().requests().get(kind);
    return requests == null ? NONE : requests.bySite().getOrDefault(site, NONE);
  }

  double servedPerSecond(Kind kind) {
    return (of(kind).count() - of(kind).failed()) / phase.seconds();
  }

  long served() {
    return Trial.REQUESTS.stream().mapToLong(kind -> of(kind).count()).sum() - failed();
  }

  long failed() {
    return Trial.REQUESTS.stream().mapToLong(kind -> of(kind).failed()).sum();
  }

  /** Of the attaches. */
  double onTimePercent() {
    return 100 * of(Kind.ATTACH).onTimeShare();
  }
}
