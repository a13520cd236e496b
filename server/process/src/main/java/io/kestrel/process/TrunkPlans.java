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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Which trunks a process dials to a node, and which links share each.
 *
 * <p>Calls, the shards' own traffic and the admin API never share one, so none queues behind
 * another. Each kind has a trunk for every few threads. Between sites of one shape, a partition's
 * replicas are on twin shards, whose link has a trunk of its own on their own threads.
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

    List<Endpoint> cores() {
      return Stream.concat(
              IntStream.range(0, shards).mapToObj(this::shard),
              IntStream.range(0, loops == 0 ? 0 : loops + 1).mapToObj(this::loop))
          .toList();
    }
  }

  private enum Traffic {
    CALLS,
    SHARDS,
    TWINS,
    ADMIN
  }

  private record Key(Traffic traffic, int number) {}

  private final Shape self;
  private final Shape node;
  private final Map<Key, List<TrunkPlan.Ends>> links = new LinkedHashMap<>();

  private TrunkPlans(Shape self, Shape node) {
    this.self = self;
    this.node = node;
  }

  /**
   * Of two nodes, the first by site and id dials, and the other greets. An agent on its own always
   * dials.
   */
  static List<TrunkPlan> of(Shape self, Shape node, Function<Endpoint, InetSocketAddress> address) {
    if (self.shards > 0 && ORDER.compare(self, node) > 0) {
      Endpoint first = node.shard(0);
      return List.of(TrunkPlan.greeting(self.shard(0), first, address.apply(first)));
    }
    var plans = new TrunkPlans(self, node);
    for (Endpoint ours : self.cores()) {
      for (Endpoint theirs : node.cores()) {
        if (isShard(ours) || isShard(theirs)) {
          plans
              .links
              .computeIfAbsent(plans.keyOf(ours, theirs), _ -> new ArrayList<>())
              .add(new TrunkPlan.Ends(ours, theirs));
        }
      }
    }
    return plans.links.keySet().stream().map(key -> plans.plan(key, address)).toList();
  }

  private Key keyOf(Endpoint ours, Endpoint theirs) {
    if (isShard(ours) && isShard(theirs)) {
      return self.id == node.id && ours.thread() == theirs.thread()
          ? new Key(Traffic.TWINS, ours.thread())
          : new Key(Traffic.SHARDS, ours.thread() / threadsATrunk());
    }
    int loop = (isShard(ours) ? theirs : ours).thread();
    return loop == (isShard(ours) ? node : self).loops
        ? new Key(Traffic.ADMIN, 0)
        : new Key(Traffic.CALLS, loop / threadsATrunk());
  }

  private TrunkPlan plan(Key key, Function<Endpoint, InetSocketAddress> address) {
    Endpoint from =
        self.shards > 0
            ? self.shard(threadOf(key, node))
            : self.loop(threadOf(key, node) % self.loops);
    Endpoint to = node.shard(threadOf(key, self));
    return new TrunkPlan(from, to, address.apply(to), links.getOrDefault(key, List.of()));
  }

  /** A process's threads take its peers in turn. */
  private int threadOf(Key key, Shape peer) {
    return key.traffic == Traffic.TWINS
        ? key.number
        : key.number * threadsATrunk() + peer.id + peer.site + key.traffic.ordinal();
  }

  /**
   * Fewer trunks make fuller packets, but more work for each thread that runs one. An agent on its
   * own may send all its calls to one node.
   */
  private int threadsATrunk() {
    return self.shards > 0 ? 8 : 4;
  }

  private static boolean isShard(Endpoint core) {
    return core.role() == Endpoint.Role.NODE;
  }
}
