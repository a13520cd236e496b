package io.kestrel.lab.trial;

import io.kestrel.config.Member;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Maintenance;
import io.kestrel.lab.Waiting;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.report.LoadReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab lose-host}. */
@Command(
    name = "lose-host",
    sortOptions = false,
    description = {
      "Measure how soon ULRs resume when site b loses a host while site a is dead and suspended.",
      "Exits 1 on a violation."
    })
public final class LoseHostCommand implements Callable<Integer> {
  private static final Duration COPY_LIMIT = Duration.ofMinutes(10);

  @Mixin RateOptions load = new RateOptions();

  @Option(names = "--duration", paramLabel = "TIME", description = "Of each phase (default: 40s).")
  Duration duration = Duration.ofSeconds(40);

  @Option(names = "--crash", description = "Its connections close. Otherwise they fall silent.")
  boolean crash;

  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final BenchSummary summary = new BenchSummary();

  @Override
  public Integer call() throws Exception {
    options.siteAStaysDead = true;
    return Trial.run(options, traffic, this::play, this::print);
  }

  private void play(Trial trial) throws IOException, InterruptedException {
    List<Member> nodes =
        trial.lab().processes().named("b").stream().filter(Member::isNode).toList();
    if (nodes.size() < 2) {
      throw new LabException("this needs --nodes-per-site 2 or more");
    }
    List<Member> lost = nodes.subList(0, 1);
    trial.killSite("kill", false, false);
    trial.warmUp(load.rates(), load.warmUp);
    new Maintenance(trial.lab()).awaitSuspension("a");
    Waiting.until("the standbys", COPY_LIMIT, () -> lacksNoStandby(trial));
    summary.measure(trial, "calm", duration);
    trial.phase("gap"); // The requests that are under way at the loss belong to neither.
    trial.watch(Duration.ofSeconds(1));
    trial.phase("loss");
    trial.faults().freeze(lost, true);
    if (crash) {
      trial.faults().kill(lost);
    }
    trial.watch(duration);
    summary.measure(trial, "after", duration);
    if (!crash) {
      trial.faults().kill(lost);
    }
  }

  static boolean lacksNoStandby(Trial trial) throws IOException {
    return trial
        .lab()
        .status()
        .filter(status ->
            status.shards().stream().allMatch(one -> one.counter("replicas_without_standby") == 0))
        .isPresent();
  }

  private void print(LoadReport report, PrintWriter out) {
    summary.print(report, out);
    report.phases().stream()
        .filter(phase -> phase.name().equals("loss"))
        .forEach(loss -> {
          Trial.REQUESTS.forEach(kind -> BenchSummary.printWaits(new Figures(loss), kind, out));
          out.printf(Locale.ROOT, "loss resumed_s=%.2f%n", loss.settledSeconds());
        });
  }
}
