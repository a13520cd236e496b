package io.kestrel.lab.trial;

import io.kestrel.lab.LabShape;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The death of site a, and its return under load. */
final class Outage {
  private static final String PHASE = "return";

  /** The MMEs are all home this long after their site serves. */
  private static final Duration HOMECOMING = Duration.ofSeconds(5);

  @Option(names = "--empty-disk", description = "Site a returns with empty disks, and rebuilds.")
  boolean emptyDisk;

  private double listensSeconds;
  private double servesSeconds;

  void begin(Trial trial, String phase) throws IOException, InterruptedException {
    trial.killSite(phase, emptyDisk);
  }

  /** Starts the site, in a phase that lasts until it serves all partitions and its own MMEs. */
  void end(Trial trial) throws IOException, InterruptedException {
    if (emptyDisk) {
      trial.phase("wipe");
      trial.lab().processes().wipe(trial.lab().processes().named("a"));
    }
    trial.phase(PHASE);
    long startNanos = System.nanoTime();
    trial.faults().restart();
    listensSeconds = (System.nanoTime() - startNanos) / 1e9;
    trial.faults().repair();
    servesSeconds = (System.nanoTime() - startNanos) / 1e9;
    trial.watch(HOMECOMING);
  }

  /** The requests of the return, if there was one, by the site that they were first sent to. */
  void print(LoadReport report, PrintWriter out) {
    Figures.named(report, PHASE)
        .ifPresent(phase -> {
          for (Kind kind : Trial.REQUESTS) {
            for (String site : LabShape.SITES) {
              String subject = BenchSummary.lowerCase(kind) + "_at_" + site;
              out.println(BenchSummary.waits(phase, subject, phase.at(site, kind)));
            }
          }
          out.printf(
              Locale.ROOT,
              "%s site_a listens_s=%.1f serves_s=%.1f%n",
              PHASE,
              listensSeconds,
              servesSeconds);
        });
  }
}
