package io.kestrel.client;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Turn;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells every site of a write as soon as it arrives. Otherwise a later one that has fewer calls to
 * make, or is nearer the owner, would pass it, and it would have to yield. If an announcement is
 * lost, that refusal is the only harm. It is used on the client's thread alone.
 */
public final class Announcement {
  /** Enough to follow a swap. After that, only its attempts hold others up. */
  private static final int RENEWALS = 5;

  /** For the clock's lag of a turn at each end, and an earlier request whose thread is late. */
  private static final long MARGIN_NANOS = Timings.TICK_NANOS;

  private final NodeClient client;
  private final Arrival arrival;
  private final long key;
  private final boolean ofClaim;
  private final int flags;
  private final List<Runnable> waiting = new ArrayList<>();
  private int holders;
  private int unanswered;
  private boolean sent;

  Announcement(Arrival arrival, long key, boolean ofClaim, int flags) {
    client = arrival.client;
    this.arrival = arrival;
    this.key = key;
    this.ofClaim = ofClaim;
    this.flags = flags;
  }

  public static Announcement ofClaim(Arrival arrival, long key) {
    return new Announcement(arrival, key, true, Turn.PERSISTS);
  }

  /** It stands until the result of each call has been run. */
  public Runnable begin() {
    holders++;
    if (!sent && client.level().atLeast(Level.V8)) {
      sent = true;
      unanswered = Endpoint.SITES;
      tell(flags, () -> client.after(MARGIN_NANOS, () -> onAnswers(1)));
      client.after(
          client.timings().roundTripNanos() + MARGIN_NANOS, () -> onAnswers(Endpoint.SITES));
      renew(RENEWALS);
    }
    return this::end;
  }

  private void end() {
    if (--holders == 0 && sent && flags != 0) {
      tell(0, () -> {});
    }
  }

  /** Waits for a round trip to every site, in which the earlier writes' announcements arrive. */
  public void onceHeard(Runnable next) {
    if (unanswered > 0) {
      waiting.add(next);
    } else {
      next.run();
    }
  }

  private void onAnswers(int count) {
    unanswered -= count;
    while (unanswered <= 0 && !waiting.isEmpty()) {
      waiting.removeFirst().run();
    }
  }

  private void renew(int left) {
    client.after(
        client.timings().stragglerNanos(),
        () -> {
          if (holders > 0 && left > 0 && flags != 0) {
            tell(flags, () -> {});
            renew(left - 1);
          }
        });
  }

  private void tell(int with, Runnable answered) {
    var request = new Provision.Announce(key, ofClaim, arrival.turn(with));
    for (int site = 0; site < Endpoint.SITES; site++) {
      client.callSite(site, request, _ -> answered.run());
    }
  }
}
