package io.kestrel.lab;

import io.kestrel.config.ClusterConfig;
import io.kestrel.lab.process.Daemon;
import io.kestrel.lab.wan.Detours;
import io.kestrel.lab.wan.Link;
import io.kestrel.lab.wan.Route;
import io.kestrel.lab.wan.WanControl;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Cuts, slows and heals the links between sites. A change is in force when its call returns. */
public final class Network {
  private final LabFolder folder;

  Network(LabFolder folder) {
    this.folder = folder;
  }

  /** The WAN process. */
  public Daemon daemon() {
    return folder.daemon("wan");
  }

  /** Cuts every link between sites on different sides. Earlier cuts stay. */
  public void split(List<List<String>> sides) throws IOException, InterruptedException {
    ClusterConfig cluster = folder.cluster();
    List<String> named = sides.stream().flatMap(Collection::stream).toList();
    if (sides.size() < 2 || Set.copyOf(named).size() < named.size()) {
      throw new LabException("give two or three sides, and each site once, as in 'a b,c'");
    }
    Set<Link> cuts = new HashSet<>(folder.cuts());
    for (List<String> side : sides) {
      for (String site : side) {
        named.stream()
            .filter(other -> !side.contains(other))
            .forEach(
                other -> cuts.add(Link.between(cluster.siteIndex(site), cluster.siteIndex(other))));
      }
    }
    apply(cuts);
  }

  public void cut(String site, String other) throws IOException, InterruptedException {
    split(List.of(List.of(site), List.of(other)));
  }

  /** Gives both links of a site this round trip. Any other site is near again. */
  public void distance(String site, Duration roundTrip) throws IOException, InterruptedException {
    requireRunning();
    Duration extra = roundTrip.dividedBy(2).minus(folder.shape().wanDelay());
    if (extra.isNegative()) {
      throw new LabException("the round trip cannot be less than twice the lab's --wan-delay");
    }
    folder.writeDetours(new Detours(folder.cluster().siteIndex(site), extra.toNanos()));
    reload();
  }

  public void heal() throws IOException, InterruptedException {
    requireRunning();
    folder.writeDetours(Detours.NONE);
    apply(Set.of());
  }

  void launch() throws IOException {
    if (!daemon().isRunning()) {
      Ports.requireFree(Route.of(folder.cluster()).stream().map(Route::entrance).toList());
      folder.prepare();
      daemon()
          .startHss(
              List.of("lab", "wan", "--dir", folder.root().toString()),
              folder.shape().javaOptions(),
              "",
              folder.hosting().toolCores(),
              null);
    }
  }

  /** Has the WAN read the cuts and the cluster file again. */
  void reload() throws IOException, InterruptedException {
    Waiting.until(
        "the WAN process",
        Processes.START_LIMIT,
        () -> {
          Processes.requireRunning(daemon());
          return WanControl.reload(folder.wanSocket());
        });
  }

  public void requireRunning() {
    if (!daemon().isRunning()) {
      throw new LabException("no lab runs in " + folder.root() + "; start it with 'hss lab up'");
    }
  }

  private void apply(Set<Link> cuts) throws IOException, InterruptedException {
    requireRunning();
    folder.writeCuts(cuts);
    reload();
  }
}
