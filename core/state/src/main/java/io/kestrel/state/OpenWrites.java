package io.kestrel.state;

import io.kestrel.protocol.Turn;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The writes that agents have announced. It is no part of the replicated state. Whatever it lacks
 * only lets a later write go first, and the earlier one then yields.
 */
public final class OpenWrites {
  private static final int MOST_REMEMBERED = 4096;

  /** An agent repeats an announcement twice in this time, unless it has died. */
  private static final long STANDS_NANOS = 1_100_000_000L;

  private record Ticket(long key, int number) {}

  /** It had arrived by {@code arrivedNanos}, by this replica's clock. */
  private record Open(long stamp, long arrivedNanos, long heardNanos) {}

  /** The last to be heard of is last. */
  private final SequencedMap<Ticket, Open> open = new LinkedHashMap<>();

  /** Without {@link Turn#PERSISTS}, nobody need wait for it any more. */
  public void hear(long key, Turn turn, long nowNanos) {
    long arrivedNanos = latestArrival(key, turn, nowNanos);
    var ticket = new Ticket(key, turn.ticket());
    open.remove(ticket);
    if (turn.has(Turn.PERSISTS)) {
      open.put(ticket, new Open(turn.stamp(), arrivedNanos, nowNanos));
    }
    while (open.size() > MOST_REMEMBERED
        || (!open.isEmpty() && nowNanos - open.firstEntry().getValue().heardNanos > STANDS_NANOS)) {
      open.pollFirstEntry();
    }
  }

  public boolean hasEarlier(long key, long stamp) {
    return open.entrySet().stream()
        .anyMatch(one -> one.getKey().key == key && one.getValue().stamp < stamp);
  }

  /** An announcement has come by a shorter way than an entry, and so says more. */
  long latestArrival(long key, Turn turn, long nowNanos) {
    Open known = open.isEmpty() ? null : open.get(new Ticket(key, turn.ticket()));
    long shownNanos = turn.latestArrival(nowNanos);
    return known != null && known.arrivedNanos - shownNanos < 0 ? known.arrivedNanos : shownNanos;
  }
}
