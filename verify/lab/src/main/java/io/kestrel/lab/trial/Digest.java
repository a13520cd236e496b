package io.kestrel.lab.trial;

import io.kestrel.load.Adversary;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.TextReport;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A report on one screen: a row for each phase, and a verdict on each promise. */
final class Digest {
  private Digest() {}

  static void print(LoadReport report, PrintWriter out) {
    out.printf("%n%-16s", "");
    Trial.REQUESTS.forEach(kind -> out.printf(" | %8s %6s %7s", kind + "/s", "p50 ms", "p99 ms"));
    out.printf(" | %7s  attaches in %.0f ms%n", "failed", report.targetMillis());
    for (LoadReport.Phase phase : report.phases()) {
      if (phase.traffic().requests().containsKey(Kind.ATTACH) && !phase.name().equals("sweep")) {
        printRow(new Figures(phase), out);
      }
    }
    out.println();
    printCalls(report, out);
    Figures.resumedSeconds(report)
        .ifPresent(seconds ->
            out.printf(Locale.ROOT, "registration resumed %.2f s after the kill%n%n", seconds));
    TextReport.print(report.verdicts(), out);
  }

  /** Each incoming VoLTE call is one LIR, and then one question to the MME. */
  private static void printCalls(LoadReport report, PrintWriter out) {
    List<String> phases = new ArrayList<>();
    for (LoadReport.Phase phase : report.phases()) {
      var figures = new Figures(phase);
      long calls = figures.of(Adversary.IMS, Kind.LIR).count();
      long failed =
          figures.of(Adversary.IMS, Kind.LIR).failed()
              + figures.of(Adversary.IMS, Kind.TADS).failed();
      if (calls > 0) {
        phases.add("  %-16s %d of %d".formatted(phase.name(), Math.max(0, calls - failed), calls));
      }
    }
    if (!phases.isEmpty()) {
      out.println("VoLTE calls routed (a site that is cut off refuses them):");
      phases.forEach(out::println);
      out.println();
    }
  }

  private static void printRow(Figures phase, PrintWriter out) {
    out.printf("%-16s", phase.name());
    for (Kind kind : Trial.REQUESTS) {
      out.printf(
          Locale.ROOT,
          " | %,8.0f %6.1f %7.1f",
          phase.servedPerSecond(kind),
          phase.of(kind).p50Millis(),
          phase.of(kind).p99Millis());
    }
    out.printf(Locale.ROOT, " | %,7d  %6.2f%%%n", phase.failed(), phase.onTimePercent());
  }
}
