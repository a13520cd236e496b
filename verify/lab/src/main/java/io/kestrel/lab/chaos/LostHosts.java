package io.kestrel.lab.chaos;

import io.kestrel.api.ClusterStatus;
import io.kestrel.config.Member;
import io.kestrel.lab.Faults;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Maintenance;
import io.kestrel.lab.Waiting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A site dies and is suspended. Another must then do without one of its nodes. */
final class LostHosts {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private final Lab lab;
  private final Faults faults;
  private final Member node;
  private final Consumer<String> log;

  LostHosts(Lab lab, Faults faults, Member node, Consumer<String> log) {
    this.lab = lab;
    this.faults = faults;
    this.node = node;
    this.log = log;
  }

  /** The node freezes. Once it has been rebuilt elsewhere, it wakes or gets a new machine. */
  void lose(String deadSite, boolean forGood) throws IOException, InterruptedException {
    suspend(deadSite);
    log.accept("  " + node.name() + " falls silent");
    long startNanos = System.nanoTime();
    faults.freeze(List.of(node), true);
    await("its partitions to be rebuilt", this::servesWithoutIt);
    log.accept("  rebuilt after %.1f s".formatted((System.nanoTime() - startNanos) / 1e9));
    faults.markMove(node.site());
    if (forGood) {
      lab.processes().kill(List.of(node));
      lab.processes().reboot(List.of(node));
      lab.processes().wipe(List.of(node));
    } else {
      lab.processes().resume(List.of(node));
    }
    log.accept(forGood ? "  a new machine takes its place" : "  it wakes");
    comeBack();
  }

  /** The manual's restart. */
  void restart(String deadSite) throws IOException, InterruptedException {
    suspend(deadSite);
    log.accept("  " + node.name() + " is drained, and restarts");
    faults.markMove(node.site());
    new Maintenance(lab).drain(node);
    await("its partitions to move", this::servesWithoutIt);
    faults.stop(node);
    comeBack();
  }

  private void suspend(String site) throws IOException, InterruptedException {
    if (lab.folder().cluster().sites().get(node.site()).nodes().size() < 2) {
      throw new LabException("this fault needs --nodes-per-site 2 or more");
    }
    faults.kill(lab.processes().named(site));
    Thread.sleep(lab.folder().cluster().suspendAfter());
    String all = "its replicas of " + lab.folder().cluster().partitions() + " partitions";
    await(
        "site " + site + " to be suspended",
        status -> status.alarms().stream().anyMatch(alarm -> alarm.detail().startsWith(all)));
  }

  private void comeBack() throws IOException, InterruptedException {
    faults.restart(List.of(node));
    await(
        "its partitions to come home",
        status ->
            status.sites().get(node.site()).state() == ClusterStatus.State.SERVING
                && status.shards().stream()
                    .allMatch(one -> one.counter("replicas_standing_in") == 0));
  }

  private boolean servesWithoutIt(ClusterStatus status) {
    return status.sites().get(node.site()).servesWithout(node.id());
  }

  private void await(String what, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    Waiting.until(what, LIMIT, () -> lab.status().filter(condition).isPresent());
  }
}
