package io.kestrel.simulator.faults;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Release;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.History;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Injects overlapping faults. Each run draws its own kinds and rate, so that some come in runs. */
public final class Nemesis {
  private record Kind(String name, Runnable inject) {}

  private final World world;
  private final Cluster cluster;
  private final Outages outages;
  private final DataFaults data;
  private final Waivers waivers;
  private final Ambush ambush;
  private final @Nullable Upgrade upgrade;
  private final List<Kind> mix = new ArrayList<>();
  private final double share;
  private final long meanGapNanos;

  private final NetworkFaults network;
  private @Nullable Poisonings poisonings;
  private boolean stopped;

  public Nemesis(World world, Cluster cluster, Clients clients, History history) {
    this.world = world;
    this.cluster = cluster;
    outages = new Outages(world, cluster, history);
    network = new NetworkFaults(world, cluster, clients, history, outages);
    var hosts = new HostFaults(world, cluster, clients.operator(), outages, history.jumps());
    data = new DataFaults(world, cluster, outages, hosts);
    waivers = new Waivers(world, cluster, clients.operator(), history, outages, hosts, data);
    ambush = new Ambush(world, cluster, hosts, data);
    var lone = new LoneSite(world, cluster, outages, network, hosts, data);
    var overloads = new Overloads(world, cluster, clients, outages);
    boolean old = !cluster.nodes().getFirst().release().equals(Release.CURRENT);
    upgrade = old ? new Upgrade(world, cluster, outages, hosts) : null;
    boolean losesNodes = cluster.shape().losesNodes();
    share = world.pick(List.of(0.15, 0.3, 0.7));
    meanGapNanos = world.roughly(150 * MS, 1500 * MS) * (losesNodes ? 3 : 1);
    while (mix.isEmpty()) {
      include(4, "isolated site", network::isolateSite);
      include(2, "cut link", network::cutLink);
      include(2, "far site", network::distanceSite);
      include(3, "one-way cuts", network::cutDirections);
      include(6, "stalled connection", network::stallConnection);
      include(8, "stalled MME", network::stallMme);
      include(8, "stalled command", network::stallCommand);
      include(4, "reset connection", network::resetConnection);
      include(1, "absent client", network::disconnectClient);
      include(4, "killed node", hosts::killNode);
      include(2, "killed agent", hosts::killAgent);
      include(1, "killed site", hosts::killSite);
      include(1, "site away for long", hosts::loseSiteForLong);
      include(1, "kill while starting", hosts::killWhileStarting);
      include(2, "power loss", hosts::rebootHost);
      include(1, "power loss everywhere", hosts::rebootEverything);
      include(1, "graceful stop", hosts::stopGracefully);
      include(3, "pause", hosts::pause);
      include(3, "slow disk", hosts::slowDisk);
      include(1, "flapping site", () -> hosts.flap(clients.operator()));
      include(2, "overload", overloads::begin);
      include(1, "failing disk", hosts::failDisk);
      include(2, "full disk", () -> hosts.fillDisk(history.slots()));
      include(4, "lone site", lone::begin);
      include(1, "new master key", hosts::rotateKey);
      include(2, "drain", hosts::drainSite);
      include(2, "empty disk", data::wipeNode);
      include(3, "old disk", data::restoreOldDisks);
      include(2, "damaged file", data::damageFile);
      include(8, "ambush of a suspension", ambush::begin);
      include(1, "waived site", waivers::waiveDeadSite);
      include(1, "waiver beside a suspended site", waivers::waiveBesideSuspendedSite);
      include(1, "new machine beside a suspended site", waivers::loseMachineBesideSuspendedSite);
      include(3, "mistaken waiver", waivers::waiveByMistake);
      include(3, "waiver at one site", waivers::waiveAtOneSite);
      include(2, "node added or removed", data::addOrRemoveNode);
    }

    if (history.jumps().areExpected()) {
      mix.addAll(Collections.nCopies(1 + mix.size() / 4, new Kind("clock jump", hosts::jumpClock)));
    }
    if (cluster.shape().isRough()) {
      int weight = 1 + mix.size() / 6;
      mix.addAll(Collections.nCopies(weight, new Kind("slow links", network::slowLinks)));
      mix.addAll(Collections.nCopies(weight, new Kind("damaged log end", data::damageLogEnd)));
    }
    if (cluster.shape().tuning().trustsDisks()) {
      var cut = new Kind("power cut beside an absent site", hosts::rebootBesideAnAbsentSite);
      mix.addAll(Collections.nCopies(1 + mix.size() / 6, cut));
    }
    if (losesNodes) {
      var lost = new LostNodes(world, cluster, outages, hosts, data);
      mix.addAll(Collections.nCopies(1 + mix.size() / 2, new Kind("lost node", lost::begin)));
      lost.begin();
    }
    next();
  }

  /** From now on, the code throws now and then. */
  public void addBugs(Clients clients, History history) {
    poisonings = new Poisonings(world, cluster, clients, history, outages, network);
    int weight = 1 + mix.size() / 4;
    mix.addAll(Collections.nCopies(weight, new Kind("entries throw", poisonings::poisonEntries)));
    mix.addAll(
        Collections.nCopies(
            1 + weight / 3, new Kind("requests throw", poisonings::poisonRequests)));
    mix.add(new Kind("reads throw", poisonings::poisonReads));
    poisonings.poisonEntries();
  }

  /** Ends the faults and repairs all that are in force. */
  public void heal() {
    stopped = true;
    ambush.stop();
    world.trace(() -> "everything is repaired");
    outages.repairAll();
    if (upgrade != null) {
      upgrade.onHealed();
    }
  }

  /** Whether every site has its data back, and every move and finalizing is complete. */
  public boolean isOver() {
    return waivers.isOver()
        && outages.mayRiskData()
        && !data.isPublishing()
        && (poisonings == null || poisonings.isOver())
        && (upgrade == null || upgrade.isOver());
  }

  private void include(int maxWeight, String name, Runnable inject) {
    if (world.chance(share)) {
      mix.addAll(Collections.nCopies(world.between(1, maxWeight), new Kind(name, inject)));
    }
  }

  private void next() {
    data.copyDisks();
    world.after(
        world.chance(0.2) ? world.roughly(1, 60 * MS) : world.random().nextLong(2 * meanGapNanos),
        () -> {
          if (!stopped) {
            Kind kind = world.pick(mix);
            cluster.tally().add("fault: " + kind.name, 1);
            kind.inject.run();
            next();
          }
        });
  }
}
