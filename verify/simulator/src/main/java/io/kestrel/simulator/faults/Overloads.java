package io.kestrel.simulator.faults;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.agent.settings.Limits;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.Flood;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.world.World;
import java.util.List;

/**
 * Offers a site more than it can take, for seconds. Work takes no simulated time, so its agents get
 * only a few places, and the checked traffic then waits or is refused among the flood.
 */
final class Overloads {
  /** With their places back, the agents must serve as usual after this long. */
  private static final long DRAIN_NANOS = SECOND;

  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final Outages outages;
  private final boolean[] overloaded = new boolean[SITES];

  Overloads(World world, Cluster cluster, Clients clients, Outages outages) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
    this.outages = outages;
  }

  void begin() {
    int site = world.between(0, SITES - 1);
    if (overloaded[site]) {
      return;
    }
    overloaded[site] = true;
    long nanos = world.roughly(SECOND, 12 * SECOND);
    int places = world.between(5, 20);
    world.trace(() -> "site " + site + " is flooded, and has " + places + " places");
    outages.disturb(site, nanos + DRAIN_NANOS, () -> overloaded[site] = false);
    setPlaces(site, places);
    List<Mme> senders = world.chance(0.5) ? clients.mmes() : List.of(world.pick(clients.mmes()));
    var flood = new Flood(world, senders, site, world.roughly(2 * MS, 20 * MS));
    outages.repairAfter(
        nanos,
        () -> {
          flood.stop();
          setPlaces(site, Limits.DEFAULT.maxInFlight());
        });
  }

  private void setPlaces(int site, int maxInFlight) {
    for (AgentHost agent : cluster.agents()) {
      if (agent.site() == site) {
        agent.setMaxInFlight(maxInFlight);
      }
    }
  }
}
