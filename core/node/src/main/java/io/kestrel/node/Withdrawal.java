package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.node.disk.GroupCommit;
import io.kestrel.node.health.Sickness;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard;
import io.kestrel.node.link.ToShard.Prospect.Stage;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Relief;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A sick node cannot hand its partitions over, so it withdraws: to all other nodes its links are as
 * good as closed, and its siblings rebuild it as they would a lost one. This does that, and tells
 * an ailing sibling its prospect. See journal/sick-hosts.md.
 */
final class Withdrawal {
  private final Services shard;
  private final Context context;
  private final Neighbours neighbours;
  private final GroupCommit log;
  private final Sickness sickness;

  Withdrawal(Services shard) {
    this.shard = shard;
    context = shard.context;
    neighbours = shard.neighbours;
    log = shard.log;
    sickness = shard.health.sickness;
  }

  void observe() {
    long flushingBatch = log.sealedNumber() == log.flushedNumber() ? 0 : log.sealedNumber();
    shard.health.observe(flushingBatch, shard.checkpoints.isHung());
  }

  void tick() {
    boolean wasSick = sickness.isSick();
    sickness.tick(() -> shard.hosted.stream().mapToLong(Partition::bytes).sum());
    if (sickness.isSick() != wasSick) {
      shard.say.accept(
          wasSick
              ? "this node no longer counts as sick, and takes its work back"
              : "this node is sick, since its disk or a thread mostly stands still");
    }
    if (sickness.isWithdrawn() != context.isWithdrawn()) {
      context.setWithdrawn(sickness.isWithdrawn());
      if (context.isWithdrawn()) {
        context.count(Stat.WITHDRAWALS);
        shard.say.accept("withdrawing, so that the site's other nodes rebuild our partitions");
        List.copyOf(neighbours.all()).forEach(this::leaves);
      } else {
        shard.say.accept("the withdrawal has ended");
        neighbours.closeParted();
      }
    }
    neighbours.tendParted();
    if (sickness.isInForce() && (sickness.isAiling() || log.wasLastFlushOverdue())) {
      probeDisk();
    }
  }

  /** Leaves another node's shard if this one is withdrawn, and returns whether it did. */
  boolean leaves(Neighbour neighbour) {
    if (!context.isWithdrawn() || isOfNode(neighbour, context.self)) {
      return false;
    }
    neighbour.send(new ToShard.Withdrawn(shard.hosted.stream().map(Partition::announced).toList()));
    neighbours.part(neighbour);
    return true;
  }

  /** A shard that would take no partition gives no answer. */
  void onAiling(Neighbour asker, ToShard.Ailing ailing) {
    if (isOfNode(asker, context.self)) {
      sickness.onOwnShard(asker.endpoint(), ailing);
    } else if (!shard.stopping
        && !shard.health.givesUp(Relief.PARTITIONS)
        && !shard.placement.isLeaving()
        && !shard.settings.tuning().patience().isEndless()) {
      observe(); // We may have stood still too.
      probeDisk();
      asker.send(new ToShard.Prospect(ailing.stampNanos(), isWell(), roomBytes(), stageOf(asker)));
    }
  }

  private boolean isWell() {
    return sickness.isWell()
        && log.canWrite()
        && !log.isTooSlowToOwn()
        && log.unprovenNanos() < context.timings.callNanos();
  }

  /** An idle disk shows nothing. */
  private void probeDisk() {
    if (log.isIdle()
        && !log.isFull()
        && (log.wasLastFlushOverdue() || log.unprovenNanos() > context.timings.electionNanos())) {
      RecordKind.FILLER.write(0, _ -> {}, log);
    }
  }

  /** A standby already has its room. */
  private long roomBytes() {
    long keptBytes =
        shard.stored.stream()
            .filter(copy -> copy.tenure.is(Dormancy.STANDBY))
            .mapToLong(Partition::bytes)
            .sum();
    return keptBytes + Math.min(shard.roomBytes.getAsLong(), Long.MAX_VALUE - keptBytes);
  }

  private Stage stageOf(Neighbour asker) {
    return IntStream.range(0, shard.hostedById.length)
        .mapToObj(partition -> stageOf(partition, asker.endpoint()))
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  private Stage stageOf(int partition, Endpoint ailing) {
    Partition own = shard.hostedById[partition];
    Neighbour holder = shard.placement.siblingWith(partition);
    ToShard.Hosting hosting =
        own != null ? own.announced() : holder == null ? null : holder.hosting(partition);
    boolean isHeld = own == null && holder != null && isOfNode(holder, ailing);
    if (!isHeld) {
      if (neighbours.withdrawals.generation(context.site(), partition) < 0
          || (hosting != null && hosting.readiness().compareTo(Readiness.ISOLATED) >= 0)) {
        return Stage.DONE;
      } else if (hosting != null && hosting.generation() > 0) {
        return neighbours.anotherSiteRuns(partition) ? Stage.BEGUN : Stage.BLOCKED;
      }
    }
    return couldBeRebuilt(partition) ? Stage.POSSIBLE : Stage.BLOCKED;
  }

  /** A forecast of {@link Placement#isVacant}, on which no promise rests. */
  private boolean couldBeRebuilt(int partition) {
    Neighbour source = neighbours.soleSource(partition);
    return source == null
        ? neighbours.otherSitesServe(partition)
        : source.canWrite()
            && neighbours.recollection.generation(context.site(), partition) > 0
            && shard.placement.nanosSinceAllAnswered(source.endpoint().site())
                < context.timings.callNanos();
  }

  private static boolean isOfNode(Neighbour one, Endpoint node) {
    return one.endpoint().site() == node.site() && one.endpoint().process() == node.process();
  }
}
