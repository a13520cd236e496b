package io.kestrel.node.health;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.link.ToShard.Condition;
import io.kestrel.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What the other shards have last said of themselves. A node's first speaks for all of its own. */
final class Reports {
  private final Endpoint self;
  private final Predicate<Endpoint> isFresh;
  private final Map<Endpoint, Condition> latest = new HashMap<>();
  private List<Endpoint> ownShards = List.of();
  private List<Endpoint> otherNodes = List.of();

  Reports(Endpoint self, Predicate<Endpoint> isFresh) {
    this.self = self;
    this.isFresh = isFresh;
  }

  void reconfigure(Topology topology) {
    latest.keySet().retainAll(topology.endpoints());
    ownShards = topology.endpoints().stream().filter(this::isOwn).toList();
    otherNodes =
        topology.nodes().stream()
            .filter(node -> !node.leaving())
            .map(node -> node.endpoints().getFirst())
            .filter(first -> !isOwn(first))
            .toList();
  }

  void add(Endpoint sender, Condition condition) {
    latest.put(sender, condition);
  }

  boolean isOwn(Endpoint shard) {
    return shard.site() == self.site() && shard.process() == self.process();
  }

  Stream<Condition> ofOwnShards() {
    return ownShards.stream().flatMap(shard -> Stream.ofNullable(latest.get(shard)));
  }

  Stream<Condition> ofNodes(Predicate<Endpoint> which) {
    return otherNodes.stream().filter(which).flatMap(node -> of(node).stream());
  }

  List<Endpoint> siblings() {
    return otherNodes.stream().filter(node -> node.site() == self.site()).toList();
  }

  /** Empty unless we have read all that the node had sent a short while ago. */
  Optional<Condition> of(Endpoint node) {
    return Optional.ofNullable(latest.get(node)).filter(_ -> isFresh.test(node));
  }
}
