package io.kestrel.simulator.cluster;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.simulator.world.PlayedBug;
import io.kestrel.simulator.world.World;
import io.kestrel.state.entry.Command;
import io.kestrel.state.table.ShardTables;
import io.kestrel.state.table.ShardTables.Spot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;

/** Makes the product's code throw: in entries, and where it writes a call or an answer. */
public final class Bugs {
  public static final int EVERYWHERE = 0b111;

  /** A halted replica has read its state again by then, and authenticates. */
  private static final long RELOAD_NANOS = 2 * World.SECOND;

  /** Like a real one, it spares the entries that have been applied before. */
  private record Bug(
      long key, Predicate<Command> hits, long afterIndex, int sites, boolean halfway) {}

  private record Elsewhere(Spot spot, long imsi) {}

  private record Thrown(int site, long key) {}

  private record Applied(long index, long key) {}

  private final World world;
  private final Set<Applied> applied = new HashSet<>();
  private final List<Bug> bugs = new ArrayList<>();
  private final Long2LongHashMap lastIndexes = new Long2LongHashMap(-1);
  private final Map<Thrown, Long> thrownNanos = new HashMap<>();
  private final List<Elsewhere> others = new ArrayList<>();
  private final Set<Long> planted = new HashSet<>();
  private double messageChance;
  private long messageNanos = -1;
  private LongConsumer onThrow = _ -> {};

  Bugs(World world) {
    this.world = world;
  }

  /**
   * Has later entries with this key throw, and returns the cure.
   *
   * @param sites a bit for each
   * @param halfway whether they first change the state, and send their notices
   */
  public Runnable plant(long key, Predicate<Command> hits, int sites, boolean halfway) {
    return add(new Bug(key, hits, lastIndexes.get(key), sites, halfway));
  }

  /** The same for a new release, which also throws in the replay of earlier entries. */
  public Runnable plantInHistory(long key, Predicate<Command> hits, int sites) {
    return add(new Bug(key, hits, 0, sites, true));
  }

  /** Has lists, backups and the feed throw at this subscriber, and returns the cure. */
  public Runnable plantInReads(long imsi) {
    return add(new Elsewhere(Spot.RECORD, imsi));
  }

  /** Has each timeout of a notice, or each snapshot, throw at all sites. */
  public Runnable plantIn(Spot spot) {
    return add(new Elsewhere(spot, Digits.NONE));
  }

  /** This share of calls and answers throws as it is written. */
  public void setMessageChance(double chance) {
    messageChance = chance;
  }

  /** Is told the key of each entry that throws. */
  public void onThrow(LongConsumer listener) {
    onThrow = listener;
  }

  /** Whether a replica that may answer has applied this entry of a poisoned subscriber. */
  public boolean wasApplied(long index, long key) {
    return applied.contains(new Applied(index, key));
  }

  /** Whether a bug can have failed an AIR that was sent then. Only what was thrown counts. */
  public boolean excusesAnAir(int site, long imsi, LongPredicate isOfItsPartition, long sentNanos) {
    return messageNanos >= sentNanos
        || thrownNanos.keySet().stream().anyMatch(one -> one.key == imsi)
        || mayBeReloading(site, isOfItsPartition, sentNanos);
  }

  /** An entry without a key may have been any partition's. */
  boolean mayBeReloading(int site, LongPredicate isOfThePartition, long nanos) {
    return thrownNanos.entrySet().stream()
        .filter(one -> one.getKey().site == site && nanos - one.getValue() < RELOAD_NANOS)
        .mapToLong(one -> one.getKey().key)
        .anyMatch(key -> key == Digits.NONE || isOfThePartition.test(key));
  }

  boolean mayHaveHalted(int site, LongPredicate isOfThePartition) {
    return mayBeReloading(site, isOfThePartition, 0);
  }

  void onMessage(String what) {
    if (messageChance > 0 && world.chance(messageChance)) {
      messageNanos = world.nowNanos();
      throw new PlayedBug(what);
    }
  }

  /** Only the successes and the notices of the HSS itself throw. */
  void onDiameter(byte[] bytes) {
    if (messageChance > 0) {
      Message message = new Message().wrap(bytes, 0);
      Application application = message.command().application();
      if ((application == Application.S6A || application == Application.S6C)
          && (message.isRequest()
              ? message.command() == io.kestrel.diameter.Command.CANCEL_LOCATION
              : Result.orNone(message).isSuccess())) {
        onMessage(message.command().name());
      }
    }
  }

  ShardTables.Tripwire at(int site, LongPredicate runs) {
    return new ShardTables.Tripwire() {
      @Override
      public void cross(long index, Command command, boolean atItsEnd) {
        onEntry(site, index, command, atItsEnd);
        long key = command.key();
        if (atItsEnd && key != Digits.NONE && planted.contains(key) && runs.test(key)) {
          applied.add(new Applied(index, key));
        }
      }

      @Override
      public void pass(Spot spot, long imsi) {
        if (others.contains(new Elsewhere(spot, imsi))
            && (spot != Spot.RECORD || isInABulkRead())) {
          throw new PlayedBug(spot + " " + imsi);
        }
      }
    };
  }

  private static boolean isInABulkRead() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(one -> one.getClassName().endsWith(".BulkReads")));
  }

  private void onEntry(int site, long index, Command command, boolean atItsEnd) {
    long key = command.key();
    for (Bug bug : bugs) {
      if (bug.key == key
          && index > bug.afterIndex
          && (bug.sites & 1 << site) != 0
          && (atItsEnd || !bug.halfway)
          && bug.hits.test(command)) {
        thrownNanos.put(new Thrown(site, key), world.nowNanos());
        onThrow.accept(key);
        throw new PlayedBug("entry " + index);
      }
    }
    lastIndexes.put(key, Math.max(index, lastIndexes.get(key)));
  }

  private Runnable add(Elsewhere bug) {
    others.add(bug);
    return () -> others.remove(bug);
  }

  private Runnable add(Bug bug) {
    bugs.add(bug);
    planted.add(bug.key);
    return () -> bugs.remove(bug);
  }
}
