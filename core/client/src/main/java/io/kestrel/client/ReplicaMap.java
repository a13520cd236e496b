package io.kestrel.client;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.KeyChange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where each partition's replicas are, as the shards have announced, and which one to ask. */
final class ReplicaMap {
  private static final class Replica {
    long generation = Long.MIN_VALUE;
    Readiness readiness = Readiness.GONE;
    boolean cutOff;
    long keysIndex;
    long doubt;
    @Nullable ShardLink shard;

    /** A shard that was superseded while it served, and has yet to notice. */
    @Nullable ShardLink unaware;

    /** The last announcement that said SERVING. */
    ToAgent.@Nullable Hosting served;

    /** What each shard that has a copy last said of it, whatever its generation. */
    final Map<ShardLink, ToAgent.Hosting> copies = new LinkedHashMap<>();

    /** The latest change of keys that a copy has named since one served, and whose that is. */
    long latestKeysIndex;

    @Nullable Endpoint hasLatestKeys;
    long generationOfLatestKeys;

    void noteKeys(ShardLink from, ToAgent.Hosting hosting) {
      boolean leads =
          from == shard
              && (hosting.readiness() == Readiness.SERVING
                  || hosting.keysIndex() == latestKeysIndex);
      if (leads || hosting.keysIndex() > latestKeysIndex) {
        latestKeysIndex = hosting.keysIndex();
        hasLatestKeys = from.link.peer();
        generationOfLatestKeys = hosting.generation();
      }
    }

    /** Whether a sibling, even one that has stopped since, has replaced keys that this one has. */
    boolean hasReplacedKeys(ShardLink holder) {
      ToAgent.Hosting copy = copies.get(holder);
      return copy != null
          && copy.keysIndex() < latestKeysIndex
          && !holder.link.peer().equals(hasLatestKeys);
    }

    /** The shards in reach whose copies are such. */
    Stream<ShardLink> holders(Predicate<ToAgent.Hosting> such) {
      return copies.entrySet().stream()
          .filter(copy -> copy.getKey().isUsable() && such.test(copy.getValue()))
          .map(Map.Entry::getKey);
    }

    ToAgent.Extent extentAt(ShardLink holder) {
      ToAgent.Hosting copy = copies.get(holder);
      return copy == null ? ToAgent.Extent.NONE : copy.extent();
    }

    boolean isInDoubt() {
      return doubt != 0 && shard != null && shard.isConnected() && shard.contact.isHeard();
    }
  }

  private final int homeSite;
  private final int partitions;
  private final Replica[] replicas;

  /**
   * By partition, the shard of a replica at home that serves and is not cut off. It stays cached.
   */
  private final @Nullable ShardLink[] usual;

  /** The replicas that have last announced a doubt, whether or not they are still in reach. */
  private int doubting;

  ReplicaMap(int homeSite, int partitions) {
    this.homeSite = homeSite;
    this.partitions = partitions;
    this.replicas = new Replica[partitions * SITES];
    this.usual = new ShardLink[partitions];
    Arrays.setAll(replicas, _ -> new Replica());
  }

  /** Returns the shard whose replica this announcement supersedes, if there is one. */
  @Nullable ShardLink learn(ShardLink from, ToAgent.Hosting hosting) {
    if (hosting.partition() >= partitions) {
      throw MalformedException.unknown("partition", hosting.partition());
    }
    Replica replica = at(hosting.partition(), from.link.peer().site());
    ShardLink previous = replica.shard;
    boolean higher = hosting.generation() > replica.generation;
    // Within one generation, another shard that cannot serve does not displace one that can.
    boolean current =
        hosting.generation() == replica.generation
            && (previous == from || hosting.readiness().compareTo(Readiness.ISOLATED) >= 0);
    if (higher && previous != from && replica.readiness == Readiness.SERVING) {
      replica.unaware = previous;
    }
    boolean serves = hosting.readiness() == Readiness.SERVING;
    if (serves != (replica.unaware == from)) {
      replica.unaware = null; // It has noticed, or its successor is whole.
    }
    replica.served = serves ? hosting : replica.served;
    // A successor that was never filled gives way to its predecessor.
    boolean returned =
        replica.readiness.compareTo(Readiness.ISOLATED) < 0 && serves && replica.unaware != from;
    if (higher || current || returned) {
      replica.generation = hosting.generation();
      replica.readiness = hosting.readiness();
      replica.cutOff = hosting.cutOff();
      replica.keysIndex = hosting.keysIndex();
      replica.shard = from;
      doubting += (hosting.doubt() == 0 ? 0 : 1) - (replica.doubt == 0 ? 0 : 1);
      replica.doubt = hosting.doubt();
      if (from.link.peer().site() == homeSite) {
        usual[hosting.partition()] =
            replica.readiness == Readiness.SERVING && !replica.cutOff ? from : null;
      }
    }
    if (hosting.readiness() == Readiness.GONE && hosting.extent().isNone()) {
      replica.copies.remove(from);
    } else {
      replica.copies.put(from, hosting);
    }
    replica.noteKeys(from, hosting);
    ShardLink unaware = replica.unaware;
    if (replica.readiness == Readiness.GONE
        && unaware != null
        && unaware.isConnected()
        && replica.served != null) {
      replica.unaware = null;
      var _ = learn(unaware, replica.served);
    }
    return higher ? previous : null;
  }

