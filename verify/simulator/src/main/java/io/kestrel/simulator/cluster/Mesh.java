package io.kestrel.simulator.cluster;

import io.kestrel.codec.Endpoint;
import io.kestrel.simulator.world.Network;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;

/** What all stations share: the network, who listens at each address, and what shards have done. */
record Mesh(
    World world,
    Network network,
    Shape shape,
    Map<Endpoint, Station> listeners,
    AnnouncedKeys keys,
    ServedCalls served) {
  Mesh(World world, Network network, Shape shape) {
    this(world, network, shape, new HashMap<>(), new AnnouncedKeys(), new ServedCalls());
  }

  /** Whether cuts keep this process from every node of the other sites. */
  boolean isCutOff(SimProcess process) {
    return listeners.entrySet().stream()
        .filter(one -> one.getKey().role() == Endpoint.Role.NODE)
        .filter(one -> one.getKey().site() != process.site())
        .allMatch(one -> network.isCut(process, one.getValue().process()));
  }
}
