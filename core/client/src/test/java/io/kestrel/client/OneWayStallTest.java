package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Provision;
import org.junit.jupiter.api.Test;

/** The node of our own site is heard, and says that it does not hear us. */
class OneWayStallTest {
  private final Rig rig = new Rig();
  private final Rig.Shard home = rig.serving(0);
  private final Rig.Shard other = rig.serving(1);

  @Test
  void aCallUnderWayGoesToAnotherSite() {
    rig.run(100);
    call();
    home.hearsUs = false;
    rig.run(250);
    assertThat(other.calls).hasSize(1);
  }

  @Test
  void callsComeHomeOnceWeAreHeard() {
    home.hearsUs = false;
    rig.run(250);
    home.hearsUs = true;
    rig.run(5);
    call();
    assertThat(home.calls).hasSize(1);
    assertThat(other.calls).isEmpty();
  }

  @Test
  void aPauseOfOurOwnMovesNoCall() {
    rig.run(100);
    call();
    rig.jump(600);
    home.hearsUs = false;
    rig.run(100);
    assertThat(other.calls).isEmpty();
  }

  private void call() {
    rig.client.call(new Provision.Get(11, false), rig.nowNanos, _ -> {});
  }
}
