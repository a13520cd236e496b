package io.kestrel.lab.trial;

import static io.kestrel.lab.trial.BenchSummary.lowerCase;

import io.kestrel.lab.LabException;
import io.kestrel.lab.LabShape;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.Shortfall;
import io.kestrel.load.workload.Comeback;
import io.kestrel.load.workload.Rates;
import io.kestrel.load.workload.Returns;
import io.kestrel.load.workload.Setbacks.Cause;
import io.kestrel.load.workload.Setbacks.Timer;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab comeback}. */
@Command(
    name = "comeback",
    sortOptions = false,
    description = {
      "Have every phone attach at once with site a dead, and time the last one.",
      "Exits 1 on a violation, or if some are still away at the limit."
    })
public final class ComebackCommand implements Callable<Integer> {
  private static final String PHASE = "comeback";
  private static final List<Integer> PERCENTS = List.of(50, 90, 99);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int POLLS_A_LINE = 20;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** Of a time in which every phone waits, so much is played, for the sites to calm down. */
  private static final Duration PLAYED_WAIT = Duration.ofSeconds(3);

  @Option(
      names = "--over",
      paramLabel = "TIME",
      description = "The phones' first tries are spread over this (default: 10s).")
  Duration over = Duration.ofSeconds(10);

  @Option(
      names = "--limit",
      paramLabel = "TIME",
      description = "Give up after playing for so long (default: 1h).")
  Duration limit = Duration.ofHours(1);

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "Attaches a second, from an earlier run (default: search for it).")
  @Nullable Double knownCapacity;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "The warm-up and the search start from this times 25,000 attaches a second.")
  double scale = 1;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Not measured (default: 30s).")
  Duration warmUp = Duration.ofSeconds(30);

  @Mixin TrialOptions options = new TrialOptions(40_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final BenchSummary summary = new BenchSummary(Shortfall.RATES_MILLIS);
  private final Map<Integer, Long> nanosByPercent = new LinkedHashMap<>();
  private final Map<String, Returns> groups = new LinkedHashMap<>();
  private double capacity;
  private long phones;
  private Duration skipped = Duration.ZERO;
  private Comeback progress = new Comeback(0, 0, 0);

  @Override
  public Integer call() throws Exception {
    Rates first = new Rates(Rates.PEAK.ulr(), Rates.PEAK.ulr(), 0).times(scale);
    if (scale == 0 || over.toSeconds() < 1 || knownCapacity != null && !(knownCapacity >= 1)) {
      throw new LabException("give a --scale and a --capacity above 0, and --over 1s or more");
    }
    // They retry in the comeback alone.
    traffic.phonesRetry = false;
    options.siteAStaysDead = true;
    int exitCode = Trial.run(options, traffic, trial -> play(trial, first), this::print);
    return progress.away() == 0 ? exitCode : 1;
  }

  private void play(Trial trial, Rates first) throws IOException, InterruptedException {
    trial.killSite("kill", false, false);
    trial.warmUp(first, warmUp);
    Capacity found =
        knownCapacity == null
            ? Capacity.find(trial, "search", first)
            : Capacity.of(2 * knownCapacity, first);
    found.rehearse(trial, first);
    capacity = found.attaches();
    trial.phase("rest");
    trial.load().setRates(Rates.NONE);
    trial.watch(PLAYED_WAIT);
    summary.measure(trial, PHASE, () -> comeBack(trial));
  }

  private void comeBack(Trial trial) throws InterruptedException {
    phones = trial.load().comeBack(over);
    long endNanos = trial.load().nowNanos() + limit.toNanos();
    int polls = 0;
    do {
      Thread.sleep(POLL);
      progress = trial.load().comeback();
      PERCENTS.stream()
          .filter(percent -> 100 * progress.away() <= (100 - percent) * phones)
          .forEach(percent -> nanosByPercent.putIfAbsent(percent, progress.lastNanos()));
      Duration idle = Duration.ofNanos(progress.idleNanos()).minus(PLAYED_WAIT);
      if (progress.away() > 0 && idle.compareTo(PLAYED_WAIT) > 0) {
        Trial.OUT.println("every phone that is away waits; skipping " + idle.toSeconds() + " s");
        trial.load().skip(idle);
        skipped = skipped.plus(idle);
      }
      if (++polls % POLLS_A_LINE == 0) {
        Trial.OUT.printf(Locale.ROOT, "%s  away %,d%n", trial.progress(), progress.away());
      }
    } while (progress.away() > 0 && trial.load().nowNanos() < endNanos);
    groups.put("all_phones", trial.load().returnsFrom(0));
    if (progress.away() == 0) {
      groups.put("last_tenth", trial.load().returnsFrom(nanosByPercent.getOrDefault(90, 0L)));
      groups.put("last_second", trial.load().returnsFrom(progress.lastNanos() - SECOND_NANOS));
    }
  }

  private void print(LoadReport report, PrintWriter out) {
    report.print(out);
    summary.print(report, out);
    Figures comeback = Figures.named(report, PHASE).orElseThrow();
    double most =
        Math.max(
            capacity, (double) comeback.servedEachSecond(report, List.of(Kind.ATTACH)).getMax());
    out.printf(Locale.ROOT, "capacity per_s attaches=%.0f%n", most);
    Map<String, Long> counters = comeback.phase().traffic().counters();
    out.printf(
        "%s phones all=%d away=%d waits_of_10_s=%d waits_of_12_min=%d waits_of_2_h=%d%n",
        PHASE,
        phones,
        progress.away(),
        counters.getOrDefault(Timer.OF_10_S.counter, 0L),
        counters.getOrDefault(Timer.OF_12_MIN.counter, 0L),
        counters.getOrDefault(Timer.OF_2_H.counter, 0L));
    out.print(PHASE + " attached_s");
    nanosByPercent.forEach(
        (percent, nanos) -> out.printf(Locale.ROOT, " p%d=%.1f", percent, nanos / 1e9));
    out.printf(
        Locale.ROOT,
        " last=%s least=%.1f skipped=%d%n",
        progress.away() == 0
            ? String.format(Locale.ROOT, "%.1f", progress.lastNanos() / 1e9)
            : "unknown",
        Math.max(phones / most, over.toMillis() / 1e3),
        skipped.toSeconds());
    groups.forEach((name, returns) -> printReasons(PHASE + " " + name, returns, out));
  }

  /** Why these phones came back no sooner. */
  private static void printReasons(String subject, Returns returns, PrintWriter out) {
    double count = Math.max(1, returns.phones());
    out.printf(
        Locale.ROOT,
        "%s count=%d mean_away_s=%.1f",
        subject,
        returns.phones(),
        returns.seconds() / count);
    double restSeconds = returns.seconds();
    for (Timer timer : Timer.values()) {
      double seconds = (double) returns.waits(timer) * timer.seconds;
      out.printf(Locale.ROOT, " in_timers_%s=%.1f", lowerCase(timer), seconds / count);
      restSeconds -= seconds;
    }
    out.printf(
        Locale.ROOT, " otherwise=%.1f%n%s last_failure_percent", restSeconds / count, subject);
    for (Cause cause : Cause.values()) {
      out.printf(Locale.ROOT, " %s=%.1f", lowerCase(cause), 100 * returns.after(cause) / count);
    }
    out.printf("%n%s site_percent", subject);
    for (int site = 0; site < LabShape.SITES.size(); site++) {
      out.printf(Locale.ROOT, " %s=%.1f", LabShape.SITES.get(site), 100 * returns.at(site) / count);
    }
    out.println();
  }
}
