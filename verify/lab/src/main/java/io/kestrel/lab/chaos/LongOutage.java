package io.kestrel.lab.chaos;

import io.kestrel.api.ClusterStatus;
import io.kestrel.config.Member;
import io.kestrel.config.setup.FileTrees;
import io.kestrel.lab.Faults;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * A site or a node stays dead until it is suspended. The others must then get through reboots and
 * lost disks with no operator.
 */
final class LongOutage {
  /** Lets the last partitions be suspended too. */
  private static final Duration SLACK = Duration.ofSeconds(3);

  private static final Duration RECOVERY_LIMIT = Duration.ofMinutes(2);

  private final Lab lab;
  private final Faults faults;
  private final List<Member> dead;
  private final Consumer<String> log;

  LongOutage(Lab lab, Faults faults, List<Member> dead, Consumer<String> log) {
    this.lab = lab;
    this.faults = faults;
    this.dead = dead;
    this.log = log;
  }

  /** The victim and its fellow are nodes at the two other sites. The dead are left dead. */
  void play(Member victim, Member fellow) throws IOException, InterruptedException {
    Path disk = lab.folder().dataDir(victim);
    Path old = disk.resolveSibling(victim.name() + ".old");
    faults.kill(List.of(victim));
    Disks.copy(disk, old);
    faults.repair();
    faults.kill(dead);
    Thread.sleep(lab.folder().cluster().suspendAfter().plus(SLACK));

    reboot(List.of(victim));
    recover("a reboot", List.of(victim));
    faults.killToHarm(victim);
    Disks.copy(old, disk);
    FileTrees.delete(old);
    recover("an old disk", List.of(victim));
    reboot(List.of(victim, fellow));
    recover("a power cut", List.of(victim, fellow));
    faults.killToHarm(fellow);
    lab.processes().wipe(List.of(fellow));
    reboot(List.of(victim));
    recover("a reboot and an empty disk", List.of(victim, fellow));
  }

  private void reboot(List<Member> nodes) throws IOException, InterruptedException {
    faults.kill(nodes);
    lab.processes().reboot(nodes);
  }

  private void recover(String from, List<Member> nodes) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    faults.restart(nodes);
    // A restart includes the catch-up, and can use up the whole limit.
    Duration left = RECOVERY_LIMIT.minusNanos(System.nanoTime() - startNanos);
    if (left.isNegative()
        || !Waiting.within(left, () -> lab.status().filter(this::survivorsServe).isPresent())) {
      throw new LabException(
          "two sites did not serve within %d s after %s; see the lab's status and logs"
              .formatted(RECOVERY_LIMIT.toSeconds(), from));
    }
    log.accept(
        "  serving %.1f s after its start, from %s"
            .formatted((System.nanoTime() - startNanos) / 1e9, from));
    faults.markServingWithout(dead.getFirst().site());
    Thread.sleep(SLACK);
  }

  private boolean survivorsServe(ClusterStatus status) {
    return status.sites().stream()
        .filter(site -> !site.name().equals(dead.getFirst().siteName()))
        .allMatch(site -> site.state() == ClusterStatus.State.SERVING);
  }
}
