package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

    rig.client.call(new Request.Authenticate(11, 7, 0, 1, 0, new byte[0]), rig.nowNanos, _ -> {});
    rig.run(10);

    assertThat(first.calls).hasSize(1);
  }
}
