package io.kestrel.lab.command;

import io.kestrel.api.ClusterStatus;
import io.kestrel.codec.Level;
import io.kestrel.config.Member;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.LabShape;
import io.kestrel.lab.Maintenance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss lab restart}: a rolling restart, upgrade or rollback. */
@Command(
    name = "restart",
    description = {
      "Restart processes one by one (SIGTERM), each when all sites serve.",
      "They start as this release, so this upgrades an earlier one's lab. With no TARGET, it then finalizes."
    })
final class RestartCommand implements Callable<Integer> {
  @Mixin LabDirOption dir = new LabDirOption();

  @Parameters(
      arity = "0..*",
      paramLabel = "TARGET",
      description = "Processes or sites (default: all).")
  @Nullable List<String> targets;

  @Option(names = "--no-finalize", description = "Leave an upgrade so that it can be rolled back.")
  boolean noFinalize;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Roll back to the release that has this bin/hss.")
  @Nullable Path launcher;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Lab lab = dir.lab();
    List<Member> members = new ArrayList<>();
    for (String target : targets == null ? LabShape.SITES : targets) {
      members.addAll(lab.processes().named(target));
    }
    lab.network().requireRunning();
    lab.awaitServing();
    boolean finalized = lab.status().map(ClusterStatus::level).orElse(0) >= Level.LATEST.number();
    if (finalized && launcher != null) {
      throw new LabException("this lab has been finalized, so no earlier release can open it");
    }
    var maintenance = new Maintenance(lab);
    maintenance.useRelease(launcher);
    for (Member member : members) {
      maintenance.restart(member);
      System.out.println("restarted " + member.name());
    }
    if (!finalized && !noFinalize && targets == null && launcher == null) {
      System.out.println("finalized at level " + maintenance.finalizeUpgrade());
    }
    return 0;
  }
}
