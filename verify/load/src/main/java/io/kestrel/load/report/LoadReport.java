package io.kestrel.load.report;

import io.kestrel.api.Json;
import io.kestrel.check.Fault;
import io.kestrel.check.Verdict;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.measure.Tally;
import io.kestrel.load.measure.Timeline;
import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The results of a run. Times count from its start.
 *
 * @param version of this structure, as JSON
 * @param targetMillis the longest wait that is on time
 * @param seconds the ordinary traffic, without the adversaries and the final sweep
 */
public record LoadReport(
    int version,
    double targetMillis,
    List<Verdict> verdicts,
    List<Phase> phases,
    List<MarkedFault> faults,
    List<Timeline.Second> seconds,
    Steps registrations,
    List<Gauge> gauges) {
  public static final int VERSION = 1;

  /**
   * The requests that were due in one stretch of the run.
   *
   * @param cpuCores what the whole generating process used
   * @param stolenPercent what the hypervisor took of the time in which any core had work
   * @param settledSeconds how long after its start attaches were no longer refused or held up
   */
  public record Phase(
      String name,
      double startSeconds,
      double seconds,
      double cpuCores,
      double stolenPercent,
      double settledSeconds,
      Group traffic,
      Map<String, Group> adversaries) {}

  /**
   * The requests of the ordinary traffic, or of one adversary.
   *
   * @param lateness how long after they were due the generator had written them, at most
   * @param unread how long their answers lay in the generator's sockets, at most
   */
  public record Group(
      Map<Kind, Requests> requests,
      Map<String, Long> counters,
      Tally.Summary lateness,
      Tally.Summary unread) {

    public static Group of(Ledger ledger, List<String> sites) {
      Map<Kind, Requests> requests = new EnumMap<>(Kind.class);
      for (Kind kind : Kind.values()) {
        Map<String, Tally.Summary> bySite = new LinkedHashMap<>();
        for (int site = 0; site < sites.size(); site++) {
          bySite.put(sites.get(site), ledger.tally(kind, site).summary());
        }
        Tally.Summary all = ledger.total(kind).summary();
        if (all.count() > 0) {
          requests.put(kind, new Requests(all, bySite, ledger.results(kind)));
        }
      }
      return new Group(
          requests, ledger.counters(), ledger.lateness().summary(), ledger.unread().summary());
    }
  }

  /**
   * The requests of one kind.
   *
   * @param bySite by the site of their first transmission
   * @param results how each transmission ended
   */
  public record Requests(
      Tally.Summary all, Map<String, Tally.Summary> bySite, Map<String, Long> results) {}

  /**
   * A fault or a repair.
   *
   * @param site empty if it concerns no single site
   * @param resumedSeconds how long after it ULRs last failed or were held up
   */
  public record MarkedFault(double atSeconds, Fault fault, String site, double resumedSeconds) {}

  /** The ULRs that were due in each short step, and those that failed or were held up. */
  public record Steps(double stepMillis, int[] due, int[] missed) {}

  /** A size in each second, for up to three sites or processes. */
  public record Gauge(String name, Map<String, List<Long>> mebibytes) {}

  public LoadReport with(List<Gauge> sampled) {
    return new LoadReport(
        version, targetMillis, verdicts, phases, faults, seconds, registrations, sampled);
  }

  /** Whether no promise was broken. */
  public boolean passed() {
    return verdicts.stream().allMatch(verdict -> verdict.violations() == 0);
  }

  public void print(PrintWriter out) {
    TextReport.print(this, out);
  }

  /** Writes report.json and report.html, and returns the second. */
  public Path write(Path folder) throws IOException {
    Folders.create(folder);
    Files.write(folder.resolve("report.json"), Json.bytes(this));
    return Files.writeString(folder.resolve("report.html"), HtmlReport.of(this));
  }
}
