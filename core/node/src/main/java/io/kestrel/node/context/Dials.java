package io.kestrel.node.context;

import io.kestrel.protocol.ListeningClock;
import io.kestrel.protocol.Timings;

/** What a shard knows of links to other sites that are not yet open. */
public final class Dials {
  private final ListeningClock clock;
  private final Timings timings;
  private boolean begun;
  private long linkDueNanos;

  Dials(ListeningClock clock, Timings timings) {
    this.clock = clock;
    this.timings = timings;
  }

  public void onBegin() {
    begun = true;
  }

  public void onAnswer(long roundTripNanos) {
    linkDueNanos =
        Math.max(linkDueNanos, clock.nanos() + timings.restOfLinkingNanos(roundTripNanos));
  }

  public boolean haveBegun() {
    return begun;
  }

  /** The listening time by which a site that has answered a dial should have been heard. */
  public long linkDueNanos() {
    return linkDueNanos;
  }
}
