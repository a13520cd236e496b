package io.kestrel.agent.peers;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;

/**
 * Whether this thread can register nobody, since no partition has an owner within its reach. With
 * any such owner it does not count as cut off: the other sites may be no better placed.
 */
final class CutOff {
  static final String REASON = "this site is cut off, and disconnectWhenCutOff is set";

  /** A takeover is shorter, so losing the site that owns everything sends nobody away. */
  private static final long GRACE_NANOS = 1_000_000_000;

  private boolean cutOff = true;
  private boolean inDoubt;
  private long doubtSinceNanos;

  void observe(boolean reachesAnOwner, long nowNanos) {
    if (!inDoubt) {
      doubtSinceNanos = nowNanos;
    }
    inDoubt = !reachesAnOwner;
    cutOff = inDoubt && (cutOff || nowNanos - doubtSinceNanos >= GRACE_NANOS);
  }

  boolean keepsOut(AgentSettings settings, String host) {
    PeerRule rule = cutOff ? settings.ruleFor(host) : null;
    return rule != null && rule.disconnectWhenCutOff();
  }
}
