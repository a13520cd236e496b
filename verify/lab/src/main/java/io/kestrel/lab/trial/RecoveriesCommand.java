package io.kestrel.lab.trial;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.kestrel.config.Member;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Maintenance;
import io.kestrel.lab.Waiting;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.report.LoadReport;
import io.kestrel.load.workload.Rates;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab recoveries}. */
@Command(
    name = "recoveries",
    sortOptions = false,
    description = {
      "Time every copy and catch-up under the storm, on two partitions of full size.",
      "Exits 1 on a violation, or if one of them does not end."
    })
public final class RecoveriesCommand implements Callable<Integer> {
  private static final double SUBSCRIBERS_OF_THE_STORM = 40_000_000;

  /** Longer than the feed's events are kept in the storm. */
  private static final Duration ABSENCE = Duration.ofSeconds(15);

  /** After this, the counters no longer show the time before a fault. */
  private static final Duration NOTICED = Duration.ofSeconds(4);

  private interface Step {
    void play() throws IOException, InterruptedException;
  }

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the storm's rates for each subscriber (default: 1).")
  double scale = 1;

  @Option(names = "--warm-up", paramLabel = "TIME", description = "Not measured (default: 30s).")
  Duration warmUp = Duration.ofSeconds(30);

  @Option(
      names = "--limit",
      paramLabel = "TIME",
      description = "For each backup, reader and standby (default: 20m).")
  Duration limit = Duration.ofMinutes(20);

  @Mixin TrialOptions options = new TrialOptions(4_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final Map<String, Duration> times = new LinkedHashMap<>();

  public RecoveriesCommand() {
    options.shape.defaultTo(2, 2);
  }

  @Override
  public Integer call() throws Exception {
    if (options.shape.shape().nodesPerSite() < 2) {
      throw new LabException("this needs --nodes-per-site 2 or more");
    }
    return Trial.run(options, traffic, this::play, this::print);
  }

  private void play(Trial trial) throws IOException, InterruptedException {
    double share = trial.lab().folder().shape().subscribers() / SUBSCRIBERS_OF_THE_STORM;
    trial.returnsSite = true;
    trial.warmUp(Rates.STORM.times(share * scale), warmUp);
    try (var readers = new Readers(trial.lab(), limit)) {
      Process follower = playReaders(trial, readers);
      playNodes(trial);
      time(trial, "site-returns", trial.faults()::repair);
      time(trial, "backup-at-the-end", () -> readers.awaitCurrentBackup(follower));
    }
  }

  /** Site a dies meanwhile. Returns the follower, which goes on. */
  private Process playReaders(Trial trial, Readers readers)
      throws IOException, InterruptedException {
    Process first = readers.follow();
    time(trial, "first-backup", () -> readers.awaitCurrentBackup(first));
    time(
        trial,
        "site-dies",
        () -> {
          trial.faults().kill(trial.lab().processes().named("a"));
          Thread.sleep(NOTICED);
          readers.awaitCurrentBackup(first);
        });

    trial.phase("readers-away");
    readers.readFeed();
    first.destroy();
    first.waitFor();
    trial.watch(ABSENCE);
    time(trial, "reader-returns", readers::readFeed);
    Process second = readers.follow();
    time(trial, "follower-returns", () -> readers.awaitCurrentBackup(second));
    time(trial, "single-backup", readers::backUpOnce);
    return second;
  }

  private void playNodes(Trial trial) throws IOException, InterruptedException {
    var maintenance = new Maintenance(trial.lab());
    Member node = trial.lab().processes().named("b").getFirst();
    trial.phase("suspension");
    maintenance.awaitSuspension("a");
    awaitStandbys(trial);
    time(trial, "drained-restart", () -> trial.faults().drainAndRestart(node));
    time(trial, "standbys", () -> awaitStandbys(trial));
    time(
        trial,
        "node-dies",
        () -> {
          trial.faults().killToHarm(node);
          maintenance.awaitServingWithout(node);
        });
    time(
        trial,
        "node-returns",
        () -> {
          trial.faults().restart(List.of(node));
          maintenance.awaitHomecoming(node.site());
          awaitStandbys(trial);
        });
  }

  private void awaitStandbys(Trial trial) throws IOException, InterruptedException {
    Waiting.until("the standbys", limit, () -> LoseHostCommand.lacksNoStandby(trial));
  }

  private void time(Trial trial, String phase, Step step) throws IOException, InterruptedException {
    trial.phase(phase);
    long beganNanos = System.nanoTime();
    try (var reporter = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          reporter.scheduleAtFixedRate(() -> Trial.OUT.println(trial.progress()), 5, 5, SECONDS);
      step.play();
    }
    times.put(phase, Duration.ofNanos(System.nanoTime() - beganNanos));
  }

  private void print(LoadReport report, PrintWriter out) {
    out.println();
    times.forEach((phase, time) -> {
      out.println(phase + " took_s=" + time.toSeconds());
      Figures.named(report, phase)
          .ifPresent(figures ->
              Trial.REQUESTS.forEach(kind -> BenchSummary.printWaits(figures, kind, out)));
    });
  }
}
