package io.kestrel.process;

import io.kestrel.codec.Endpoint;
import io.kestrel.transport.link.TrunkPlan;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Which trunks a process dials to a node, and which links share each.
 *
 * <p>Calls, the shards' own traffic and the admin API never share one, so none queues behind
 * another. Between nodes of one shape, a partition's replicas are on like shards, and their link
 * then passes through no other thread.
 */
final class TrunkPlans {
  private static final Comparator<Shape> ORDER =
      Comparator.comparingInt(Shape::site).thenComparingInt(Shape::id);

  /**
   * The cores of a process.
   *
   * @param loops its agent's Diameter threads, which the admin API's follows; 0 with no agent
   */
  record Shape(int site, int id, int shards, int loops) {
    Endpoint shard(int thread) {
      return new Endpoint(Endpoint.Role.NODE, site, id, thread % shards);
    }

    Endpoint loop(int thread) {
      return new Endpoint(Endpoint.Role.AGENT, site, id, thread);
    }
  }

  private enum Traffic {
    CALLS,
    SHARDS,
    ADMIN
  }

  private record Key(Traffic traffic, int thread) {}

  private final Shape self;
  private final Shape node;
  private final Map<Key, List<TrunkPlan.Ends>> links = new LinkedHashMap<>();

  private TrunkPlans(Shape self, Shape node) {
    this.self = self;
    this.node = node;
  }

  /** Of two nodes, the first by site and id dials all but the other's admin trunk. */
  static List<TrunkPlan> of(Shape self, Shape node, Function<Endpoint, InetSocketAddress> address) {
    var plans = new TrunkPlans(self, node);
    plans.share(self.shards == 0 || ORDER.compare(self, node) < 0);
    return plans.links.keySet().stream().map(key -> plans.plan(key, address)).toList();
  }

  private void share(boolean dialsAll) {
    for (int theirs = 0; theirs < node.shards; theirs++) {
      if (self.loops > 0) {
        add(Traffic.ADMIN, self.loops, self.loop(self.loops), node.shard(theirs));
      }
      for (int ours = 0; dialsAll && ours < self.loops; ours++) {
        add(Traffic.CALLS, ours, self.loop(ours), node.shard(theirs));
      }
      for (int ours = 0; dialsAll && ours < self.shards; ours++) {
        int thread = self.shards >= node.shards ? ours : theirs;
        add(Traffic.SHARDS, thread, self.shard(ours), node.shard(theirs));
      }
    }
    for (int theirs = 0; dialsAll && theirs < node.loops; theirs++) {
      for (int ours = 0; ours < self.shards; ours++) {
        add(Traffic.CALLS, theirs, self.shard(ours), node.loop(theirs));
      }
    }
  }

  private void add(Traffic traffic, int thread, Endpoint ours, Endpoint theirs) {
    links
        .computeIfAbsent(new Key(traffic, thread), _ -> new ArrayList<>())
        .add(new TrunkPlan.Ends(ours, theirs));
  }

  private TrunkPlan plan(Key key, Function<Endpoint, InetSocketAddress> address) {
    boolean fromAgent = self.shards == 0 || key.traffic == Traffic.ADMIN;
    Endpoint from = fromAgent ? self.loop(key.thread) : self.shard(key.thread);
    // Agents with few threads would otherwise all land on the node's first shards.
    Endpoint to =
        node.shard(fromAgent ? self.id * self.loops + key.thread + self.site : key.thread);
    return new TrunkPlan(from, to, address.apply(to), links.getOrDefault(key, List.of()));
  }
}
