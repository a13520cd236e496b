package io.kestrel.lab.trial;

import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.Target;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab overload}. */
@Command(
    name = "overload",
    sortOptions = false,
    description = {
      "Find site a's capacity, offer it three times that with retries, and time its recovery.",
      "A new lab has one shard and one agent thread at each site. Exits 1 on a violation."
    })
public final class OverloadCommand implements Callable<Integer> {
  private static final double GROWTH = 1.15;
  private static final Duration STEP = Duration.ofSeconds(3);
  private static final Duration CALM = Duration.ofSeconds(10);

  /** The search ends when so many steps in a row serve less than this share of their rates. */
  private static final int SHORT_STEPS = 3;

  private static final double SERVED_SHARE = 0.95;
  private static final double BEHIND_MILLIS = 100;

  @Mixin RateOptions load = new RateOptions();

  @Option(names = "--factor", paramLabel = "X", description = "Times the capacity (default: 3).")
  double factor = 3;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Of the overload (default: 20s).")
  Duration duration = Duration.ofSeconds(20);

  @Mixin TrialOptions options = new TrialOptions(2_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final BenchSummary summary = new BenchSummary();
  private double capacity;
  private double attachCapacity;

  public OverloadCommand() {
    // With its retries, the load sends about eight times what the site serves.
    traffic.defaultThreads = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2);
  }

  @Override
  public Integer call() throws Exception {
    Rates first = load.rates();
    if (!(factor >= 1 && factor <= 20)
        || duration.toSeconds() < 1
        || first.ulr() * first.air() == 0) {
      throw new LabException(
          "give AIRs and ULRs, a --factor from 1 to 20, and a --duration of 1s or more");
    }
    options.shape.defaultToOneThread();
    return Trial.run(
        options, traffic, OverloadCommand::siteAAlone, trial -> play(trial, first), this::print);
  }

  /** A generator can outrun one site. An MME retries at another site, so a stands for all three. */
  private static Target siteAAlone(Lab lab) throws IOException {
    Target all = Target.ofLab(lab.folder().root());
    Target.Site a = all.sites().getFirst();
    return all.through(
        all.sites().stream().map(site -> new Target.Site(site.name(), a.agents())).toList());
  }

  private void play(Trial trial, Rates first) throws InterruptedException {
    trial.warmUp(first, load.warmUp);
    // The first search can end early, on code that has yet to be compiled for so much load.
    search(trial, first, "first search");
    rest(trial, first.times(0.5 * capacity / first.total()), "first rest");
    search(trial, first.times(capacity / first.total()), "search");
    Rates full = first.times(capacity / first.total());
    Rates normal = full.times(0.5);
    rest(trial, normal, "rest");
    summary.measure(trial, "before", CALM);
    trial.load().setRates(full.times(factor));
    summary.measure(trial, "overload", duration);
    trial.load().setRates(normal);
    summary.measure(trial, "after", CALM);
  }

  private static void rest(Trial trial, Rates rates, String phase) throws InterruptedException {
    trial.phase(phase);
    trial.load().setRates(rates);
    trial.watch(CALM);
  }

  /** The capacity is the most that any step served, also beyond the first refusals. */
  private void search(Trial trial, Rates first, String phase) throws InterruptedException {
    trial.phase(phase);
    int shortSteps = 0;
    for (Rates rates = first; shortSteps < SHORT_STEPS; rates = rates.times(GROWTH)) {
      trial.load().setRates(rates);
      trial.watch(STEP);
      double served = servedPerSecond(trial, Trial.REQUESTS);
      capacity = Math.max(capacity, served);
      attachCapacity = Math.max(attachCapacity, servedPerSecond(trial, List.of(Kind.ATTACH)));
      shortSteps = served < SERVED_SHARE * rates.total() ? shortSteps + 1 : 0;
    }
    if (attachCapacity == 0) {
      throw new LabException("no attach succeeded; start lower, with --scale");
    }
  }

  /** Over the whole seconds of the step that has just ended. */
  private static double servedPerSecond(Trial trial, List<Kind> kinds) {
    return trial.load().seconds().reversed().stream()
        .limit(STEP.toSeconds() - 1)
        .mapToLong(second -> kinds.stream().mapToLong(second::served).sum())
        .average()
        .orElse(0);
  }

  private void print(LoadReport report, PrintWriter out) {
    report.print(out);
    summary.print(report, out);
    Figures overload = Figures.named(report, "overload").orElseThrow();
    out.printf(
        Locale.ROOT, "capacity per_s requests=%.0f attaches=%.0f%n", capacity, attachCapacity);
    out.printf(
        Locale.ROOT,
        "overload useful_percent requests=%.1f attaches=%.1f offered_times=%.1f%n",
        100 * overload.served() / overload.phase().seconds() / capacity,
        100 * overload.servedPerSecond(Kind.ATTACH) / attachCapacity,
        overload.of(Kind.ATTACH).count() / overload.phase().seconds() / attachCapacity);
    out.printf(
        Locale.ROOT,
        "after normal_s=%.2f%n",
        Figures.named(report, "after").orElseThrow().phase().settledSeconds());
    if (overload.phase().traffic().lateness().p99Millis() > BEHIND_MILLIS) {
      out.println("the generator fell behind, so these figures are not the site's alone");
    }
  }
}
