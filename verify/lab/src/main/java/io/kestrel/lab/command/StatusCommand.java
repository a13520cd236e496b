package io.kestrel.lab.command;

import io.kestrel.api.ClusterStatus;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.process.Daemon;
import io.kestrel.lab.wan.Link;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code hss lab status}. */
@Command(name = "status", description = "Show the processes, the links and who owns what.")
final class StatusCommand implements Callable<Integer> {
  private static final String PROCESS_ROW = "%-10s %-8s %8s %8s %8s%n";
  private static final String SITE_ROW = "%-5s %-12s %6s %8s %11s %12s%n";

  @Mixin LabDirOption dir = new LabDirOption();

  @Override
  public Integer call() throws IOException {
    Lab lab = dir.lab();
    var members = lab.folder().cluster().members();
    System.out.printf(PROCESS_ROW, "PROCESS", "STATE", "PID", "CPU s", "MEM MiB");
    members.forEach(member -> printProcess(lab.folder().daemon(member.name())));
    printProcess(lab.network().daemon());
    printLinks(lab);
    lab.status()
        .ifPresentOrElse(
            StatusCommand::printOwnership,
            () -> System.out.println("\nownership is unknown: no agent answers"));
    return 0;
  }

  private static void printProcess(Daemon daemon) {
    daemon
        .stat()
        .ifPresentOrElse(
            stat ->
                System.out.printf(
                    PROCESS_ROW,
                    daemon.name(),
                    stat.paused() ? "paused" : "running",
                    stat.pid(),
                    Math.round(stat.cpuSeconds()),
                    stat.residentBytes() >> 20),
            () -> System.out.printf(PROCESS_ROW, daemon.name(), "stopped", "-", "-", "-"));
  }

  private static void printLinks(Lab lab) {
    Set<Link> cuts = lab.folder().cuts();
    System.out.println("\nLINK  STATE");
    for (Link link : List.of(new Link(0, 1), new Link(0, 2), new Link(1, 2))) {
      long nanos = lab.folder().shape().wanDelay().toNanos() + lab.folder().detours().nanosOn(link);
      String whole =
          lab.network().daemon().isRunning() ? "up, " + nanos / 1e6 + " ms each way" : "down";
      System.out.printf(
          "%s-%s   %s%n",
          LabShape.SITES.get(link.lower()),
          LabShape.SITES.get(link.higher()),
          cuts.contains(link) ? "cut" : whole);
    }
  }

  private static void printOwnership(ClusterStatus status) {
    System.out.println();
    System.out.printf(SITE_ROW, "SITE", "STATE", "OWNS", "SERVES", "RECOVERING", "SUBSCRIBERS");
    for (ClusterStatus.Site site : status.sites()) {
      System.out.printf(
          SITE_ROW,
          site.name(),
          site.state().name().toLowerCase(Locale.ROOT),
          site.owned(),
          site.serving(),
          site.recovering(),
          site.subscribers());
    }
    System.out.printf(
        "of %d partitions, as seen from site %s%n", status.owners().size(), status.seenFrom());
    for (ClusterStatus.Alarm alarm : status.alarms()) {
      System.out.printf("alarm %s at %s: %s%n", alarm.name(), alarm.site(), alarm.detail());
    }
  }
}
