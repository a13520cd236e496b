package io.kestrel.agent.peers;

import java.util.Collection;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends the peers of a slow or drained node to their other agents, one at a time. */
final class Dismissals {
  static final String REASON = "this node is slow or drained, and the peer has another agent";

  /** The other agents hear of it in this time, so that two never leave a peer to each other. */
  private static final long NOTICE_NANOS = 1_000_000_000;

  private Predicate<String> mayGo = _ -> false;
  private boolean on;
  private boolean due;
  private long sinceNanos;
  private @Nullable PeerLink leaving;

  void observe(boolean dismisses, Predicate<String> mayGo, long nowNanos) {
    this.mayGo = mayGo;
    sinceNanos = on ? sinceNanos : nowNanos;
    on = dismisses;
    due = on && nowNanos - sinceNanos >= NOTICE_NANOS;
  }

  boolean keepsOut(String host) {
    return due && mayGo.test(host);
  }

  void proceed(Collection<PeerLink> links) {
    if (due && (leaving == null || leaving.isGone())) {
      leaving =
          links.stream()
              .filter(one -> one.isOpen() && keepsOut(one.host()))
              .findFirst()
              .orElse(null);
      if (leaving != null) {
        leaving.peer().disconnect(REASON);
      }
    }
  }
}
