package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import org.junit.jupiter.api.Test;

/** A link that heals first brings all that was written to it during the cut. */
class HealingLinkTest {
  private final Rig rig = new Rig();
  private final Rig.Shard home = rig.serving(0);
  private final Rig.Shard other = rig.serving(1);

  /** Vectors that reach nobody still take an IND, which may be that of a held vector. */
  @Test
  void oldHeartbeatsSendNoAirToTwoSites() {
    rig.run(100);
    long cutNanos = rig.nowNanos;
    other.beating = false;
    rig.run(1000);
    home.say(new ToAgent.Hosting(0, 1, Readiness.ISOLATED, true, 0));

    beat(true, cutNanos);
    authenticate();
    beat(false, cutNanos);
    assertThat(home.calls).hasSize(1);
    assertThat(other.calls).isEmpty();

    beat(true, rig.nowNanos - 60 * Rig.MS);
    authenticate();
    assertThat(other.calls).hasSize(1);
  }

  private void beat(boolean hearsUs, long echoNanos) {
    other.say(
        new ToAgent.Heartbeat(rig.nowNanos + other.clockOffsetNanos, hearsUs, echoNanos, false));
    rig.run(5);
  }

  private void authenticate() {
    rig.client.call(new Request.Authenticate(11, 1, 0, 1, 0, new byte[0]), rig.nowNanos, _ -> {});
  }
}
