package io.kestrel.lab.trial;

import io.kestrel.lab.LabShape;
import io.kestrel.lab.trial.Usage.User;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.report.LoadReport;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * The benchmark's full report, and then its stable lines of {@code phase subject name=value ...}.
 *
 * @param usage of each measured phase
 */
record BenchSummary(Map<String, Usage> usage) {

  void print(LoadReport report, PrintWriter out) {
    report.print(out);
    out.println();
    for (LoadReport.Phase phase : report.phases()) {
      Usage used = usage.get(phase.name());
      if (used != null) {
        var figures = new Figures(phase);
        Trial.REQUESTS.forEach(kind -> printWaits(figures, kind, out));
        out.printf(
            Locale.ROOT,
            "%s attach on_time_percent=%.3f within_ms=%.0f%n",
            phase.name(),
            figures.onTimePercent(),
            report.targetMillis());
        printUse(phase.name() + " cpu_s", used::cpuSeconds, out);
        printUse(
            phase.name() + " cpu_us_per_request",
            user -> 1e6 * used.cpuSeconds(user) / figures.served(),
            out);
        printUse(phase.name() + " largest_rss_mib", user -> used.largestBytes(user) >> 20, out);
      }
    }
    Figures.resumedSeconds(report)
        .ifPresent(seconds -> out.printf(Locale.ROOT, "handover resumed_s=%.2f%n", seconds));
  }

  private static void printWaits(Figures figures, Kind kind, PrintWriter out) {
    Tally.Summary all = figures.of(kind);
    out.printf(
        Locale.ROOT,
        "%s %s per_s=%.0f failed=%d p50_ms=%.1f p99_ms=%.1f p999_ms=%.1f",
        figures.name(),
        lowerCase(kind),
        figures.servedPerSecond(kind),
        all.failed(),
        all.p50Millis(),
        all.p99Millis(),
        all.p999Millis());
    for (String site : LabShape.SITES) {
      out.printf(Locale.ROOT, " %s_p99_ms=%.1f", site, figures.at(site, kind).p99Millis());
    }
    out.println();
  }

  private static void printUse(String subject, ToDoubleFunction<User> amount, PrintWriter out) {
    out.print(subject);
    for (User user : User.values()) {
      out.printf(Locale.ROOT, " %s=%.1f", lowerCase(user), amount.applyAsDouble(user));
    }
    out.println();
  }

  private static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
