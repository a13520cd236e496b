package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.load.Adversary;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.TextReport;
import io.kestrel.load.workload.Rates;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab neighbours}. */
@Command(
    name = "neighbours",
    sortOptions = false,
    description = {
      "Turn a hot subscriber, a flooding MME and a frozen MME on and off, each in many rounds,",
      "and print how far everyone else's 99th percentile moves. Exits 1 on a violation."
    })
public final class NeighboursCommand implements Callable<Integer> {
  /** What an adversary has queued drains in this time, before a calm interval. */
  private static final Duration REST = Duration.ofSeconds(1);

  @Mixin RateOptions load = new RateOptions();

  @Option(names = "--rounds", paramLabel = "N", description = "For each adversary (default: 12).")
  int rounds = 12;

  @Option(
      names = "--interval",
      paramLabel = "TIME",
      description = "A round is calm for so long, and then stressed (default: 4s).")
  Duration interval = Duration.ofSeconds(4);

  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  @Override
  public Integer call() throws Exception {
    Rates rates = load.rates();
    if (rounds < Median.LEAST_SAMPLES || interval.toSeconds() < 1 || rates.total() == 0) {
      throw new LabException(
          "give some rate, %d --rounds or more, and an --interval of 1s or more"
              .formatted(Median.LEAST_SAMPLES));
    }
    if (traffic.adversaries.isEmpty()) {
      traffic.adversaries =
          EnumSet.of(Adversary.HOT_SUBSCRIBER, Adversary.FLOODING_MME, Adversary.FROZEN_MME);
    }
    return Trial.run(options, traffic, trial -> play(trial, rates), this::print);
  }

  private void play(Trial trial, Rates rates) throws InterruptedException {
    // The adversaries run in the warm-up too, so that their code is compiled.
    trial.warmUp(rates, load.warmUp);
    traffic.adversaries.forEach(adversary -> trial.load().setActive(adversary, false));
    for (Adversary adversary : traffic.adversaries) {
      for (int round = 1; round <= rounds; round++) {
        trial.load().phase("rest");
        Thread.sleep(REST);
        trial.phase(phaseName(adversary, false, round));
        trial.watch(interval);
        trial.phase(phaseName(adversary, true, round));
        trial.load().setActive(adversary, true);
        trial.watch(interval);
        trial.load().setActive(adversary, false);
      }
    }
  }

  private void print(LoadReport report, PrintWriter out) {
    out.println();
    TextReport.print(report.verdicts(), out);
    out.println();
    for (Adversary adversary : traffic.adversaries) {
      List<Figures> calm = phases(report, adversary, false);
      List<Figures> stressed = phases(report, adversary, true);
      for (Kind kind : Trial.REQUESTS) {
        if (calm.getFirst().of(kind).count() > 0) {
          print(BenchSummary.lowerCase(adversary), kind, calm, stressed, out);
        }
      }
    }
  }

  private void print(
      String adversary, Kind kind, List<Figures> calm, List<Figures> stressed, PrintWriter out) {
    double[] before = p99s(calm, kind);
    double[] during = p99s(stressed, kind);
    Median moved =
        Median.of(IntStream.range(0, rounds).mapToDouble(i -> 100 * (during[i] / before[i] - 1)));
    out.printf(
        Locale.ROOT,
        "%s %s calm_p99_ms=%.2f stressed_p99_ms=%.2f moved_percent=%+.1f low=%+.1f high=%+.1f"
            + " failed=%d%n",
        adversary,
        BenchSummary.lowerCase(kind),
        Median.of(DoubleStream.of(before)).value(),
        Median.of(DoubleStream.of(during)).value(),
        moved.value(),
        moved.low(),
        moved.high(),
        stressed.stream().mapToLong(phase -> phase.of(kind).failed()).sum());
  }

  private List<Figures> phases(LoadReport report, Adversary adversary, boolean stressed) {
    return IntStream.rangeClosed(1, rounds)
        .mapToObj(
            round -> Figures.named(report, phaseName(adversary, stressed, round)).orElseThrow())
        .toList();
  }

  private static double[] p99s(List<Figures> phases, Kind kind) {
    return phases.stream().mapToDouble(phase -> phase.of(kind).p99Millis()).toArray();
  }

  private static String phaseName(Adversary adversary, boolean stressed, int round) {
    return BenchSummary.lowerCase(adversary) + (stressed ? " stressed " : " calm ") + round;
  }
}
