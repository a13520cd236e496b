package io.kestrel.lab.trial;

import io.kestrel.lab.LabShape;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Option;

/** The death of site a, and its return under load. */
final class Outage {
  private static final String PHASE = "return";
  static final String HANDOVER = "handover";

  /** The MMEs are all home this long after their site serves. */
  private static final Duration HOMECOMING = Duration.ofSeconds(5);

  @Option(names = "--empty-disk", description = "Site a returns with empty disks, and rebuilds.")
  boolean emptyDisk;

  @Option(
      names = "--silently",
      description = "Site a closes no connection as it dies, so its MMEs wait for their timeout.")
  boolean silently;

  private double listensSeconds;
  private double servesSeconds;

  /** The time after the death that is reported apart. It covers the move of the site's MMEs. */
  Duration handover() {
    return Duration.ofSeconds(silently ? 6 : 3);
  }

  void beginUnderLoad(Trial trial) throws IOException, InterruptedException {
    trial.killSite(HANDOVER, emptyDisk, silently);
    // A failover makes the load compile much of its code again, which must not make it late.
    trial.lendCoresOfSiteA(true);
    trial.watch(handover());
    trial.lendCoresOfSiteA(false);
    trial.lab().processes().kill(trial.lab().processes().named("a"));
  }

  void beginBeforeLoad(Trial trial) throws IOException, InterruptedException {
    trial.killSite("kill", emptyDisk, false);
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

  /** The requests of the handover and the return, by the site that they were first sent to. */
  void print(LoadReport report, PrintWriter out) {
    Figures.named(report, HANDOVER)
        .ifPresent(phase -> {
          printBySite(phase, Trial.REQUESTS, out);
          printBySite(phase, List.of(Kind.RACING_ULR, Kind.ATTACH), out);
        });
    Figures.named(report, PHASE)
        .ifPresent(phase -> {
          printBySite(phase, Trial.REQUESTS, out);
          out.printf(
              Locale.ROOT,
              "%s site_a listens_s=%.1f serves_s=%.1f%n",
              PHASE,
              listensSeconds,
              servesSeconds);
        });
  }

  private static void printBySite(Figures phase, List<Kind> kinds, PrintWriter out) {
    for (Kind kind : kinds) {
      for (String site : LabShape.SITES) {
        String subject = BenchSummary.lowerCase(kind) + "_at_" + site;
        out.println(BenchSummary.waits(phase, subject, phase.at(site, kind)));
      }
    }
  }
}
