package io.kestrel.load;

import io.kestrel.check.Event;
import io.kestrel.check.Fault;
import io.kestrel.check.Verdict;
import io.kestrel.load.measure.HostTime;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.measure.Meter;
import io.kestrel.load.measure.Resumption;
import io.kestrel.load.measure.Timeline;
import io.kestrel.load.report.LoadReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Notes when phases begin and faults are marked, and makes the report from that and the meters. */
final class Logbook {
  /** Registration is watched for this long after a fault, or until the next. */
  private static final long WATCH_NANOS = 10_000_000_000L;

  /** Marks this close together belong to one fault. */
  private static final long TOGETHER_NANOS = 500_000_000;

  private record Start(String name, long nanos, long cpuNanos, HostTime host) {}

  private final Target target;
  private final List<Start> starts = new ArrayList<>();
  private final List<Event.Marked> marks = new ArrayList<>();

  Logbook(Target target) {
    this.target = target;
  }

  /** Begins a phase, and ends the last. The report leaves out the final one. */
  void phase(String name, long nanos) {
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    starts.add(new Start(name, nanos, cpu.toNanos(), HostTime.now()));
  }

  void mark(Event.Marked mark) {
    marks.add(mark);
  }

  /** The workers must have stopped, and the last two phases be the sweep and the end. */
  LoadReport report(List<Worker> workers, Timeline timeline) {
    Resumption resumption = sum(workers, Meter::registrations);
    Resumption attaches = sum(workers, Meter::attaches);
    List<LoadReport.Phase> phases = new ArrayList<>();
    for (int i = 0; i + 1 < starts.size(); i++) {
      LoadReport.Phase phase = phase(workers, i, attaches);
      if (!phase.traffic().requests().isEmpty() || i > 0 && !phase.adversaries().isEmpty()) {
        phases.add(phase);
      }
    }
    long sweepSecond = starts.get(starts.size() - 2).nanos() / 1_000_000_000;
    return new LoadReport(
        LoadReport.VERSION,
        target.roundTrip().plusNanos(Meter.ALLOWANCE_NANOS).toNanos() / 1e6,
        Verdict.merge(workers.stream().map(worker -> worker.checker.verdicts()).toList()),
        phases,
        marks.stream().map(mark -> fault(mark, resumption)).toList(),
        timeline.seconds().stream().limit(sweepSecond).toList(),
        new LoadReport.Steps(Resumption.STEP_NANOS / 1e6, resumption.due(), resumption.missed()),
        List.of());
  }

  private static Resumption sum(List<Worker> workers, Function<Meter, Resumption> steps) {
    var sum = new Resumption();
    workers.stream()
        .filter(worker -> worker.share.adversary() == null)
        .forEach(worker -> sum.add(steps.apply(worker.pool.meter())));
    return sum;
  }

  private LoadReport.Phase phase(List<Worker> workers, int index, Resumption attaches) {
    Map<String, LoadReport.Group> adversaries = new LinkedHashMap<>();
    for (Adversary adversary : Adversary.values()) {
      LoadReport.Group group = group(workers, adversary, index);
      if (!group.requests().isEmpty()) {
        adversaries.put(adversary.name().toLowerCase(Locale.ROOT), group);
      }
    }
    Start start = starts.get(index);
    Start end = starts.get(index + 1);
    double nanos = (double) (end.nanos() - start.nanos());
    return new LoadReport.Phase(
        start.name(),
        start.nanos() / 1e9,
        nanos / 1e9,
        (end.cpuNanos() - start.cpuNanos()) / nanos,
        end.host().stolenPercentSince(start.host()),
        attaches.settledNanos(start.nanos(), end.nanos()) / 1e9,
        group(workers, null, index),
        adversaries);
  }

  private LoadReport.Group group(List<Worker> workers, @Nullable Adversary adversary, int phase) {
    var sum = new Ledger(target.sites().size());
    workers.stream()
        .filter(worker -> worker.share.adversary() == adversary)
        .forEach(worker -> sum.add(worker.pool.meter().ledgers().get(phase)));
    return LoadReport.Group.of(sum, target.siteNames());
  }

  private LoadReport.MarkedFault fault(Event.Marked mark, Resumption resumption) {
    long untilNanos =
        marks.stream()
            .mapToLong(Event.Marked::nanos)
            .filter(nanos -> nanos > mark.nanos() + TOGETHER_NANOS)
            .reduce(mark.nanos() + WATCH_NANOS, Math::min);
    boolean ofLinks = mark.fault() == Fault.SPLIT || mark.fault() == Fault.HEALED;
    return new LoadReport.MarkedFault(
        mark.nanos() / 1e9,
        mark.fault(),
        ofLinks ? "" : target.siteNames().get(mark.site()),
        resumption.disturbedNanos(mark.nanos(), untilNanos) / 1e9);
  }
}
