package io.kestrel.node;

import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.node.link.Neighbour;
import io.kestrel.node.link.ToShard;
import io.kestrel.state.entry.Command;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The generations that this site's replicas have granted, in the memory of all its shards. Beside a
 * suspended site no other disk has them, and a rebooted one may be an image from before the last.
 * See journal/siblings-remember-grants.md. A lane's change of halves in a split is kept in the same
 * way.
 */
final class Grants {
  private record Held(Runnable answer, long sinceNanos) {}

  private final Services shard;
  private final ToShard.@Nullable Granted[] known;

  /** What every sibling has had from us. One that told us may have failed to tell the others. */
  private final ToShard.@Nullable Granted[] told;

  private final Queue<Held> held = new ArrayDeque<>();

  Grants(Services shard, int partitions) {
    this.shard = shard;
    known = new ToShard.Granted[partitions];
    told = new ToShard.Granted[partitions];
  }

  /** An asker whose answer is dropped asks again. */
  void tick() {
    shard.hosted.forEach(this::publish);
    held.removeIf(
        one -> shard.context.nanosSince(one.sinceNanos) > shard.context.timings.callNanos());
    release();
  }

  /** Call it as a link opens. */
  void tell(Neighbour sibling) {
    for (ToShard.Granted granted : known) {
      if (granted != null && isInForce()) {
        sibling.tell(granted);
      }
    }
  }

  void onGranted(Neighbour sibling, ToShard.Granted granted) {
    if (granted.partition() >= known.length) {
      throw MalformedException.unknown("partition", granted.partition());
    }
    learn(granted);
    sibling.send(new ToShard.Noted());
  }

  /** Answers an ask once every sibling knows what the replica has granted. */
  void onceNoted(Partition partition, Runnable answer) {
    publish(partition);
    held.add(new Held(answer, shard.context.nowNanos()));
    release();
  }

  void release() {
    while (!held.isEmpty() && (!isInForce() || haveAllNoted())) {
      held.remove().answer.run();
    }
  }

  /** Whether every sibling knows of a lane's change of halves, and none may be standing in. */
  boolean haveNotedTheLaneOf(Partition partition) {
    publish(partition);
    return haveAllNoted()
        && shard.placement.isAheadOnNoSibling(partition.id(), partition.replica.stored());
  }

  /**
   * The last change of halves that a lane of this site has told its siblings in place of the log.
   */
  Command.@Nullable ReportEpoch laneOf(int partition) {
    ToShard.Granted granted = known[partition];
    return granted == null ? null : granted.lane();
  }

  /** Whether our site is sure to have let no successor of this generation begin. */
  boolean endWith(int partition, int site, long generation) {
    ToShard.Granted granted = known[partition];
    return granted != null
        && granted.complete()
        && granted.generations().get(site) <= generation
        && shard.neighbours.recollection.generation(shard.context.site(), partition) > 0;
  }

  private void publish(Partition partition) {
    int id = partition.id();
    var granted =
        new ToShard.Granted(
            id,
            partition.replica.generations(),
            !partition.replica.isRecovering() && partition.log.wasEverCurrent(),
            partition.lane.unheardChange());
    if (isInForce() && !granted.equals(told[id])) {
      told[id] = granted;
      learn(granted);
      shard.neighbours.siblings().forEach(sibling -> sibling.tell(granted));
    }
  }

  private void learn(ToShard.Granted granted) {
    ToShard.Granted before = known[granted.partition()];
    known[granted.partition()] = before == null ? granted : before.with(granted);
  }

  private boolean haveAllNoted() {
    return shard.placement.haveAllListed()
        && shard.neighbours.siblings().stream().allMatch(Neighbour::hasNotedAllGrants);
  }

  private boolean isInForce() {
    return shard.context.level().atLeast(Level.V8);
  }
}
