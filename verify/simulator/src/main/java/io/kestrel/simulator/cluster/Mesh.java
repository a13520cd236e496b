package io.kestrel.simulator.cluster;

import io.kestrel.codec.Endpoint;
import io.kestrel.simulator.world.Network;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.Map;

/** What all stations share: the network, who listens at each address, and what shards have said. */
record Mesh(
    World world,
    Network network,
    Shape shape,
    Map<Endpoint, Station> listeners,
    AnnouncedKeys keys) {
  Mesh(World world, Network network, Shape shape) {
    this(world, network, shape, new HashMap<>(), new AnnouncedKeys());
  }
}
