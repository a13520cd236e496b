package io.kestrel.lab.trial;

import io.kestrel.config.Member;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Maintenance;
import io.kestrel.load.LoadOptions;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.report.LoadReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code hss lab slow}. */
@Command(
    name = "slow",
    sortOptions = false,
    description = {
      "Measure attaches while a node of site b is stalled, site a is far, or hosts restart in turn.",
      "Exits 1 on a violation."
    })
public final class SlowCommand implements Callable<Integer> {
  @Mixin RateOptions load = new RateOptions();

  @Option(
      names = "--bursts",
      split = ",",
      paramLabel = "TIME",
      description = "For each, stall another node a third of the time, in bursts of that mean.")
  List<Duration> bursts = List.of();

  @Option(names = "--far", paramLabel = "TIME", description = "Give site a this round trip.")
  @Nullable Duration far;

  @Option(names = "--restarts", description = "Drain and restart each node of site b.")
  boolean restarts;

  @Option(names = "--dead-site", description = "Site a is dead and suspended throughout.")
  boolean deadSite;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      description = "Of each phase, so also the time to heal (default: 30s).")
  Duration duration = Duration.ofSeconds(30);

  @Mixin TrialOptions options = new TrialOptions(1_000_000);
  @Mixin LoadOptions traffic = new LoadOptions();

  private final List<String> measured = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    if (far == null ? bursts.isEmpty() && !restarts : deadSite) {
      throw new LabException("give --bursts, --restarts or --far, the last without --dead-site");
    }
    options.siteAStaysDead = deadSite;
    return Trial.run(options, traffic, this::play, this::print);
  }

  private void play(Trial trial) throws IOException, InterruptedException {
    var maintenance = new Maintenance(trial.lab());
    List<Member> nodes =
        trial.lab().processes().named("b").stream().filter(Member::isNode).toList();
    if (deadSite) {
      trial.killSite("kill", false, false);
    }
    trial.warmUp(load.rates(), load.warmUp);
    if (deadSite) {
      maintenance.awaitSuspension("a");
    }
    measure(trial, "calm");
    for (int i = 0; i < bursts.size(); i++) {
      trial.faults().stall(nodes.get(i % nodes.size()), bursts.get(i));
      String name = "stall-" + bursts.get(i).toMillis() + "ms";
      measureFault(trial, name);
      trial.faults().endStalls();
      measure(trial, name + "-end");
      maintenance.awaitHomecoming(nodes.getFirst().site());
    }
    if (far != null) {
      trial.lab().network().distance("a", far);
      measureFault(trial, "far");
      trial.lab().network().heal();
      measure(trial, "far-end");
    }
    if (restarts) {
      begin(trial, "restarts");
      for (Member node : nodes) {
        trial.faults().drainAndRestart(node);
        Trial.OUT.println(trial.progress() + "  " + node.name() + " is back");
      }
    }
  }

  private void measureFault(Trial trial, String name) throws IOException, InterruptedException {
    measure(trial, name + "-onset");
    measure(trial, name);
    trial.lab().status().stream()
        .flatMap(status -> status.alarms().stream())
        .forEach(one -> Trial.OUT.println(one.name() + " at " + one.site() + ": " + one.detail()));
  }

  private void measure(Trial trial, String phase) throws InterruptedException {
    begin(trial, phase);
    trial.watch(duration);
  }

  private void begin(Trial trial, String phase) {
    measured.add(phase);
    trial.phase(phase);
  }

  private void print(LoadReport report, PrintWriter out) {
    out.println();
    for (LoadReport.Phase phase : report.phases()) {
      if (measured.contains(phase.name())) {
        for (Kind kind : List.of(Kind.AIR, Kind.ULR, Kind.SRR, Kind.ATTACH)) {
          BenchSummary.printWaits(new Figures(phase), kind, out);
        }
      }
    }
  }
}
