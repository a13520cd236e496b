package io.kestrel.agent.peers;

import io.kestrel.agent.settings.DialledPeer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Keeps the connections that we open. The wait between attempts doubles up to Tc (RFC 6733 2.1).
 */
public final class Redialler {
  private static final long FIRST_WAIT_NANOS = 1_000_000_000L;
  private static final long TC_NANOS = 30_000_000_000L;

  private static final class Attempts {
    boolean dialling;
    long lastNanos;
    long waitNanos;
  }

  private final Map<DialledPeer, Attempts> attempts = new HashMap<>();
  private final Peers peers;
  private final PeerDialler dialler;
  private final Predicate<String> ours;

  /** {@code ours} says which peers fall to this thread. */
  public Redialler(Peers peers, PeerDialler dialler, Predicate<String> ours) {
    this.peers = peers;
    this.dialler = dialler;
    this.ours = ours;
  }

  public void poll() {
    long nowNanos = peers.nowNanos();
    attempts.keySet().retainAll(peers.settings().dial());
    for (DialledPeer peer : peers.settings().dial()) {
      Attempts state = attempts.computeIfAbsent(peer, _ -> new Attempts());
      if (state.dialling || !ours.test(peer.host())) {
        continue;
      }
      if (!peers.wantsConnectionTo(peer.host())) {
        // A connection that has lasted is redialled at once when it goes.
        state.waitNanos = nowNanos - state.lastNanos > TC_NANOS ? 0 : state.waitNanos;
      } else if (state.waitNanos == 0 || nowNanos - state.lastNanos >= state.waitNanos) {
        state.lastNanos = nowNanos;
        state.waitNanos = Math.clamp(2 * state.waitNanos, FIRST_WAIT_NANOS, TC_NANOS);
        dial(peer, state);
      }
    }
  }

  private void dial(DialledPeer peer, Attempts state) {
    state.dialling = true;
    dialler.dial(
        peer,
        connection -> {
          state.dialling = false;
          return peers.add(connection, peer);
        },
        reason -> {
          state.dialling = false;
          peers.log().add("Cannot reach peer " + peer.host() + ": " + reason);
        });
  }
}
