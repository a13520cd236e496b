package io.kestrel.client;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ClusterClock;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Dates the writes of one request. Its caller may have given up unseen, as behind a proxy, and made
 * a later change. So a write yields to those that arrived after it. From level 8 on, its {@link
 * Turn} shows which those are. Below, it yields only once it is over half a second old. It is used
 * on the client's thread alone.
 */
public final class Writer {
  private static final long UNKNOWN = -1;

  /** How long a single write waits for its turn. */
  public static final long PATIENCE_NANOS = 20_000_000_000L;

  private final NodeClient client;
  private final Arrival arrival;
  private final Map<Long, Announcement> announcements = new HashMap<>();
  private final int number;

  /** For each partition, the last entry that came before the writes. */
  private final long[] indexes;

  /** Below level 8, the request's age when its writes last counted as having arrived. */
  private long datedAgeNanos;

  private long lastVersion = UNKNOWN;
  private boolean followsSwap;
  private int flags = Turn.PERSISTS;
  private boolean hasLost;
  private int sitesAsked;

  private Writer(Arrival arrival, int number) {
    client = arrival.client;
    this.arrival = arrival;
    this.number = number;
    indexes = new long[client.topology().partitions()];
    Arrays.fill(indexes, UNKNOWN);
  }

  /** For one write, through all its attempts. */
  public static Writer single(Arrival arrival) {
    return new Writer(arrival, WriteDate.NOBODY);
  }

  /** For one whose condition fails once a rival has won, so that nobody need wait for it. */
  public static Writer conditional(Arrival arrival) {
    Writer writer = single(arrival);
    writer.flags = 0;
    return writer;
  }

  /** For a bulk load, whose rows all arrive when it begins, and do not yield to each other. */
  public static Writer ofLoad(Arrival arrival, int random) {
    return new Writer(arrival, 1 + Math.floorMod(random, WriteDate.SWAP - 1));
  }

  /** Swaps do not yield to each other: the status of their SIMs puts them in order. */
  static Writer ofSwap(Arrival arrival) {
    return new Writer(arrival, WriteDate.SWAP);
  }

  /** Replicas can date only the last minute, so a load asks them all as it begins. */
  public void askEveryPartition() {
    for (int partition = 0; partition < indexes.length && isDating(); partition++) {
      ask(partition, _ -> {}, _ -> {});
    }
  }

  /** The date of a write that its expected version alone protects. */
  WriteDate undated() {
    return new WriteDate(WriteDate.PROMPT.index(), number);
  }

  /** That of an attempt which is sent now. */
  Turn turn() {
    if (!client.level().atLeast(Level.V8)) {
      return Turn.NONE;
    }
    return takesTurns() ? arrival.turn(flags) : Turn.withoutTicket(arrival.ageNanos(), stamp());
  }

  /** Null for a load or a swap, for which nobody waits. */
  @Nullable Announcement announcement(long imsi) {
    return number == WriteDate.NOBODY
        ? announcements.computeIfAbsent(
            imsi, _ -> new Announcement(arrival, imsi, false, flags & Turn.PERSISTS))
        : null;
  }

  void onLost(WriteDate attempt) {
    hasLost = number == WriteDate.NOBODY;
    if (attempt.isPrompt()) {
      flags |= Turn.RACED;
    }
  }

  /** True once for each attempt of a single write that has been voided. */
  boolean takeLoss() {
    boolean lost = hasLost;
    hasLost = false;
    return lost;
  }

  boolean awaitsItsTurn() {
    return takesTurns() && arrival.ageNanos() < PATIENCE_NANOS;
  }

  /** Without turns, a write that learns in time that it has lost a race counts as arriving anew. */
  void onRead(int version) {
    if (isPrompt() && lastVersion != UNKNOWN && version > lastVersion) {
      flags |= Turn.RACED;
      datedAgeNanos = takesTurns() ? 0 : arrival.ageNanos();
    }
    lastVersion = Math.max(lastVersion, version); // A near copy may be behind an earlier read.
  }

  /** A single write that finds a swap in time waits for its steps, and does not yield to them. */
  void onSwapMet(long imsi) {
    if (isPrompt() && client.level().atLeast(Level.V8)) {
      followsSwap = true;
      flags |= Turn.RACED;
      ask(client.topology().partitionOf(imsi), _ -> {}, _ -> {});
    }
  }

  /** Dates a write whose version has just been read. */
  void date(long imsi, Consumer<WriteDate> dated, Consumer<Answer> refused) {
    int partition = client.topology().partitionOf(imsi);
    if (!isDating() || isPrompt()) {
      dated.accept(undated());
    } else if (indexes[partition] != UNKNOWN) {
      dated.accept(dateIn(partition));
    } else {
      ask(partition, dated, refused);
    }
  }

  /**
   * A replica that was behind as a single write arrived dates it too early. Any site's date is
   * sound, so one that has yielded goes {@code again} if another gives a later one.
   */
  void askEverySite(long imsi, Runnable again, Runnable yields) {
    int partition = client.topology().partitionOf(imsi);
    if (number != WriteDate.NOBODY || sitesAsked == Endpoint.SITES) {
      yields.run();
      return;
    }
    client.callSite(
        sitesAsked++,
        question(partition),
        answer -> {
          if (answer instanceof Answer.Dated(long index) && index > indexes[partition]) {
            indexes[partition] = index;
            again.run();
          } else {
            askEverySite(imsi, again, yields);
          }
        });
  }

  private void ask(int partition, Consumer<WriteDate> dated, Consumer<Answer> refused) {
    client.call(
        question(partition),
        client.nowNanos(),
        answer -> {
          if (answer instanceof Answer.Dated(long index)) {
            indexes[partition] = Math.max(indexes[partition], index);
            dated.accept(dateIn(partition));
          } else {
            refused.accept(answer);
          }
        });
  }

  private Provision.DateWrite question(int partition) {
    return new Provision.DateWrite(partition, ageNanos(), Digits.NONE, stamp());
  }

  private long stamp() {
    return client.level().atLeast(Level.V8) ? arrival.stamp() : ClusterClock.NONE;
  }

  private WriteDate dateIn(int partition) {
    return new WriteDate(indexes[partition], followsSwap ? WriteDate.AFTER_SWAP : number);
  }

  private boolean isDating() {
    return client.level().atLeast(Level.V7);
  }

  private boolean takesTurns() {
    return number == WriteDate.NOBODY && client.level().atLeast(Level.V8);
  }

  private boolean isPrompt() {
    return number == WriteDate.NOBODY && ageNanos() <= client.timings().stragglerNanos();
  }

  private long ageNanos() {
    return arrival.ageNanos() - datedAgeNanos;
  }
}
