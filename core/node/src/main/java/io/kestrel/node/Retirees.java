package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.node.context.Stat;
import io.kestrel.node.link.Descent;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ToAgent;
import io.kestrel.raft.Position;
import io.kestrel.raft.Replica;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rule that a site drops no log until another of its disks has that log. A superseded replica
 * retires: it stays on disk, but neither votes nor issues. Shards that have the same partition tell
 * each other where their logs end, and while no other site can fill a replica, the best log takes
 * its place. See journal/given-up-is-not-lost.md.
 */
final class Retirees {
  /** Decides between equal logs. */
  private static final Comparator<Endpoint> ORDER =
      Comparator.comparingInt(Endpoint::process).thenComparingInt(Endpoint::thread);

  /** A return copies the partition in memory, at about 200 MB a second. */
  private static final int RETURN_CHUNKS_PER_TICK = 32;

  /**
   * A promoted standby that was dropped, since its original had all its log. That may have been
   * fenced unawares, and must then learn that nothing is missing.
   *
   * @param doubtedNanos when the original last did not serve, in listening time
   */
  private record Yielded(Descent descent, long doubtedNanos) {}

  private final Services shard;
  private final Map<Integer, Yielded> yielded = new TreeMap<>();
  private final Map<Integer, Partition> retirees = new TreeMap<>();
  private final Map<Integer, Revival> revivals = new TreeMap<>();
  private int chunksLeft = RETURN_CHUNKS_PER_TICK;

  Retirees(Services shard) {
    this.shard = shard;
  }

  boolean takes(Partition superseded) {
    return shard.context.level().atLeast(Level.V8)
        && superseded.replica.lastIndex() > 0
        && !superseded.isWaived();
  }

  /**
   * Had a split come first, this replica would have gone on issuing, and its successor's recovery
   * allows for that. Only a hand-over begins at the very next epoch.
   */
  void keepLane(Partition superseded) {
    if (!superseded.replica.isRecovering() && superseded.handOver == null) {
      superseded.lane.keep(superseded.log.state().epochs);
    }
  }

  void add(Partition partition) {
    partition.tenure.retire();
    partition.retire();
    retirees.put(partition.id(), partition);
    shard.stored.add(partition);
    shard.agents.broadcast(announcementOf(partition));
    tellSiblings();
  }

  boolean has(int id) {
    return retirees.containsKey(id);
  }

  @Nullable Partition get(int id) {
    return retirees.get(id);
  }

  /** Tells a new agent, which may need one for a local read. */
  void announceTo(Link agent) {
    retirees.values().forEach(retiree -> agent.send(announcementOf(retiree)));
  }

  int size() {
    return retirees.size();
  }

  void tick() {
    proceedWithRevivals();
    chunksLeft = RETURN_CHUNKS_PER_TICK;
    retirees.values().removeIf(this::dropIfSucceeded);
    List.copyOf(yielded.keySet()).forEach(id -> yielded.computeIfPresent(id, this::renewed));
    retirees.values().forEach(this::vouchFor);
    retirees.values().forEach(Partition::watchLinks);
    for (Partition partition : shard.hosted) {
      if (partition.isRecovering() && hasASiblingsLog(partition)) {
        vouchFor(partition);
      }
    }
    tellSiblings();
  }

  /** Names the end of each retired log, and of each other that the sibling has a copy of. */
  void tell(Neighbour sibling) {
    if (!shard.context.level().atLeast(Level.V8)) {
      return;
    }
    Map<Integer, ToShard.Holds> logs = new TreeMap<>();
    yielded.forEach((id, one) -> logs.put(id, new ToShard.Holds(id, null, one.descent)));
    retirees.forEach((id, retiree) -> logs.put(id, holds(retiree)));
    for (Partition partition : shard.hosted) {
      if (sibling.hasACopy(partition.id())
          || !sibling.descent(partition.id()).equals(Descent.UNKNOWN)) {
        logs.put(partition.id(), holds(partition));
      }
    }
    sibling.tellLogs(logs);
  }

  /**
   * Whether a replica must make room for a sibling's. In a split the one that can authenticate
   * stays.
   */
  boolean isOutdone(Partition partition) {
    if (partition.replica.owner() != Replica.NO_OWNER
        || (!partition.isRecovering() && partition.isCutOff())
        || partition.issuesFromAKeptLane()) {
      return false;
    }
    for (Neighbour sibling : shard.neighbours.siblings()) {
      Position theirs = sibling.usableLog(partition.id());
      if ((theirs != null && theirs.isAheadOf(partition.replica.stored()))
          || (waitsFor(partition, sibling) && precedes(sibling, partition.id(), partition))) {
        return true;
      }
    }
    return false;
  }

  /** Whether a retiree is needed: for a vacant place, or for vectors in a split. */
  boolean isDue(int id) {
    return (shard.placement.isPlacedInReach(id)
            && shard.placement.isVacant(id)
            && !isDueElsewhere(id))
        || isTheOnlyIssuer(id);
  }

  /** Whether a vacant place is left to a sibling's log. */
  boolean isDueElsewhere(int id) {
    Partition own = retirees.get(id);
    return shard.neighbours.siblings().stream().anyMatch(sibling -> precedes(sibling, id, own));
  }

