package io.kestrel.client;

import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The single writes that this agent holds, for each key in the order of their arrival. A later
 * request reads only once they have ended. It is used on the client's thread alone.
 */
final class WriteQueue {
  /** The first in line holds others up no longer, as while its body stalls. */
  private static final long MOST_HOLD_NANOS = 3_500_000_000L;

  private static final class Place {
    final Arrival arrival;

    /** Its age when another first waited for it alone. */
    long awaitedAgeNanos = Long.MAX_VALUE;

    Place(Arrival arrival) {
      this.arrival = arrival;
    }
  }

  private final NodeClient client;
  private final Map<Long, List<Place>> lines = new HashMap<>();

  WriteQueue(NodeClient client) {
    this.client = client;
  }

  /** Returns what takes the request out again. */
  Runnable enter(long key, Arrival arrival) {
    var place = new Place(arrival);
    List<Place> line = lines.computeIfAbsent(key, _ -> new ArrayList<>());
    line.add(place);
    line.sort(Comparator.comparingLong(each -> each.arrival.nanos - arrival.nanos));
    return () -> {
      if (line.remove(place) && line.isEmpty()) {
        lines.remove(key);
      }
    };
  }

  void await(long key, Arrival arrival, Runnable then) {
    if (isBehind(key, arrival)) {
      client.after(Timings.TICK_NANOS, () -> await(key, arrival, then));
    } else {
      then.run();
    }
  }

  private boolean isBehind(long key, Arrival arrival) {
    for (Place place : lines.getOrDefault(key, List.of())) {
      if (place.arrival.nanos - arrival.nanos >= 0) {
        return false;
      }
      long ageNanos = place.arrival.ageNanos();
      place.awaitedAgeNanos = Math.min(place.awaitedAgeNanos, ageNanos);
      if (ageNanos - place.awaitedAgeNanos < MOST_HOLD_NANOS) {
        return arrival.ageNanos() < Writer.PATIENCE_NANOS;
      }
    }
    return false;
  }
}
