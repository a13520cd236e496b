package io.kestrel.lab.trial;

import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Relay;
import io.kestrel.load.Affinity;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.Target;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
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

  @Option(
      names = "--relay-launcher",
      paramLabel = "FILE",
      description = "Another release's bin/hss, to run the relay alone.")
  @Nullable Path launcher;

  @Option(
      names = "--then",
      split = ",",
      paramLabel = "X",
      description = "Further scales, each measured for the same time.")
  List<BigDecimal> furtherScales = List.of();

  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final BenchSummary summary = new BenchSummary();
  private final Map<String, Double> cpuSeconds = new LinkedHashMap<>();

  @Override
  public Integer call() throws Exception {
    Rates rates = load.rates();
    if (threads < 1 || threads > 64 || duration.toSeconds() < 1 || rates.total() == 0) {
      throw new LabException(
          "give some rate, 1 to 64 --relay-threads, and a --duration of 1s or more");
    }
    if (furtherScales.stream().anyMatch(scale -> scale.signum() <= 0)) {
      throw new LabException("each scale of --then must be above 0");
    }
    try (var stage = new Stage(null)) {
      var relay = new Relay(stage.lab(), threads);
      stage.keepFiles(true);
      int exitCode =
          Trial.run(
              options,
              traffic,
              lab -> start(relay, lab),
              trial -> play(trial, relay, rates),
              this::print);
      stage.keepFiles(exitCode != 0);
      return exitCode;
    }
  }

  /** Where the sites have cores of their own, so has the relay: one for each thread. */
  private Target start(Relay relay, Lab lab)
      throws IOException, InterruptedException, GeneralSecurityException {
    List<Integer> tools = lab.folder().hosting().toolCores();
    if (!tools.isEmpty() && tools.size() <= threads) {
      throw new LabException("no core is left for the relay; lower --cores-per-site");
    }
    int shared = Math.max(0, tools.size() - threads);
    Affinity.hold(lab.network().daemon().stat().orElseThrow().pid(), tools.subList(0, shared));
    traffic.holdTo(tools.subList(0, shared));
    return relay.start(
        lab,
        tools.subList(shared, tools.size()),
        launcher == null ? null : launcher.toAbsolutePath().toString());
  }

  private void play(Trial trial, Relay relay, Rates rates)
      throws IOException, InterruptedException {
    trial.warmUp(rates, load.warmUp);
    measure(trial, relay, PHASE);
    for (BigDecimal scale : furtherScales) {
      trial.load().setRates(load.rates(scale.doubleValue()));
      measure(trial, relay, "x" + scale.toPlainString());
    }
  }

  private void measure(Trial trial, Relay relay, String phase)
      throws IOException, InterruptedException {
    double before = relay.cpuSeconds();
    summary.measure(trial, phase, duration);
    cpuSeconds.put(phase, relay.cpuSeconds() - before);
  }

  private void print(LoadReport report, PrintWriter out) {
    report.print(out);
    summary.print(report, out);
    cpuSeconds.forEach(
        (phase, seconds) -> print(Figures.named(report, phase).orElseThrow(), seconds, out));
  }

  private static void print(Figures steady, double cpuSeconds, PrintWriter out) {
    Map<String, Long> counters = steady.phase().traffic().counters();
    long transactions = steady.served() + counters.getOrDefault("CLR", 0L);
    out.printf(
        Locale.ROOT,
        "%s relay transactions_per_s=%.0f failed=%d cpu_us_per_transaction=%.1f cpu_us_per_request=%.1f%n",
        steady.name(),
        transactions / steady.phase().seconds(),
        steady.failed(),
        1e6 * cpuSeconds / transactions,
        1e6 * cpuSeconds / steady.served());
  }
}
