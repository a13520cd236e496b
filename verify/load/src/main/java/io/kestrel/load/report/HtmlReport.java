package io.kestrel.load.report;

import static java.util.stream.Collectors.joining;

import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Tally;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** A page that needs nothing else: plots over time, and then the tables and verdicts. */
final class HtmlReport {
  private static final List<Kind> REQUESTS = List.of(Kind.AIR, Kind.ULR, Kind.SRR);

  private HtmlReport() {}

  static String of(LoadReport report) {
    var text = new StringWriter();
    report.print(new PrintWriter(text));
    return """
    <!DOCTYPE html>
    <html lang="en"><meta charset="utf-8"><title>Kestrel HSS load report</title>
    <style>
    body { font: 15px system-ui, sans-serif; max-width: 1000px; margin: 2em auto; color: #222 }
    svg { width: 100%%; font-size: 12px } h2 { font-size: 16px; margin: 1.2em 0 0 }
    pre { font-size: 12px; overflow-x: auto } .kept { color: #17692e } .broken { color: #b3261e }
    </style>
    <h1>Load report: %s</h1>
    %s%s%s%s%s<h2>Phases and verdicts</h2><pre>%s</pre></html>
    """
        .formatted(
            report.passed()
                ? "<span class=kept>no violation</span>"
                : "<span class=broken>a promise was broken</span>",
            plot(
                report,
                "Answered, a second",
                false,
                REQUESTS,
                s -> (double) s.count() - s.failed()),
            plot(
                report,
                "99th percentile of the wait, ms",
                true,
                REQUESTS,
                Tally.Summary::p99Millis),
            plot(
                report,
                "Attaches within " + Math.round(report.targetMillis()) + " ms, %",
                false,
                List.of(Kind.ATTACH),
                s -> 100 * s.onTimeShare()),
            plot(report, "Failed, a second", false, REQUESTS, s -> (double) s.failed()),
            report.gauges().stream().map(gauge -> plot(report, gauge)).collect(joining()),
            Plot.escape(text.toString()));
  }

  private static String plot(
      LoadReport report,
      String title,
      boolean logarithmic,
      List<Kind> kinds,
      ToDoubleFunction<Tally.Summary> figure) {
    List<Plot.Series> series =
        kinds.stream()
            .map(kind ->
                new Plot.Series(
                    kind.name(),
                    report.seconds().stream()
                        .map(second -> second.ended().get(kind))
                        .mapToDouble(s -> s == null ? Double.NaN : figure.applyAsDouble(s))
                        .toArray()))
            .toList();
    return plot(report, title, logarithmic, series);
  }

  private static String plot(LoadReport report, LoadReport.Gauge gauge) {
    List<Plot.Series> series =
        gauge.mebibytes().entrySet().stream()
            .map(line ->
                new Plot.Series(
                    line.getKey(),
                    line.getValue().stream()
                        .limit(report.seconds().size())
                        .mapToDouble(Long::doubleValue)
                        .toArray()))
            .toList();
    return plot(report, gauge.name() + ", MiB", false, series);
  }

  private static String plot(
      LoadReport report, String title, boolean logarithmic, List<Plot.Series> series) {
    List<Plot.Marker> markers =
        report.faults().stream()
            .map(fault -> new Plot.Marker(fault.atSeconds(), TextReport.name(fault)))
            .toList();
    return "<h2>" + title + "</h2>" + new Plot(series, logarithmic).svg(markers);
  }
}
