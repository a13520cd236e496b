package io.kestrel.node;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.Absentees;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.Presence;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Topology;
import io.kestrel.raft.Position;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which partitions belong on this shard, and which the rest of its site has. The cluster file gives
 * each a home. While the home's node is given up or drained, a stand-in keeps the partition.
 */
final class Placement {
  /** The operator has told this node to give its partitions away. A restart ends that. */
  boolean drained;

  private final Context context;
  private final Endpoint self;
  private final Neighbours neighbours;
  private final Absentees absentees;
  private final Rosters rosters;
  private final @Nullable Partition[] hosted;
  private List<Endpoint> homes = List.of();

  /** All other shards, by site. */
  private List<List<Endpoint>> others = List.of();

  /** This site's shards that are not leaving, with the nodes taking turns. */
  private List<Endpoint> staying = List.of();

  Placement(
      Context context,
      Topology topology,
      Neighbours neighbours,
      Absentees absentees,
      Rosters rosters,
      @Nullable Partition[] hosted) {
    this.context = context;
    this.absentees = absentees;
    this.rosters = rosters;
    this.hosted = hosted;
    self = context.self;
    this.neighbours = neighbours;
    reconfigure(topology);
  }

  void reconfigure(Topology topology) {
    homes = topology.placement(self.site());
    others =
        IntStream.range(0, Endpoint.SITES)
            .mapToObj(site ->
                topology.endpoints().stream()
                    .filter(shard -> shard.site() == site && !shard.equals(self))
                    .toList())
            .toList();
    staying =
        topology.nodesAt(self.site()).stream()
            .filter(node -> !node.leaving())
            .flatMap(node -> node.endpoints().stream())
            .sorted(Comparator.comparingInt(Endpoint::thread).thenComparingInt(Endpoint::process))
            .toList();
    absentees.reconfigure(topology);
  }

  boolean isServedHere(int partition) {
    return hosts(partition, one -> one.announced().readiness() == Readiness.SERVING);
  }

  Endpoint homeOf(int partition) {
    return homes.get(partition);
  }

  /** The shard that should have the partition now. */
  Endpoint shardOf(int partition) {
    Endpoint home = homeOf(partition);
    if (hosts(partition, one -> one.tenure.is(Dormancy.WAKING))) {
      return self; // Until the other sites have granted it.
    } else if (isPresent(home) && !isDrained(home)) {
      return home;
    } else if (isWilling(self) && hosts(partition, Partition::standsIn)) {
      return self;
    }
    return isDrained(home) || isGivenUp(home, partition) ? standInFor(partition) : home;
  }

  /**
   * The ids of the other nodes of this site that may have the partition. One that no cluster file
   * names any more is the operator's to stop.
   */
  IntStream unfencedNodes(int partition) {
    return Stream.concat(
            others.get(self.site()).stream()
                .filter(shard -> hasACopyElsewhere(partition) || !hasJustListed(shard))
                .map(Endpoint::process),
            rosters.unlistedNodes())
        .mapToInt(Integer::intValue);
  }

  /** How long ago the last moment is that all other shards of a site have answered. */
  long nanosSinceAllAnswered(int site) {
    return others.get(site).stream().mapToLong(neighbours::nanosSinceAnswered).max().orElse(0);
  }

  boolean isLeaving() {
    return !staying.contains(self);
  }

  boolean isHere(int partition) {
    return shardOf(partition).equals(self);
  }

  /** Another shard of this site that has the partition. */
  @Nullable Neighbour siblingWith(int partition) {
    return neighbours.host(self.site(), partition);
  }

  /**
   * Whether the partition belongs on another shard, and a sibling has it or that one has not been
   * heard. Any other sibling gets time to connect, and then counts no more than at a home.
   */
  boolean mayHaveMoved(int partition, long announcedNanos) {
    boolean hasWaitedEnough =
        announcedNanos > context.timings.callNanos()
            && neighbours.hasListed(shardOf(partition))
            && rosters.listEveryNode();
    return !isHere(partition)
        && (siblingWith(partition) != null || !(haveAllListed() || hasWaitedEnough));
  }

  /**
   * Whether no other shard of this site can have a copy that is needed. One that is not heard, or
   * that cannot write and so cannot hand over, may, unless the site is suspended: every change is
   * then on both other disks.
   */
  boolean isVacant(int partition) {
    return isVacant(partition, context.timings.callNanos());
  }

  /** The same for a replica that this shard has announced for so long. */
  boolean isVacant(int partition, long announcedNanos) {
    if (rosters.mayLackAMajority(partition)) {
      return false;
    }
    Neighbour holder = siblingWith(partition);
    return isOnNoSibling(partition)
        || (holder == null && mayCopyFromOneSite(partition, announcedNanos))
        || ((holder == null || !holder.canWrite()) && neighbours.haveSuspendedUs(partition));
  }

  /** Whether the partition belongs here, and is vacant only because a sibling is passed over. */
  boolean mayDisplace(int partition) {
    return isHere(partition) && !isOnNoSibling(partition) && isVacant(partition);
  }

  /** Whether every other shard of this site has said that it lacks the partition. */
  boolean isOnNoSibling(int partition) {
    return siblingWith(partition) == null && haveAllListed();
  }

