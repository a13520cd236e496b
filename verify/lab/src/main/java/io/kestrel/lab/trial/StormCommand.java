package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code hss lab storm}. */
@Command(
    name = "storm",
    sortOptions = false,
    description = {
      "Kill a site at peak load, ride out three times that load, and bring the site back under it.",
      "Writes a report with plots, by default to storm-report. Exits 1 on a violation."
    })
public final class StormCommand implements Callable<Integer> {
  private static final int SUBSCRIBERS = 40_000_000;

  /** One phone in so many attaches again. */
  private static final int REATTACHING = 10;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the rates, and the subscribers unless they are given (default: 1).")
  double scale = 1;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "How long the storm holds (default: 10m). The other phases follow it.")
  Duration duration = Duration.ofMinutes(10);

  @Option(
      names = "--step",
      paramLabel = "TIME",
      description = "The ramp, and each calm phase (default: a quarter of the hold, 5s to 30s).")
  @Nullable Duration stepOption;

  @Mixin Outage outage = new Outage();
  @Spec CommandSpec spec = CommandSpec.create();
  @Mixin TrialOptions options = new TrialOptions(SUBSCRIBERS);
  @Mixin LoadOptions traffic = LoadOptions.withRacingPhones();

  private final BenchSummary summary = new BenchSummary();

  @Override
  public Integer call() throws Exception {
    if (!(scale > 0 && scale <= 20)) {
      throw new LabException("--scale must be above 0, and 20 at most");
    }
    if (stepOption != null && stepOption.toSeconds() < 1) {
      throw new LabException("--step must be 1s or more");
    }
    if (!spec.commandLine().getParseResult().hasMatchedOption("--subscribers")) {
      options.shape.scaleSubscribers(scale);
    }
    if (options.report == null) {
      options.report = Path.of("storm-report");
    }
    return Trial.run(options, traffic, this::play, this::print);
  }

  private void play(Trial trial) throws IOException, InterruptedException {
    Duration step =
        stepOption == null
            ? Duration.ofSeconds(Math.clamp(duration.toSeconds() / 4, 5, 30))
            : stepOption;
    trial.returnsSite = true;
    trial.warmUp(Rates.PEAK.times(scale), step.multipliedBy(2));
    trial.phase("peak");
    trial.watch(step);
    outage.beginUnderLoad(trial);
    trial.phase("re-attach");
    reattach(trial);
    trial.phase("ramp");
    trial.load().ramp(Rates.STORM.times(scale), step);
    trial.watch(step);
    summary.measure(trial, "storm", duration);
    outage.end(trial);
    trial.phase("three sites");
    trial.watch(step);
  }

  private void print(LoadReport report, PrintWriter out) {
    Digest.print(report, out);
    summary.print(report, out);
    outage.print(report, out);
  }

  /** On top of the peak, and as fast as brings the ULRs to the storm's rate. */
  private void reattach(Trial trial) throws InterruptedException {
    double perSecond = (Rates.STORM.ulr() - Rates.PEAK.ulr()) * scale;
    int phones = trial.lab().folder().shape().subscribers() / REATTACHING;
    double seconds = Math.min(phones / perSecond, (double) duration.toSeconds());
    Duration time = Duration.ofMillis((long) (1000 * seconds));
    trial.load().reattach((int) (perSecond * seconds), time);
    trial.watch(time);
  }
}
