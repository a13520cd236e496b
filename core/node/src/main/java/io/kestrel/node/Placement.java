package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Which partitions the operator wants on this shard, and which the rest of its site has. */
final class Placement {
  private final Endpoint self;
  private final Neighbours neighbours;
  private List<Endpoint> wanted = List.of();
  private List<Endpoint> siblings = List.of();
  private List<Topology.Node> nodes = List.of();
  private List<Integer> ownNodeIds = List.of();

  /** Whether a replica has had a successor that this cluster file does not explain. */
  private boolean outdated;

  Placement(Endpoint self, Topology topology, Neighbours neighbours) {
    this.self = self;
    this.neighbours = neighbours;
    reconfigure(topology);
  }

  void reconfigure(Topology topology) {
    wanted = topology.placement(self.site());
    siblings =
        topology.endpoints().stream()
            .filter(shard -> shard.site() == self.site() && !shard.equals(self))
            .toList();
    outdated &= nodes.equals(topology.nodes());
    nodes = topology.nodes();
    ownNodeIds =
        nodes.stream().filter(node -> node.site() == self.site()).map(Topology.Node::id).toList();
    sendRosters();
  }

  void tick() {
    if (neighbours.latestHosts.takeChange()) {
      sendRosters();
    }
  }

  /**
   * Whether another cluster file names a node that may have a replica's successor. If so, it counts
   * as a sibling until our own file changes.
   */
  boolean findAddedNode() {
    outdated = !ownNodeIds.containsAll(neighbours.namedNodes());
    return outdated;
  }

  void sendRoster(Neighbour to) {
    to.send(rosterOf(to.endpoint().site()));
  }

  Endpoint shardOf(int partition) {
    return wanted.get(partition);
  }

  boolean isHere(int partition) {
    return shardOf(partition).equals(self);
  }

  /** Another shard of this site that has the partition. */
  @Nullable Neighbour siblingWith(int partition) {
    return neighbours.host(self.site(), partition);
  }

  /** Whether the partition belongs elsewhere, and another shard has it or has not been heard. */
  boolean mayHaveMoved(int partition) {
    return !isHere(partition) && !isOnNoSibling(partition);
  }

  /**
   * Whether no other shard of this site can have a copy that is needed. One that is not heard, or
   * that cannot write and so cannot hand over, may, unless the site is suspended: every change is
   * then on both other disks.
   */
  boolean isVacant(int partition) {
    Neighbour holder = siblingWith(partition);
    return isOnNoSibling(partition)
        || ((holder == null || !holder.canWrite()) && neighbours.haveSuspendedUs(partition));
  }

  /** Whether the partition belongs here, and is vacant only because the site is suspended. */
  boolean mayDisplace(int partition) {
    return isHere(partition) && !isOnNoSibling(partition) && isVacant(partition);
  }

  /**
   * Whether every other shard of this site has said that it lacks the partition. A node that only
   * the others' cluster files have gets no link here, and has said nothing. Such a file may be the
   * old one, and name a node that has long been removed, so it takes some sign of a replica there.
   */
  boolean isOnNoSibling(int partition) {
    return siblingWith(partition) == null
        && neighbours.haveListed(siblings)
        && ownNodeIds.containsAll(outdated ? neighbours.namedNodes() : neighbours.namedHosts());
  }

  private void sendRosters() {
    List<ToShard.Roster> rosters =
        IntStream.range(0, Endpoint.SITES).mapToObj(this::rosterOf).toList();
    neighbours.all().forEach(to -> to.send(rosters.get(to.endpoint().site())));
  }

  private ToShard.Roster rosterOf(int site) {
    List<Integer> ids =
        nodes.stream()
            .filter(node -> node.site() == site && !node.leaving())
            .map(Topology.Node::id)
            .toList();
    List<Integer> hosts = neighbours.latestHosts.at(site);
    return new ToShard.Roster(ids, ids.stream().filter(hosts::contains).toList());
  }
}
