package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.lab.Relay;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab relay}. */
@Command(
    name = "relay",
    sortOptions = false,
    description = {
      "Measure the CPU of an agent that only relays, between the MMEs and site a of a lab.",
      "Exits 1 on a violation."
    })
public final class RelayCommand implements Callable<Integer> {
  private static final String PHASE = "steady";

  @Mixin RateOptions load = new RateOptions();

  @Option(names = "--duration", paramLabel = "TIME", description = "Measured (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Option(names = "--relay-threads", paramLabel = "N", description = "Default: 1.")
  int threads = 1;

  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final BenchSummary summary = new BenchSummary();
  private double cpuSeconds;

  @Override
  public Integer call() throws Exception {
    Rates rates = load.rates();
    if (threads < 1 || threads > 64 || duration.toSeconds() < 1 || rates.total() == 0) {
      throw new LabException(
          "give some rate, 1 to 64 --relay-threads, and a --duration of 1s or more");
    }
    try (var stage = new Stage(null)) {
      var relay = new Relay(stage.lab(), threads);
      stage.keepFiles(true);
      int exitCode =
          Trial.run(
              options, traffic, relay::start, trial -> play(trial, relay, rates), this::print);
      stage.keepFiles(exitCode != 0);
      return exitCode;
    }
  }

  private void play(Trial trial, Relay relay, Rates rates)
      throws IOException, InterruptedException {
    trial.warmUp(rates, load.warmUp);
    double before = relay.cpuSeconds();
    summary.measure(trial, PHASE, duration);
    cpuSeconds = relay.cpuSeconds() - before;
  }

  private void print(LoadReport report, PrintWriter out) {
    report.print(out);
    summary.print(report, out);
    Figures steady = Figures.named(report, PHASE).orElseThrow();
    Map<String, Long> counters = steady.phase().traffic().counters();
    long transactions = steady.served() + counters.getOrDefault("CLR", 0L);
    out.printf(
        Locale.ROOT,
        "%s relay transactions_per_s=%.0f cpu_us_per_transaction=%.1f cpu_us_per_request=%.1f%n",
        PHASE,
        transactions / steady.phase().seconds(),
        1e6 * cpuSeconds / transactions,
        1e6 * cpuSeconds / steady.served());
  }
}
