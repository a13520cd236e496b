package io.kestrel.agent.peers;

import java.util.Collection;
import java.util.function.Predicate;

/** Sends the peers of a slow or drained node to their other agents, one at a time. */
final class Dismissals {
  static final String REASON = "this node is slow or drained, and the peer has another agent";

  /** The other agents hear of it in this time, so that two never leave a peer to each other. */
  private static final long NOTICE_NANOS = 1_000_000_000;

  private static final long GAP_NANOS = 50_000_000;

  private Predicate<String> mayGo = _ -> false;
  private boolean on;
  private boolean due;
  private long sinceNanos;
  private long lastNanos;

  void observe(boolean dismisses, Predicate<String> mayGo, long nowNanos) {
    this.mayGo = mayGo;
    sinceNanos = on ? sinceNanos : nowNanos;
    on = dismisses;
    due = on && nowNanos - sinceNanos >= NOTICE_NANOS;
  }

  boolean keepsOut(String host) {
    return due && mayGo.test(host);
  }

  /** It keeps to the clock, since a crawling node would take a second to see each peer off. */
  void proceed(Collection<PeerLink> links, long nowNanos) {
    long turns = Math.floorDiv(nowNanos, GAP_NANOS) - Math.floorDiv(lastNanos, GAP_NANOS);
    lastNanos = nowNanos;
    if (due) {
      links.stream()
          .filter(link -> link.isOpen() && keepsOut(link.host()))
          .limit(turns)
          .toList()
          .forEach(link -> link.peer().disconnect(REASON));
    }
  }
}
