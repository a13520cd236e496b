package io.kestrel.client;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Turn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The single writes that this agent holds, for each key in the order of their arrival. Each is
 * announced to the key's three replicas, so that other agents' later requests wait for it too. If
 * that word is lost, the only harm is that it must yield. It is used on the client's thread alone.
 */
final class WriteQueue {
  /** The first in line holds others up no longer, as while its body stalls. */
  private static final long MOST_HOLD_NANOS = 3_500_000_000L;

  private static final long RENEWAL_NANOS = 500_000_000L;

  /** A replica lets an announcement stand for two renewals. */
  private static final long RENEWED_NANOS = MOST_HOLD_NANOS - 2 * RENEWAL_NANOS;

  private static final class Place {
    final long key;
    final Arrival arrival;
    int holders;

    /** Its age when another first waited for it alone. */
    long awaitedAgeNanos = Long.MAX_VALUE;

    /** Its age when it last asked for its turn. */
    long activeAgeNanos;

    Place(long key, Arrival arrival) {
      this.key = key;
      this.arrival = arrival;
      activeAgeNanos = arrival.ageNanos();
    }
  }

  private final NodeClient client;
  private final Map<Long, List<Place>> lines = new HashMap<>();

  WriteQueue(NodeClient client) {
    this.client = client;
  }

  /** Returns what takes the request out again. A request that enters twice keeps its place. */
  Runnable enter(long key, Arrival arrival) {
    Place held = placeOf(key, arrival);
    Place place = held == null ? new Place(key, arrival) : held;
    if (place.holders++ == 0) {
      List<Place> line = lines.computeIfAbsent(key, _ -> new ArrayList<>());
      line.add(place);
      line.sort(Comparator.comparingLong(each -> each.arrival.nanos - arrival.nanos));
      renew(place);
    }
    return () -> leave(place);
  }

  /** Waits for this agent's earlier writes. */
  void await(long key, Arrival arrival, Runnable then) {
    poll(key, arrival, false, then);
  }

  /** First leaves time for the announcement of every write with an earlier stamp to arrive. */
  void awaitAll(long key, Arrival arrival, Runnable then) {
    long earlyNanos = client.timings().roundTripNanos() + Timings.TICK_NANOS - arrival.ageNanos();
    if (earlyNanos > 0 && isAnnouncing()) {
      client.after(earlyNanos, () -> poll(key, arrival, true, then));
    } else {
      poll(key, arrival, true, then);
    }
  }

  private void poll(long key, Arrival arrival, boolean asks, Runnable then) {
    Place place = placeOf(key, arrival);
    if (place != null) {
      place.activeAgeNanos = arrival.ageNanos();
    }
    Runnable again = () -> client.after(Timings.TICK_NANOS, () -> poll(key, arrival, asks, then));
    if (arrival.ageNanos() >= Writer.PATIENCE_NANOS) {
      then.run();
    } else if (isBehind(key, arrival)) {
      again.run();
    } else if (asks && isAnnouncing()) {
      client.call(
          announcement(key, arrival, place != null),
          client.nowNanos(),
          answer -> (Refusal.CONFLICT.matches(answer) ? again : then).run());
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
      if (ageNanos - Math.max(place.awaitedAgeNanos, place.activeAgeNanos) < MOST_HOLD_NANOS) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Place placeOf(long key, Arrival arrival) {
    for (Place place : lines.getOrDefault(key, List.of())) {
      if (place.arrival.nanos == arrival.nanos) {
        return place;
      }
    }
    return null;
  }

  private void leave(Place place) {
    if (--place.holders == 0) {
      lines.computeIfPresent(
          place.key, (_, line) -> line.remove(place) && line.isEmpty() ? null : line);
      tellEverySite(place, false);
    }
  }

  private void renew(Place place) {
    if (place.holders > 0) {
      if (place.arrival.ageNanos() - place.activeAgeNanos <= RENEWED_NANOS) {
        tellEverySite(place, true);
      }
      client.after(RENEWAL_NANOS, () -> renew(place));
    }
  }

  private void tellEverySite(Place place, boolean stands) {
    for (int site = 0; site < Endpoint.SITES && isAnnouncing(); site++) {
      client.callSite(site, announcement(place.key, place.arrival, stands), _ -> {});
    }
  }

  private boolean isAnnouncing() {
    return client.level().atLeast(Level.V8);
  }

  private static Provision.Announce announcement(long key, Arrival arrival, boolean stands) {
    return new Provision.Announce(
        key,
        false,
        Turn.of(arrival.nanos, arrival.ageNanos(), stands ? Turn.PERSISTS : 0, arrival.stamp()));
  }
}
