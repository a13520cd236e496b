package io.kestrel.load;

import io.kestrel.load.report.LoadReport;
import io.kestrel.load.report.Shortfall;
import io.kestrel.load.workload.Rates;
import io.kestrel.store.file.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code hss load}. */
@Command(
    name = "load",
    sortOptions = false,
    description = {
      "Play MMEs, SMS centres and SIMs against an HSS, and check every answer.",
      "It changes the test subscribers' registrations, and exits 1 on a violation."
    })
public final class LoadCommand implements Callable<Integer> {
  private static final Set<String> MEASURED = Set.of("steady", "stress", "after");

  @Spec private CommandSpec spec = CommandSpec.create();

  @Mixin private TargetOptions target = new TargetOptions();

  @Option(names = "--air", description = "AIRs a second (default: ${DEFAULT-VALUE}).")
  private int air = 6000;

  @Option(names = "--ulr", description = "ULRs a second (default: ${DEFAULT-VALUE}).")
  private int ulr = 2500;

  @Option(names = "--srr", description = "SRRs a second (default: ${DEFAULT-VALUE}).")
  private int srr = 1000;

  @Option(names = "--seconds", description = "How long to measure (default: ${DEFAULT-VALUE}).")
  private int seconds = 30;

  @Option(
      names = "--warm-up",
      description = "Seconds before that, in which the rates ramp up (default: ${DEFAULT-VALUE}).")
  private int warmUpSeconds = 10;

  @Option(
      names = "--surge",
      paramLabel = "FACTOR",
      description = "Add a phase at this multiple of the rates, and then a normal one again.")
  private double surge = 1;

  @Option(
      names = "--reattach",
      paramLabel = "PHONES",
      description = "Add so many attaches to that middle phase.")
  private int reattach;

  @Option(
      names = "--report",
      paramLabel = "DIR",
      description = "Write report.json and report.html.")
  private @Nullable Path reportDir;

  @Mixin private LoadOptions options = new LoadOptions();

  private final Set<String> printed = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadOptions.require(
        seconds >= 1 && warmUpSeconds >= 0 && reattach >= 0,
        "--seconds must be 1 or more, and --warm-up and --reattach 0 or more");
    var rates = new Rates(air, ulr, srr);
    Rates surged = rates.times(surge);
    Target hss = target.target();
    if (target.dir != null) {
      options.holdTo(Target.loadCores(target.dir));
    }
    if (reportDir != null) {
      Folders.create(reportDir);
    }
    PrintWriter out = spec.commandLine().getOut();
    LoadReport report;
    try (Load load = Load.start(hss, options)) {
      setAdversaries(load, false);
      load.reserveMemory(0);
      load.enrolInIms(spec.commandLine().getErr()::println);
      load.phase("warm-up");
      load.ramp(rates, Duration.ofSeconds(warmUpSeconds).multipliedBy(2).dividedBy(3));
      play(load, warmUpSeconds);
      load.phase("steady");
      play(load, seconds);
      if (surge != 1 || reattach > 0 || !options.adversaries.isEmpty()) {
        load.phase("stress");
        setAdversaries(load, true);
        load.setRates(surged);
        load.reattach(reattach, Duration.ofSeconds(seconds));
        play(load, seconds);
        setAdversaries(load, false);
        load.setRates(rates);
        load.phase("after");
        play(load, seconds);
      }
      report = load.finish();
    }
    report.print(out);
    for (LoadReport.Phase phase : report.phases()) {
      if (MEASURED.contains(phase.name())) {
        Shortfall.of(phase, Shortfall.WAITS_MILLIS)
            .ifPresent(why -> out.println(phase.name() + ": " + why));
      }
    }
    out.flush();
    if (reportDir != null) {
      out.println("report: " + report.write(reportDir));
      out.flush();
    }
    if (report.phases().stream().allMatch(LoadCommand::nothingSucceeded) && rates.total() > 0) {
      throw new IOException("no request succeeded, so the verdicts say nothing");
    }
    return report.passed() ? 0 : 1;
  }

  private static boolean nothingSucceeded(LoadReport.Phase phase) {
    return phase.traffic().requests().values().stream()
        .allMatch(r -> r.all().failed() == r.all().count());
  }

  private void setAdversaries(Load load, boolean active) {
    options.adversaries.forEach(adversary -> load.setActive(adversary, active));
  }

  private void play(Load load, int phaseSeconds) throws InterruptedException {
    PrintWriter err = spec.commandLine().getErr();
    for (int i = 0; i < phaseSeconds; i++) {
      Thread.sleep(Duration.ofSeconds(1));
      err.println(load.progress());
      // A run that is killed prints no verdict.
      if (load.violations() > 0) {
        load.evidence().stream().filter(printed::add).forEach(err::println);
      }
      err.flush();
    }
  }
}