  /** We may be the last at our site to know, and other agents would ask those shards. */
  void tellOfReplacedKeys(int partition) {
    Replica home = at(partition, homeSite);
    var change = new KeyChange(partition, home.generationOfLatestKeys, home.latestKeysIndex);
    home.copies.keySet().stream()
        .filter(home::hasReplacedKeys)
        .forEach(holder -> holder.link.send(new ToNode.KeysChanged(change)));
  }

  void forget(ShardLink closed) {
    for (Replica replica : replicas) {
      replica.copies.remove(closed);
    }
  }

  /** The replica at home, if it serves and is in touch. Any call that may ask it does so first. */
  @Nullable ShardLink usual(int partition) {
    ShardLink shard = usual[partition];
    return shard != null && shard.isUsable() ? shard : null;
  }

  /** That of the same replica's shard, also while it is silent, so that calls keep their order. */
  @Nullable ShardWindow windowOf(int partition) {
    ShardLink shard = usual[partition];
    return shard == null ? null : shard.window;
  }

  /**
   * The best replica that is not at an excluded site.
   *
   * @param excludedSites a bit for each site
   */
  @Nullable ShardLink choose(int partition, boolean needsOwner, int excludedSites) {
    ShardLink first = usual(partition);
    if (first != null && excludedSites == 0) {
      return first;
    }
    if (!needsOwner && nearest(partition, Readiness.SERVING, excludedSites) == null) {
      ShardLink latest = withLatestKeys(partition, excludedSites);
      return latest != null ? latest : lastResort(partition, excludedSites);
    }
    Readiness enoughAtHome = needsOwner ? Readiness.SERVING : Readiness.ISOLATED;
    ShardLink home = offer(partition, homeSite, enoughAtHome, excludedSites);
    // A node cannot tell its own late links from a split, in which it serves old keys. We can.
    if (home != null && !at(partition, homeSite).cutOff) {
      return home;
    }
    ShardLink serving = nearest(partition, Readiness.SERVING, excludedSites);
    return serving != null ? serving : nearest(partition, Readiness.ISOLATED, excludedSites);
  }

  /** The nearest isolated replica, unless another has a change of keys that it lacks. */
  private @Nullable ShardLink withLatestKeys(int partition, int excludedSites) {
    ShardLink best = nearest(partition, Readiness.ISOLATED, excludedSites);
    for (int site = 0; site < SITES && best != null; site++) {
      ShardLink other = offer(partition, site, Readiness.ISOLATED, excludedSites);
      if (other != null
          && at(partition, site).keysIndex > at(partition, best.link.peer().site()).keysIndex) {
        best = other;
      }
    }
    return best;
  }

  /**
   * In a split, a short stall of the site's own network must delay AIRs and not fail them. Nor must
   * a successor that can no longer recover.
   */
  private @Nullable ShardLink lastResort(int partition, int excludedSites) {
    ShardLink home = fit(partition, homeSite, Readiness.ISOLATED, excludedSites);
    if (home != null && home.isConnected()) {
      return home;
    } else if ((excludedSites & 1 << homeSite) != 0) {
      return null;
    }
    Replica replica = at(partition, homeSite);
    return replica
        .holders(copy -> copy.readiness().compareTo(Readiness.ISOLATED) >= 0)
        .filter(holder -> !replica.hasReplacedKeys(holder))
        .findFirst()
        .orElse(null);
  }

