package io.kestrel.lab.command;

import io.kestrel.config.Member;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.Maintenance;
import io.kestrel.lab.Processes;
import io.kestrel.lab.chaos.ChaosCommand;
import io.kestrel.lab.process.Stalls;
import io.kestrel.lab.trial.ComebackCommand;
import io.kestrel.lab.trial.LoseHostCommand;
import io.kestrel.lab.trial.NeighboursCommand;
import io.kestrel.lab.trial.OverloadCommand;
import io.kestrel.lab.trial.RecoveriesCommand;
import io.kestrel.lab.trial.RelayCommand;
import io.kestrel.lab.trial.SlowCommand;
import io.kestrel.lab.trial.StormCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss lab}, with those of its commands that are one step each. */
@Command(
    name = "lab",
    description = "Run three sites on this machine, with delay and faults.",
    subcommands = {
      UpCommand.class,
      StatusCommand.class,
      RestartCommand.class,
      ChaosCommand.class,
      StormCommand.class,
      OverloadCommand.class,
      ComebackCommand.class,
      NeighboursCommand.class,
      SlowCommand.class,
      LoseHostCommand.class,
      RecoveriesCommand.class,
      RelayCommand.class,
      WanCommand.class,
      PoisonCommand.class,
    })
public final class LabCommand {
  private static final String SITES = "The sites (default: all three).";

  /** A process or a site of a lab. */
  static final class Target {
    @Mixin LabDirOption dir = new LabDirOption();

    @Parameters(paramLabel = "TARGET", description = "A process (a-node1) or a site (a).")
    String name = "";

    void apply(Action action) throws IOException, InterruptedException {
      Processes processes = dir.lab().processes();
      action.apply(processes, processes.named(name));
    }
  }

  interface Action {
    void apply(Processes processes, List<Member> members) throws IOException, InterruptedException;
  }

  @Command(description = "Stop everything that 'up' started. The data stays.")
  void down(@Mixin LabDirOption dir) throws Exception {
    dir.lab().down();
  }

  @Command(description = "Kill everything, and delete the lab's files and witnesses.")
  void destroy(@Mixin LabDirOption dir) throws Exception {
    dir.lab().destroy();
  }

  @Command(description = "Kill a process or a site (SIGKILL).")
  void kill(@Mixin Target target) throws Exception {
    target.apply(Processes::kill);
  }

  @Command(description = "Start a process or a site again.")
  void start(@Mixin Target target) throws Exception {
    target.dir.lab().network().requireRunning();
    target.apply(Processes::start);
  }

  @Command(description = "Freeze a process or a site (SIGSTOP).")
  void pause(@Mixin Target target) throws Exception {
    target.apply(Processes::pause);
  }

  @Command(description = "Wake a paused process or site (SIGCONT).")
  void resume(@Mixin Target target) throws Exception {
    target.apply(Processes::resume);
  }

  @Command(description = "Freeze a process or a site for a third of the time, in random bursts.")
  void stall(
      @Mixin Target target,
      @Option(
              names = "--burst",
              paramLabel = "TIME",
              defaultValue = "10ms",
              description = "Their mean (default: 10ms).")
          Duration burst,
      @Option(
              names = "--duration",
              paramLabel = "TIME",
              defaultValue = "60s",
              description = "It returns after so long (default: 60s).")
          Duration duration)
      throws Exception {
    target.apply((processes, members) -> {
      Stalls stalls = processes.stall(members, burst);
      Thread.sleep(duration);
      stalls.end();
    });
  }

  @Command(description = "Kill a process or a site, and empty its data folder.")
  void wipe(@Mixin Target target) throws Exception {
    target.apply(Processes::wipe);
  }

  @Command(description = "Kill a process or a site, and drop its witness, as a reboot does.")
  void reboot(@Mixin Target target) throws Exception {
    target.apply(Processes::reboot);
  }

  @Command(description = "Silently cut the links between two or three sides.")
  void split(
      @Mixin LabDirOption dir,
      @Parameters(arity = "2..3", paramLabel = "SIDE", description = "Sites, as in b,c.")
          List<String> sides)
      throws Exception {
    dir.lab().network().split(sides.stream().map(side -> List.of(side.split(",", -1))).toList());
  }

  @Command(description = "Silently cut the link between two sites.")
  void cut(
      @Mixin LabDirOption dir,
      @Parameters(paramLabel = "SITE", description = "One end.") String site,
      @Parameters(paramLabel = "OTHER", description = "The other end.") String other)
      throws Exception {
    dir.lab().network().cut(site, other);
  }

  @Command(description = "Make one site far from both others.")
  void distance(
      @Mixin LabDirOption dir,
      @Parameters(paramLabel = "SITE", description = "The far one.") String site,
      @Parameters(paramLabel = "TIME", description = "Its round trip, as in 300ms.")
          Duration roundTrip)
      throws Exception {
    dir.lab().network().distance(site, roundTrip);
  }

  @Command(description = "Restore all links.")
  void heal(@Mixin LabDirOption dir) throws Exception {
    dir.lab().network().heal();
  }

  @Command(description = "Add a node to sites, and wait until partitions have moved to it.")
  void grow(
      @Mixin LabDirOption dir,
      @Parameters(arity = "0..3", paramLabel = "SITE", description = SITES)
          @Nullable List<String> sites)
      throws Exception {
    var maintenance = new Maintenance(dir.lab());
    for (String site : sites == null ? LabShape.SITES : sites) {
      Member node = maintenance.addNode(site);
      maintenance.awaitPlacement();
      System.out.println("added " + node.name());
    }
  }

  @Command(description = "Move the partitions off sites' newest nodes, and remove those nodes.")
  void shrink(
      @Mixin LabDirOption dir,
      @Parameters(arity = "0..3", paramLabel = "SITE", description = SITES)
          @Nullable List<String> sites)
      throws Exception {
    var maintenance = new Maintenance(dir.lab());
    for (String site : sites == null ? LabShape.SITES : sites) {
      Member node = maintenance.beginRemoval(site);
      maintenance.finishRemoval(node);
      System.out.println("removed " + node.name());
    }
  }
}
