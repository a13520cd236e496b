package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToAgent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A split has come before a replica's successor could recover. */
class LastIssuerTest {
  @ParameterizedTest
  @EnumSource(names = {"RECOVERING", "GONE"})
  void anAirGoesToTheReplicaThatStillAuthenticates(Readiness successors) {
    var rig = new Rig();
    Rig.Shard first = rig.serving(0);
    Rig.Shard successor = rig.open(0);
    successor.host(2, Readiness.RECOVERING);
    first.host(1, Readiness.ISOLATED);
    successor.host(2, successors);

    authenticate(rig);

    assertThat(first.calls).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"RECOVERING", "GONE"})
  void butNotIfItsSuccessorHasReplacedKeys(Readiness successors) {
    var rig = new Rig();
    Rig.Shard first = rig.serving(0);
    Rig.Shard successor = rig.open(0);
    successor.say(withNewKeys(2, Readiness.SERVING));
    first.host(1, Readiness.ISOLATED);
    successor.host(2, successors);

    authenticate(rig);

    assertThat(first.calls).isEmpty();
  }

  @Test
  void norIfANewAgentHearsOfThoseKeysFromARebootedSuccessor() {
    var rig = new Rig();
    Rig.Shard first = rig.open(0);
    first.host(1, Readiness.ISOLATED);
    rig.open(0).say(withNewKeys(0, Readiness.RECOVERING));

    authenticate(rig);

    assertThat(first.calls).isEmpty();
  }

  @Test
  void aReplicaThatLostItsLinkInAPauseIsAskedOnItsNewOne() {
    var rig = new Rig();
    Rig.Shard paused = rig.serving(0);
    Rig.Shard successor = rig.open(0);
    rig.client.onClose(paused);
    successor.host(2, Readiness.RECOVERING);
    successor.host(2, Readiness.GONE);
    Rig.Shard woken = rig.open(0);
    woken.host(0, Readiness.ISOLATED);

    authenticate(rig);

    assertThat(woken.calls).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterItsSuccessorHasDiedItIsAskedUnlessKeysHaveChanged(boolean changed) {
    var rig = new Rig();
    Rig.Shard successor = rig.open(0);
    successor.host(2, Readiness.ISOLATED);
    if (changed) {
      successor.say(withNewKeys(2, Readiness.ISOLATED));
    }
    rig.client.onClose(successor);
    Rig.Shard first = rig.open(0);
    first.host(1, Readiness.ISOLATED);

    authenticate(rig);

    assertThat(first.calls).hasSize(changed ? 0 : 1);
  }

  private static ToAgent.Hosting withNewKeys(long generation, Readiness readiness) {
    return new ToAgent.Hosting(0, generation, readiness, false, 9, 0, ToAgent.Extent.NONE);
  }

  private static void authenticate(Rig rig) {
    rig.client.call(new Request.Authenticate(11, 7, 0, 1, 0, new byte[0]), rig.nowNanos, _ -> {});
    rig.run(10);
  }
}