  /** The same, but for a sibling that has just drawn that conclusion too. */
  boolean hasDataOnNoSibling(int partition) {
    Neighbour holder = siblingWith(partition);
    return (holder == null || holder.hasAnEmptyReplica(partition)) && haveAllListed();
  }

  /** Whether every other shard of this site has just answered, and none has more of the log. */
  boolean isAheadOnNoSibling(int partition, Position ours) {
    return others.get(self.site()).stream().allMatch(this::hasJustListed)
        && rosters.listEveryNode()
        && neighbours.siblings().stream().noneMatch(one -> one.mayBeAheadOf(partition, ours));
  }

  /** Whether every other shard of this site has just said that its disk has no such replica. */
  boolean displacesNobody(int partition, Position ours) {
    return isOnNoSibling(partition)
        && isAheadOnNoSibling(partition, ours)
        && !rosters.lackANodeAt(self.site())
        && neighbours.siblings().stream().allMatch(Neighbour::canWrite);
  }

  /** Whether the shard that should have the partition is this one, or has just answered. */
  boolean isPlacedInReach(int partition) {
    Endpoint shard = shardOf(partition);
    return shard.equals(self) || hasJustListed(shard);
  }

  boolean haveAllListed() {
    return others.get(self.site()).stream().allMatch(neighbours::hasListed)
        && rosters.listEveryNode();
  }

  /** A retiree counts too, since it may authenticate in a split. */
  private boolean hasACopyElsewhere(int partition) {
    return neighbours.siblings().stream().anyMatch(one -> one.hasACopy(partition));
  }

  private boolean hasJustListed(Endpoint shard) {
    return neighbours.hasListed(shard)
        && neighbours.nanosSinceAnswered(shard) < context.timings.electionNanos();
  }

  /**
   * Whether every silent sibling is given up, and one site has all that those had. The silent node
   * may be alive, and a sibling of our source may be about to rebuild from it, which would split
   * the partition's history. So each of those must have seen our replica, and have begun none. Only
   * a shard that remembers the lost replica can vouch for the source.
   */
  private boolean mayCopyFromOneSite(int partition, long announcedNanos) {
    Neighbour source = absentees.isAnyGivenUp() ? neighbours.soleSource(partition) : null;
    return source != null
        && source.canWrite()
        && neighbours.recollection.generation(self.site(), partition) > 0
        && others.get(self.site()).stream()
            .allMatch(shard -> neighbours.hasListed(shard) || isGivenUp(shard, partition))
        && rosters.listEveryNode()
        && nanosSinceAllAnswered(source.endpoint().site()) < announcedNanos
        && !neighbours.isAskingAt(source.endpoint().site(), partition);
  }

  boolean isGivenUp(Endpoint sibling, int partition) {
    Presence presence = absentees.of(sibling);
    return presence == Presence.LONG_LOST
        || (presence == Presence.LOST && neighbours.soleSource(partition) != null);
  }

  private boolean isPresent(Endpoint shard) {
    return shard.equals(self) || neighbours.hasListed(shard);
  }

  private boolean isDrained(Endpoint shard) {
    return shard.equals(self) ? drained : neighbours.isDrained(shard);
  }

  private boolean isWilling(Endpoint shard) {
    return staying.contains(shard) && !isDrained(shard);
  }

  private boolean hosts(int partition, Predicate<Partition> such) {
    Partition one = hosted[partition];
    return one != null && such.test(one);
  }

  /** A drain yields if the home is given up and no other node is left. */
  private Endpoint standInFor(int partition) {
    Endpoint home = homeOf(partition);
    Endpoint standIn = standInAmong(partition, this::isWilling);
    if (standIn == null && isGivenUp(home, partition)) {
      standIn = standInAmong(partition, staying::contains);
    }
    return requireNonNullElse(standIn, home);
  }

  /** A replica stays where it is. */
  private @Nullable Endpoint standInAmong(int partition, Predicate<Endpoint> suits) {
    if (suits.test(self) && hosts(partition, _ -> true)) {
      return self;
    }
    Neighbour holder = siblingWith(partition);
    if (holder != null && suits.test(holder.endpoint())) {
      return holder.endpoint();
    }
    return deal(partition, suits);
  }

  /** The shard that would get the partition if this node were lost. */
  @Nullable Endpoint standbyFor(int partition) {
    Endpoint home = homeOf(partition);
    return home.process() != self.process() && isPresent(home) && !isDrained(home)
        ? home
        : deal(partition, one -> one.process() != self.process() && isWilling(one));
  }

  /**
   * One home's partitions go to the other nodes' shards in turn. Only the share of one that is
   * unable is dealt out again, so that the other standbys stay where they are.
   */
  private @Nullable Endpoint deal(int partition, Predicate<Endpoint> suits) {
    int home = homeOf(partition).process();
    List<Endpoint> all = staying.stream().filter(one -> one.process() != home).toList();
    List<Endpoint> able =
        all.stream().filter(suits).filter(one -> !isGivenUp(one, partition)).toList();
    if (able.isEmpty()) {
      return null;
    }
    int turn = (int) homes.stream().limit(partition).filter(one -> one.process() == home).count();
    Endpoint first = all.get(turn % all.size());
    return able.contains(first)
        ? first
        : able.get((turn % all.size() + turn / all.size()) % able.size());
  }
}
