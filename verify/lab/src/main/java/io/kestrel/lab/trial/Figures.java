package io.kestrel.lab.trial;

import io.kestrel.check.Fault;
import io.kestrel.load.Adversary;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.report.LoadReport;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/** What the summaries say about one phase's ordinary traffic. */
record Figures(LoadReport.Phase phase) {
  static final Set<Kind> OF_IMS = EnumSet.range(Kind.UAR, Kind.SNR);

  private static final Tally.Summary NONE = new Tally.Summary(0, 0, 0, 0, 0, 0, 0);
  private static final Set<Kind> ALL = Set.of(Kind.AIR, Kind.ULR, Kind.RACING_ULR, Kind.SRR);
  private static final Set<Fault> KILLS =
      Set.of(Fault.NODE_STOPPED, Fault.DISK_LOST, Fault.DISTURBED);

  /** A phase in which nothing was sent is not in a report. */
  static Optional<Figures> named(LoadReport report, String name) {
    return report.phases().stream()
        .filter(p -> p.name().equals(name))
        .findFirst()
        .map(Figures::new);
  }

  /** How long the first kill held registrations up, if there was one. */
  static OptionalDouble resumedSeconds(LoadReport report) {
    return report.faults().stream()
        .takeWhile(mark -> KILLS.contains(mark.fault()))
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

  Tally.Summary of(Adversary adversary, Kind kind) {
    LoadReport.Group group = phase.adversaries().get(BenchSummary.lowerCase(adversary));
    LoadReport.Requests requests = group == null ? null : group.requests().get(kind);
    return requests == null ? NONE : requests.all();
  }

  /** Of the adversary, or else of the ordinary phones. */
  Tally.Summary ofIms(Kind kind) {
    return of(kind).count() > 0 ? of(kind) : of(Adversary.IMS, kind);
  }

  /** The successes in each whole second of the phase, whenever their requests were due. */
  LongSummaryStatistics servedEachSecond(LoadReport report, List<Kind> kinds) {
    return report.seconds().stream()
        .filter(second -> second.second() >= phase.startSeconds())
        .filter(second -> second.second() + 1 <= phase.startSeconds() + phase.seconds())
        .mapToLong(second -> kinds.stream().mapToLong(second::served).sum())
        .summaryStatistics();
  }

  Tally.Summary at(String site, Kind kind) {
    LoadReport.Requests requests = phase.traffic().requests().get(kind);
    return requests == null ? NONE : requests.bySite().getOrDefault(site, NONE);
  }

  double servedPerSecond(Kind kind) {
    return servedPerSecond(of(kind));
  }

  double servedPerSecond(Tally.Summary requests) {
    return (requests.count() - requests.failed()) / phase.seconds();
  }

  long served() {
    return ALL.stream().mapToLong(kind -> of(kind).count()).sum() - failed();
  }

  long failed() {
    return ALL.stream().mapToLong(kind -> of(kind).failed()).sum();
  }

  /** Of the attaches. */
  double onTimePercent() {
    return 100 * of(Kind.ATTACH).onTimeShare();
  }
}
