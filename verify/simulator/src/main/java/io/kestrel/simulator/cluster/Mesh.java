package io.kestrel.simulator.cluster;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.Network;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What all stations share: the network, who listens at each address, and what shards have done. */
record Mesh(
    World world,
    Network network,
    Shape shape,
    Map<Endpoint, Station> listeners,
    AnnouncedKeys keys,
    ServedCalls served,
    Set<Integer> tampered,
    Map<Integer, Long> congestedNanos,
    Bugs bugs) {
  Mesh(World world, Network network, Shape shape) {
    this(
        world,
        network,
        shape,
        new HashMap<>(),
        new AnnouncedKeys(),
        new ServedCalls(),
        new HashSet<>(),
        new HashMap<>(),
        new Bugs(world));
  }

  /** Whether a fault may keep another node of its site from answering this one. */
  boolean mayMissASibling(SimProcess node) {
    return listeners.entrySet().stream()
        .filter(one -> one.getKey().role() == Endpoint.Role.NODE)
        .map(one -> one.getValue().process())
        .filter(other -> other.site() == node.site() && !other.equals(node))
        .anyMatch(other ->
            !other.hasWorkedFor(World.SECOND)
                || network.isCut(node, other)
                || network.hasLatelyFailed(node, other));
  }

  /** Whether a node of another site is not cut off from this one, and has run in that time. */
  boolean mayHearAnotherSite(SimProcess process, long nanos) {
    return otherSitesNodes(process)
        .anyMatch(other -> !network.isCut(process, other) && other.hasRunWithin(nanos));
  }

  boolean hasASlowLink(SimProcess process) {
    return otherSitesNodes(process).anyMatch(other -> isSlow(process, other));
  }

  /** Whether messages pass, but late. Those that are on their way stay late as a queue ends. */
  boolean isSlow(SimProcess one, SimProcess other) {
    return network.wasSlowSince(
            one.site(), other.site(), world.nowNanos() - Timings.DEFAULT.callNanos())
        && !network.isCut(one, other);
  }

  boolean hasACutLink(SimProcess process) {
    return otherSitesNodes(process).anyMatch(other -> network.isCut(process, other));
  }

  /** Whether cuts keep this process from every node of the other sites. */
  boolean isCutOff(SimProcess process) {
    return otherSitesNodes(process).allMatch(other -> network.isCut(process, other));
  }

  private Stream<SimProcess> otherSitesNodes(SimProcess process) {
    return listeners.entrySet().stream()
        .filter(one -> one.getKey().role() == Endpoint.Role.NODE)
        .filter(one -> one.getKey().site() != process.site())
        .map(one -> one.getValue().process());
  }
}
