package io.kestrel.lab.trial;

import io.kestrel.lab.LabException;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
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
  /** After a kill, so much time is reported apart. */
  private static final Duration HANDOVER = Duration.ofSeconds(3);

  @Option(names = "--air", paramLabel = "N", description = "AIRs a second (default: 60000).")
  double air = Rates.PEAK.air();

  @Option(names = "--ulr", paramLabel = "N", description = "ULRs a second (default: 25000).")
  double ulr = Rates.PEAK.ulr();

  @Option(names = "--srr", paramLabel = "N", description = "SRRs a second (default: 10000).")
  double srr = Rates.PEAK.srr();

  @Option(names = "--scale", paramLabel = "X", description = "Multiplies the three rates.")
  double scale = 1;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Not measured (default: 30s).")
  Duration warmUp = Duration.ofSeconds(30);

  @Option(names = "--duration", paramLabel = "TIME", description = "Measured (default: 60s).")
  Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--kill-after",
      paramLabel = "TIME",
      description = "Kill site a so far into the measured time. 0 kills it before the warm-up.")
  @Nullable Duration killAfter;

  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final Map<String, Usage> usage = new LinkedHashMap<>();

  @Override
  public Integer call() throws Exception {
    Rates rates = new Rates(air, ulr, srr).times(scale);
    Duration least = killAfter == null ? Duration.ZERO : killAfter.plus(HANDOVER);
    if (duration.compareTo(least) <= 0) {
      throw new LabException("--duration must be over " + least.toSeconds() + "s");
    }
    return Trial.run(options, traffic, trial -> play(trial, rates), new BenchSummary(usage)::print);
  }

  private void play(Trial trial, Rates rates) throws IOException, InterruptedException {
    boolean deadThroughout = Duration.ZERO.equals(killAfter);
    if (deadThroughout) {
      trial.killSite("kill");
    }
    trial.phase("warm-up");
    trial.load().ramp(rates, warmUp.dividedBy(2));
    trial.watch(warmUp);
    if (killAfter == null || deadThroughout) {
      measure(trial, deadThroughout ? "dead" : "steady", duration);
    } else {
      measure(trial, "steady", killAfter);
      trial.killSite("handover");
      trial.watch(HANDOVER);
      measure(trial, "dead", duration.minus(killAfter).minus(HANDOVER));
    }
  }

  private void measure(Trial trial, String phase, Duration time) throws InterruptedException {
    var used = new Usage(trial.lab());
    trial.phase(phase);
    trial.watch(time);
    used.sample();
    usage.put(phase, used);
  }
}
