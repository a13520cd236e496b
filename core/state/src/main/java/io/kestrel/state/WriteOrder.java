package io.kestrel.state;

import io.kestrel.protocol.Turn;
import io.kestrel.protocol.WriteDate;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * When the recent writes of each key arrived at their agents, and which of them still wait, by this
 * replica's own clock. It is no part of the replicated state. Whatever it lacks, or takes for too
 * recent, only makes a write yield.
 */
public final class WriteOrder {
  private static final int MOST_REMEMBERED = 512;

  private record Ticket(long key, int number) {}

  /** A request that has yet to take effect. It {@code waits} if later ones must let it go first. */
  private record Open(long key, long stamp, long arrivedNanos, long seenNanos, boolean waits) {}

  /**
   * The writes of one key that have taken effect, by their entries.
   *
   * @param unknownIndex the last that was neither seen with a {@link Turn} nor the step of a swap
   * @param swapIndex the last step of a swap
   * @param arrivedNanos all that had a turn had arrived by then
   */
  private record Stored(
      long unknownIndex, long swapIndex, long lastIndex, long arrivedNanos, long seenNanos) {}

  public final RecentStamps stamps = new RecentStamps();

  private final SequencedMap<Ticket, Open> open = new LinkedHashMap<>();
  private final SequencedMap<Long, Stored> stored = new LinkedHashMap<>();

  /** Each write that is not remembered had arrived by then. */
  private long forgottenNanos;

  /** The state has just been loaded, from entries whose times this replica does not know. */
  public void begin(long nowNanos) {
    stamps.begin(nowNanos);
    open.clear();
    stored.clear();
    forgottenNanos = nowNanos;
  }

  /**
   * The thread reads its clock once a turn, so what it saw around a pause may be that much newer.
   */
  public void onPause(long beganNanos, long nanos) {
    forgottenNanos += forgottenNanos - beganNanos < 0 ? 0 : nanos;
    open.replaceAll((_, write) ->
        write.seenNanos - beganNanos < 0
            ? write
            : new Open(
                write.key, write.stamp, write.arrivedNanos + nanos, write.seenNanos, write.waits));
    stored.replaceAll((_, writes) ->
        writes.seenNanos - beganNanos < 0
            ? writes
            : new Stored(
                writes.unknownIndex,
                writes.swapIndex,
                writes.lastIndex,
                writes.arrivedNanos + nanos,
                writes.seenNanos));
  }

  /** The replica that takes a write from its agent knows its arrival best. */
  public void onProposed(long key, Turn turn, long nowNanos) {
    Open known = open.get(new Ticket(key, turn.ticket()));
    keepOpen(key, turn, nowNanos, known != null && known.waits);
  }

  /** It has lost a race, or has been announced. */
  public void onWaiting(long key, Turn turn, long nowNanos) {
    keepOpen(key, turn, nowNanos, turn.has(Turn.PERSISTS));
  }

  void onRefused(long key, Turn turn) {
    open.remove(new Ticket(key, turn.ticket()));
  }

  /** For a write with a turn, or else the step of a swap. */
  void onStored(long key, Turn turn, long formerIndex, long index, long nowNanos) {
    Stored before = stored.getOrDefault(key, new Stored(0, 0, 0, forgottenNanos, nowNanos));
    stored.putLast(
        key,
        new Stored(
            before.lastIndex == formerIndex ? before.unknownIndex : formerIndex,
            turn.isNone() ? index : before.swapIndex,
            index,
            turn.isNone()
                ? before.arrivedNanos
                : later(before.arrivedNanos, close(key, turn, nowNanos)),
            nowNanos));
    if (stored.size() > MOST_REMEMBERED) {
      forgottenNanos = later(forgottenNanos, stored.pollFirstEntry().getValue().arrivedNanos);
    }
  }

  /** Whether a write of this key with an earlier stamp has been seen waiting since then. */
  public boolean hasWaiting(long key, Turn turn, long seenNanos) {
    for (Open write : open.sequencedValues().reversed()) {
      if (write.seenNanos - seenNanos < 0) {
        return false;
      }
      if (write.waits && write.key == key && write.stamp < turn.stamp()) {
        return true;
      }
    }
    return false;
  }

  /** Whether each write of this key that had a turn, and has taken effect, arrived before then. */
  public boolean allArrivedBefore(long key, long nanos) {
    Stored writes = stored.get(key);
    return (writes == null ? forgottenNanos : writes.arrivedNanos) - nanos < 0;
  }

  /** Moves a date past the writes since, if all of them arrived before this time. */
  public WriteDate pass(long key, WriteDate date, long nanos) {
    Stored writes = stored.get(key);
    return writes != null
            && writes.unknownIndex <= date.index()
            && (writes.swapIndex <= date.index() || date.writer() == WriteDate.AFTER_SWAP)
            && allArrivedBefore(key, nanos)
        ? date.past(writes.lastIndex)
        : date;
  }

  private void keepOpen(long key, Turn turn, long nowNanos, boolean waits) {
    long arrivedNanos = close(key, turn, nowNanos);
    open.put(
        new Ticket(key, turn.ticket()), new Open(key, turn.stamp(), arrivedNanos, nowNanos, waits));
    if (open.size() > MOST_REMEMBERED) {
      open.pollFirstEntry();
    }
  }

  /** Returns the time by which it had arrived. */
  private long close(long key, Turn turn, long nowNanos) {
    Open known = open.remove(new Ticket(key, turn.ticket()));
    long shown = turn.latestArrival(nowNanos);
    return known != null && known.arrivedNanos - shown < 0 ? known.arrivedNanos : shown;
  }

  private static long later(long nanos, long otherNanos) {
    return nanos - otherNanos > 0 ? nanos : otherNanos;
  }
}