  /**
   * The copy for a local read. At a lone site that is the latest, even if it cannot recover or has
   * retired: a backup may be all that is left of the cluster.
   */
  @Nullable ShardLink chooseToRead(int partition, int excludedSites) {
    ShardLink chosen = choose(partition, false, excludedSites);
    if ((excludedSites & 1 << homeSite) != 0
        || (chosen != null && chosen.link.peer().site() != homeSite)
        || nearest(partition, Readiness.SERVING, 0) != null) {
      return chosen;
    }
    Replica home = at(partition, homeSite);
    if (chosen != null && home.extentAt(chosen).isNone()) {
      return chosen; // Release 0.8.0 names no extent, and its replica may well be the latest.
    }
    return Stream.concat(Stream.ofNullable(chosen), home.holders(_ -> true))
        .reduce(BinaryOperator.maxBy(Comparator.comparing(home::extentAt)))
        .orElse(null);
  }

  boolean isCutOff(int partition, int site) {
    return at(partition, site).cutOff;
  }

  /** Whether a site's replica hears no other, while we hear a recovering one with later keys. */
  boolean missesLaterKeys(int partition, int site) {
    Replica replica = at(partition, site);
    for (int step = 1; step < SITES && replica.cutOff; step++) {
      Replica other = at(partition, (site + step) % SITES);
      if (other
          .holders(copy ->
              copy.readiness() == Readiness.RECOVERING && copy.keysIndex() > replica.keysIndex)
          .findAny()
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  boolean doubtsNumbers() {
    for (int i = 0; i < replicas.length && doubting > 0; i++) {
      if (replicas[i].isInDoubt()) {
        return true;
      }
    }
    return false;
  }

  /** What would end each doubt that a replica in reach has announced, by partition. */
  List<Maintenance.EndDoubt> doubts() {
    return IntStream.range(0, replicas.length)
        .filter(i -> replicas[i].isInDoubt())
        .mapToObj(i -> new Maintenance.EndDoubt(i / SITES, replicas[i].doubt))
        .distinct()
        .toList();
  }

  boolean isServingAtHome() {
    for (int partition = 0; partition < partitions; partition++) {
      if (offer(partition, homeSite, Readiness.SERVING, 0) == null) {
        return false;
      }
    }
    return true;
  }

  int unservedAtHome() {
    return (int)
        IntStream.range(0, partitions)
            .filter(partition -> offer(partition, homeSite, Readiness.SERVING, 0) == null)
            .count();
  }

  boolean isServingSomewhere() {
    return IntStream.range(0, partitions)
        .allMatch(partition -> nearest(partition, Readiness.SERVING, 0) != null);
  }

  boolean isAnyServing() {
    for (int partition = 0; partition < partitions; partition++) {
      if (nearest(partition, Readiness.SERVING, 0) != null) {
        return true;
      }
    }
    return false;
  }

  /** Home first. Odd and even partitions then go opposite ways, so both other sites share. */
  private @Nullable ShardLink nearest(int partition, Readiness least, int excludedSites) {
    int step = 1 + (partition & 1);
    for (int i = 0; i < SITES; i++) {
      ShardLink shard = offer(partition, (homeSite + i * step) % SITES, least, excludedSites);
      if (shard != null) {
        return shard;
      }
    }
    return null;
  }

  private @Nullable ShardLink offer(int partition, int site, Readiness least, int excludedSites) {
    ShardLink shard = fit(partition, site, least, excludedSites);
    return shard != null && shard.isUsable() ? shard : null;
  }

  private @Nullable ShardLink fit(int partition, int site, Readiness least, int excludedSites) {
    Replica replica = at(partition, site);
    boolean fit = (excludedSites & 1 << site) == 0 && replica.readiness.compareTo(least) >= 0;
    ShardLink shard = fit ? replica.shard : null;
    return shard != null && replica.readiness != Readiness.SERVING && replica.hasReplacedKeys(shard)
        ? null
        : shard;
  }

  private Replica at(int partition, int site) {
    return replicas[partition * SITES + site];
  }
}
