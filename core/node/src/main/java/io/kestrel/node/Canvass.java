package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Finds out whether a silent node may have succeeded the one replica that is left. Beside a
 * suspended site, none does so before it has shown itself to the whole other site, or to most nodes
 * of both. Each node's first shard votes by what it has seen, and one that has forgotten abstains.
 * See journal/rebuild-by-majority.md.
 */
final class Canvass {
  private record Place(int site, int partition) {}

  private static final class Poll {
    final Endpoint source;

    /** When we had asked each voter that has agreed. */
    final Map<Endpoint, Long> votes = new HashMap<>();

    long dueNanos;

    Poll(Endpoint source, long nowNanos) {
      this.source = source;
      dueNanos = nowNanos;
    }
  }

  private final Context context;
  private final Neighbours neighbours;
  private final IntPredicate hostedHere;

  /** The one shard that has shown a copy, since we last heard its whole site. */
  private final Map<Place, Endpoint> soleHolders = new HashMap<>();

  private final Map<Place, Poll> polls = new HashMap<>();
  private Topology topology;

  Canvass(Context context, Topology topology, Neighbours neighbours, IntPredicate hostedHere) {
    this.context = context;
    this.topology = topology;
    this.neighbours = neighbours;
    this.hostedHere = hostedHere;
  }

  void reconfigure(Topology next) {
    topology = next;
  }

  void onReplica(Endpoint holder, int partition) {
    soleHolders.computeIfPresent(
        new Place(holder.site(), partition), (_, sole) -> sole.equals(holder) ? sole : null);
  }

  /** Every shard of this site has just said what it has. */
  void onWholeSiteHeard(int site) {
    if (context.self.thread() != 0
        || soleHolders.size() == Endpoint.SITES * topology.partitions()) {
      return;
    }
    for (int partition = 0; partition < topology.partitions(); partition++) {
      var place = new Place(site, partition);
      List<Endpoint> holders = soleHolders.containsKey(place) ? List.of() : holdersOf(place);
      if (holders.size() == 1) {
        soleHolders.put(place, holders.getFirst());
      }
    }
  }

  /** Whether a majority that was asked within this time says so. If not, it asks again. */
  boolean hasNoSuccessor(Endpoint source, int partition, long withinNanos) {
    if (!context.level().atLeast(Level.V8)) {
      return false;
    }
    Poll poll =
        polls.merge(
            new Place(source.site(), partition),
            new Poll(source, context.nowNanos()),
            (last, next) -> last.source.equals(source) ? last : next);
    if (isCarried(poll, withinNanos)) {
      return true;
    }
    if (context.nanosSince(poll.dueNanos) >= 0) {
      poll.dueNanos = context.nowNanos() + 2 * context.timings.roundTripNanos();
      var question = new ToShard.SoleHolder(partition, source, context.nowNanos(), false);
      neighbours.all().stream()
          .filter(one -> one.endpoint().thread() == 0 && one.isWritable())
          .forEach(voter -> voter.send(question));
      if (agreesTo(question)) {
        poll.votes.put(context.self, context.nowNanos());
      }
    }
    return false;
  }

  void onMessage(Neighbour sender, ToShard.SoleHolder word) {
    Poll poll = polls.get(new Place(word.holder().site(), word.partition()));
    if (word.agreed() && poll != null && poll.source.equals(word.holder())) {
      poll.votes.put(sender.endpoint(), word.askedNanos());
    } else if (!word.agreed() && agreesTo(word)) {
      sender.send(new ToShard.SoleHolder(word.partition(), word.holder(), word.askedNanos(), true));
    }
  }

  private boolean agreesTo(ToShard.SoleHolder word) {
    return word.holder().equals(soleHolders.get(new Place(word.holder().site(), word.partition())));
  }

  /**
   * It takes a voter at each site. Only ours may have seen a successor, and only the source's knows
   * of a retired one. A leaving node has no vote, since a later file no longer counts it.
   */
  private boolean isCarried(Poll poll, long withinNanos) {
    List<Topology.Node> all =
        topology.nodes().stream()
            .filter(node -> node.site() == context.site() || node.site() == poll.source.site())
            .toList();
    List<Topology.Node> agreed =
        all.stream()
            .filter(node -> {
              Long askedNanos = poll.votes.get(node.endpoints().getFirst());
              return !node.leaving()
                  && askedNanos != null
                  && context.nanosSince(askedNanos) < withinNanos;
            })
            .toList();
    return 2 * agreed.size() > all.size()
        && agreed.stream().map(Topology.Node::site).distinct().count() == 2;
  }

  private List<Endpoint> holdersOf(Place place) {
    return Stream.concat(
            Stream.of(context.self).filter(_ -> hostedHere.test(place.partition)),
            neighbours.all().stream()
                .filter(one -> one.hasACopy(place.partition))
                .map(Neighbour::endpoint))
        .filter(shard -> shard.site() == place.site)
        .toList();
  }
}
