package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.lab.TestCatalogue;
import io.kestrel.load.Adversary;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss bench}. Versions are compared by it, so its defaults and last lines never change. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Measure a lab under checked load. Exits 1 on a violation.")
public final class BenchCommand implements Callable<Integer> {

  private static final Duration RISE = Duration.ofSeconds(2);

  @Mixin RateOptions load = new RateOptions();

  @Option(names = "--duration", paramLabel = "TIME", description = "Measured (default: 60s).")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--kill-after",
      paramLabel = "TIME",
      description = "Kill site a so far into the measured time. 0 kills it before the warm-up.")
  @Nullable Duration killAfter;

  @Option(names = "--return", description = "Then start site a again, under the same load.")
  boolean returns;

  @Option(
      names = "--then",
      split = ",",
      paramLabel = "X",
      description =
          "Further scales, each measured for the same time, until attaches fall far behind.")
  List<BigDecimal> furtherScales = List.of();

  @Mixin Outage outage = new Outage();
  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = LoadOptions.withRacingPhones();

  private final BenchSummary summary = new BenchSummary();

  @Override
  public Integer call() throws Exception {
    Rates rates = load.rates();
    furtherScales.forEach(scale -> load.rates(scale.doubleValue())); // A bad one is refused now.
    Duration least = killAfter == null ? Duration.ZERO : killAfter.plus(outage.handover());
    if (duration.compareTo(least) <= 0) {
      throw new LabException("--duration must be over " + least.toSeconds() + "s");
    }
    if (returns ? killAfter == null : outage.emptyDisk) {
      throw new LabException("--return needs --kill-after, and --empty-disk needs both");
    }
    options.siteAStaysDead = Duration.ZERO.equals(killAfter) && !returns;
    return Trial.run(options, traffic, trial -> play(trial, rates), this::print);
  }

  private void play(Trial trial, Rates rates) throws IOException, InterruptedException {
    boolean deadThroughout = Duration.ZERO.equals(killAfter);
    trial.returnsSite = returns;
    if (traffic.adversaries.contains(Adversary.IMS)) {
      TestCatalogue.addFilterCriteria(trial.lab());
    }
    if (deadThroughout) {
      outage.beginBeforeLoad(trial);
    }
    trial.warmUp(rates, load.warmUp);
    if (killAfter == null || deadThroughout) {
      summary.measure(trial, deadThroughout ? "dead" : "steady", duration);
    } else {
      summary.measure(trial, "steady", killAfter);
      outage.beginUnderLoad(trial);
      summary.measure(trial, "dead", duration.minus(killAfter).minus(outage.handover()));
    }
    for (BigDecimal scale : furtherScales) {
      if (trial.isFarBehind()) {
        break;
      }
      trial.phase("rise-x" + scale);
      trial.load().ramp(load.rates(scale.doubleValue()), RISE);
      trial.watch(RISE.multipliedBy(2));
      summary.measure(trial, "x" + scale, duration);
    }
    if (returns) {
      outage.end(trial);
    }
  }

  private void print(LoadReport report, PrintWriter out) {
    report.print(out);
    summary.print(report, out);
    outage.print(report, out);
  }
}
