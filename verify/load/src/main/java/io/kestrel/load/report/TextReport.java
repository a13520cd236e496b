package io.kestrel.load.report;

import io.kestrel.check.Verdict;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.measure.Timeline;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Results for a terminal. */
public final class TextReport {
  private TextReport() {}

  /** One line about one second. */
  public static String line(Timeline.Second second) {
    var line = new StringBuilder(String.format(Locale.ROOT, "%4d s", second.second() + 1));
    long failed = 0;
    for (Map.Entry<Kind, Tally.Summary> entry : second.ended().entrySet()) {
      Tally.Summary ended = entry.getValue();
      if (entry.getKey() == Kind.ATTACH) {
        line.append(String.format(Locale.ROOT, "  on time %6.2f%%", 100 * ended.onTimeShare()));
        continue;
      }
      failed += ended.failed();
      line.append(
          String.format(
              Locale.ROOT,
              "  %s %,7d/s p99 %6.1f ms",
              entry.getKey(),
              ended.count() - ended.failed(),
              ended.p99Millis()));
    }
    return line.append(String.format(Locale.ROOT, "  failed %,d", failed)).toString();
  }

  public static void print(List<Verdict> verdicts, PrintWriter out) {
    for (Verdict verdict : verdicts) {
      String word =
          verdict.violations() > 0 ? "BROKEN" : verdict.checks() > 0 ? "kept" : "untested";
      out.printf(
          Locale.ROOT,
          "%-9s %-66s %,13d checks%s%n",
          word,
          verdict.promise().statement(),
          verdict.checks(),
          verdict.violations() > 0 ? ", " + verdict.violations() + " violations" : "");
      verdict.evidence().forEach(line -> out.println("            " + line));
    }
    out.flush();
  }

  static void print(LoadReport report, PrintWriter out) {
    for (LoadReport.Phase phase : report.phases()) {
      out.printf(
          Locale.ROOT,
          "%n%s: %.1f s; the generator used %.2f cores, and at p99 wrote %.2f ms late"
              + " and read %.2f ms late; %.1f%% of the CPU time was stolen%n",
          phase.name(),
          phase.seconds(),
          phase.cpuCores(),
          phase.traffic().lateness().p99Millis(),
          phase.traffic().unread().p99Millis(),
          phase.stolenPercent());
      out.printf(
          Locale.ROOT,
          "  %-11s %9s %9s %9s %8s %8s %8s %8s%n",
          "",
          "a second",
          "failed",
          String.format(Locale.ROOT, "<=%.0f ms", report.targetMillis()),
          "p50 ms",
          "p99",
          "p99.9",
          "max");
      print(phase.traffic(), phase.seconds(), true, out);
      phase
          .adversaries()
          .forEach((name, group) -> {
            out.println(" " + name + ":");
            print(group, phase.seconds(), false, out);
          });
    }
    out.println();
    for (LoadReport.MarkedFault fault : report.faults()) {
      out.printf(
          Locale.ROOT,
          "at %6.1f s  %-16s %s%n",
          fault.atSeconds(),
          name(fault),
          fault.resumedSeconds() == 0
              ? "registration went on"
              : String.format(
                  Locale.ROOT, "registration resumed after %.2f s", fault.resumedSeconds()));
    }
    print(report.verdicts(), out);
  }

  static String name(LoadReport.MarkedFault fault) {
    return (fault.fault().name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + fault.site())
        .strip();
  }

  private static void print(
      LoadReport.Group group, double seconds, boolean bySite, PrintWriter out) {
    group
        .requests()
        .forEach((kind, requests) -> {
          out.println(row(kind.name(), requests.all(), seconds) + counts(requests.results()));
          requests.bySite().entrySet().stream()
              .filter(site -> bySite && kind != Kind.ATTACH && site.getValue().count() > 0)
              .forEach(site -> out.println(row("  at " + site.getKey(), site.getValue(), seconds)));
        });
    if (!group.counters().isEmpty()) {
      out.println(counts(group.counters()));
    }
  }

  private static String row(String name, Tally.Summary summary, double seconds) {
    return String.format(
        Locale.ROOT,
        "  %-11s %,9.0f %,9d %8.2f%% %8.1f %8.1f %8.1f %8.1f",
        name,
        summary.count() / seconds,
        summary.failed(),
        100 * summary.onTimeShare(),
        summary.p50Millis(),
        summary.p99Millis(),
        summary.p999Millis(),
        summary.maxMillis());
  }

  private static String counts(Map<String, Long> counts) {
    return counts.entrySet().stream()
        .map(count -> String.format(Locale.ROOT, "  %s: %,d", count.getKey(), count.getValue()))
        .collect(Collectors.joining());
  }
}