  /** A copy of the retiree that can start, or null if that must wait. */
  @Nullable Partition bringBack(int id) {
    Partition retiree = retirees.get(id);
    if (retiree == null || shard.checkpoints.isWriting(retiree) || !retiree.canBeSaved()) {
      return null;
    }
    Revival revival = revivals.computeIfAbsent(id, _ -> new Revival(retiree, shard));
    proceedWithRevivals();
    if (!revival.isComplete()) {
      return null;
    }
    shard.context.count(Stat.RETIREES_RETURNED);
    revivals.remove(id);
    revival.install();
    Partition copy = revival.copy;
    copy.setMark(retiree.mark());
    copy.tenure.continueFrom(retiree.tenure);
    if (retiree.lane.isKept(retiree.log.state().epochs)) {
      copy.lane.keep(retiree.log.state().epochs);
    }
    retirees.remove(id);
    close(retiree);
    return copy;
  }

  private void proceedWithRevivals() {
    for (Revival revival : revivals.values()) {
      for (; chunksLeft > 0 && !revival.isComplete(); chunksLeft--) {
        revival.step();
      }
    }
  }

  /** A disk that had the replica remembers it, and so does a copy that has all of its log. */
  private void vouchFor(Partition copy) {
    shard.neighbours.recollection.onTold(
        new ToShard.Seen(shard.context.site(), copy.id(), copy.replica.storedGeneration()));
  }

  private static ToAgent announcementOf(Partition retiree) {
    return new ToAgent.Hosting(retiree.id(), 0, Readiness.GONE, false, 0, 0, retiree.extent());
  }

  private static ToShard.Holds holds(Partition copy) {
    return new ToShard.Holds(copy.id(), copy.replica.stored(), copy.tenure.descent());
  }

  /** Two copies that both belong elsewhere would each leave the recovery to the other. */
  private boolean waitsFor(Partition partition, Neighbour sibling) {
    int id = partition.id();
    return partition.replica.generation() == 0
        && sibling.generation(id) == 0
        && partition.nanosSinceStart() > shard.context.timings.callNanos()
        && !shard.placement.isHere(id);
  }

  private boolean isTheOnlyIssuer(int id) {
    Partition retiree = retirees.get(id);
    Neighbour successor = shard.placement.siblingWith(id);
    ToShard.Hosting hosting = successor == null ? null : successor.hosting(id);
    return retiree != null
        && retiree.isAloneWithAKeptLane()
        && (hosting == null || hosting.readiness() == Readiness.RECOVERING);
  }

  private boolean hasASiblingsLog(Partition partition) {
    for (Neighbour sibling : shard.neighbours.siblings()) {
      Position theirs = sibling.usableLog(partition.id());
      if (theirs != null && theirs.index() > 0 && !theirs.isAheadOf(partition.replica.stored())) {
        return true;
      }
    }
    return false;
  }

  private boolean precedes(Neighbour sibling, int id, @Nullable Partition own) {
    Position theirs = sibling.usableLog(id);
    if (theirs == null || own == null) {
      return theirs != null;
    }
    return ORDER.compare(sibling.endpoint(), shard.context.self) < 0
        ? !own.replica.stored().isAheadOf(theirs)
        : theirs.isAheadOf(own.replica.stored());
  }

  private boolean dropIfSucceeded(Partition retiree) {
    int id = retiree.id();
    Neighbour successor = shard.placement.siblingWith(id);
    if (successor == null) {
      return false;
    }
    ToShard.Hosting hosting = successor.hosting(id);
    Position theirs = successor.usableLog(id);
    if (hosting == null || theirs == null || hosting.readiness() == Readiness.RECOVERING) {
      return false;
    }
    boolean ahead = retiree.replica.stored().isAheadOf(theirs);
    boolean wentOn =
        hosting.readiness() == Readiness.SERVING
            && hosting.generation() > retiree.replica.storedGeneration();
    if (ahead && !wentOn) {
      return false;
    }
    if (ahead || hosting.waiver() > retiree.replica.waiver()) {
      shard.store.setAside(); // It may be the last to have what the cluster has given up.
    } else if (retiree.tenure.descent().pairsWith(successor.descent(id))) {
      yielded.put(id, new Yielded(retiree.tenure.descent(), shard.context.listenedNanos()));
    }
    shard.context.count(Stat.REPLICAS_DROPPED);
    close(retiree);
    shard.erase(id);
    shard.agents.broadcast(new ToAgent.Hosting(id, 0, Readiness.GONE));
    return true;
  }

  /** It lasts while the original is the site's only copy, and has not been serving for a while. */
  private @Nullable Yielded renewed(int id, Yielded one) {
    boolean hasAnotherCopy =
        shard.hostedById[id] != null
            || shard.neighbours.siblings().stream()
                .anyMatch(sibling ->
                    sibling.generation(id) >= 0 && !one.descent.pairsWith(sibling.descent(id)));
    long nowNanos = shard.context.listenedNanos();
    if (hasAnotherCopy || nowNanos - one.doubtedNanos > shard.context.timings.callNanos()) {
      return null;
    }
    return shard.neighbours.servesAt(shard.context.site(), id)
        ? one
        : new Yielded(one.descent, nowNanos);
  }

  private void close(Partition retiree) {
    Revival needless = revivals.remove(retiree.id());
    if (needless != null) {
      needless.abort();
    }
    retiree.close();
    shard.stored.remove(retiree);
  }

  private void tellSiblings() {
    shard.neighbours.siblings().forEach(this::tell);
  }
}
