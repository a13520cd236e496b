package io.kestrel.lab.chaos;

import io.kestrel.config.Member;
import io.kestrel.lab.Faults;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabException;
import io.kestrel.lab.Maintenance;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** A site dies and is suspended. Another must then do without one of its nodes. */
final class LostHosts {

  private final Lab lab;
  private final Faults faults;
  private final Maintenance maintenance;
  private final Member node;
  private final Consumer<String> log;

  LostHosts(Lab lab, Faults faults, Member node, Consumer<String> log) {
    this.lab = lab;
    this.faults = faults;
    this.node = node;
    this.log = log;
    maintenance = new Maintenance(lab);
  }

  /** The node freezes. Once it has been rebuilt elsewhere, it wakes or gets a new machine. */
  void lose(String deadSite, boolean forGood) throws IOException, InterruptedException {
    suspend(deadSite);
    log.accept("  " + node.name() + " falls silent");
    long startNanos = System.nanoTime();
    faults.freeze(List.of(node), true);
    maintenance.awaitServingWithout(node);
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
    faults.restart(List.of(node));
    maintenance.awaitHomecoming(node.site());
  }

  /** The manual's restart. */
  void restart(String deadSite) throws IOException, InterruptedException {
    suspend(deadSite);
    log.accept("  " + node.name() + " is drained, and restarts");
    faults.drainAndRestart(node);
  }

  private void suspend(String site) throws IOException, InterruptedException {
    if (lab.folder().cluster().sites().get(node.site()).nodes().size() < 2) {
      throw new LabException("this fault needs --nodes-per-site 2 or more");
    }
    faults.kill(lab.processes().named(site));
    maintenance.awaitSuspension(site);
  }
}
