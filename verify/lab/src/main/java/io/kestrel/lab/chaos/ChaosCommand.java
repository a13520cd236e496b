package io.kestrel.lab.chaos;

import io.kestrel.lab.trial.Trial;
import io.kestrel.lab.trial.TrialOptions;
import io.kestrel.load.Adversary;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.report.TextReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab chaos}. */
@Command(
    name = "chaos",
    sortOptions = false,
    description = {
      "Play a seeded campaign of faults under racing MMEs and provisioning, then heal and check.",
      "Exits 1 on a violation, or if a process ends or fails to recover."
    })
public final class ChaosCommand implements Callable<Integer> {
  private static final Duration CALM = Duration.ofSeconds(4);
  private static final Duration ROOM_FOR_LONG_EPISODES = Duration.ofMinutes(10);

  /** The hot subscriber alone would keep a smaller machine busy. */
  private static final int CORES_FOR_HOT_SUBSCRIBER = 8;

  @Option(names = "--duration", paramLabel = "TIME", description = "Default: 5m.")
  Duration duration = Duration.ofMinutes(5);

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description =
          "Only these, of: ${COMPLETION-CANDIDATES}. Default: all, but the last four only from 10m on, and the last two only with several nodes a site.")
  List<Episode> kinds = List.of();

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the benchmark's rates. Default: up to 0.1, by the machine's size.")
  @Nullable Double scale;

  @Mixin TrialOptions options = new TrialOptions(50_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  @Override
  public Integer call() throws Exception {
    Rates rates = scale == null ? Trial.gentleRates() : Rates.PEAK.times(scale);
    if (traffic.adversaries.isEmpty()) {
      Trial.addAdversaries(traffic);
      traffic.adversaries.add(Adversary.ROAMERS);
      if (Runtime.getRuntime().availableProcessors() >= CORES_FOR_HOT_SUBSCRIBER) {
        traffic.adversaries.add(Adversary.HOT_SUBSCRIBER);
      }
    }
    return Trial.run(
        options,
        traffic,
        trial -> play(trial, rates),
        (report, out) -> TextReport.print(report.verdicts(), out));
  }

  private void play(Trial trial, Rates rates)
      throws IOException, InterruptedException, GeneralSecurityException {
    trial.phase("warm-up");
    trial.load().ramp(rates, CALM);
    trial.watch(CALM);
    trial.phase("chaos");
    var campaign =
        new Campaign(
            trial.lab(),
            trial.faults(),
            options.seed(),
            line -> Trial.OUT.printf("%-36s %s%n", line, trial.progress()));
    int episodes =
        campaign.run(
            kinds.isEmpty() ? usualKinds(trial.lab().folder().shape().nodesPerSite()) : kinds,
            duration);
    trial.phase("healed after " + episodes + " faults");
    trial.watch(CALM);
  }

  private List<Episode> usualKinds(int nodesPerSite) {
    return Stream.of(Episode.values())
        .filter(kind -> !kind.isLong() || duration.compareTo(ROOM_FOR_LONG_EPISODES) >= 0)
        .filter(kind -> !kind.needsSiblings() || nodesPerSite > 1)
        .toList();
  }
}
