package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Beside a dead site, most nodes of the other two may decide on a rebuild. */
class MajorityRebuildTest {
  @Test
  void aNodeIsRebuiltBesideADeadSiteWhileOneOfTheThirdIsSilent() {
    tell(
        3,
        QUICK,
        s -> {
          suspendC(s);
          sibling(s, B).kill();
          s.node(A).kill();
          s.run(20_000);
          assertThat(s.cluster.total("replicas_rebuilt_total")).as("rebuilds").isPositive();
          s.succeed(s.first.register(ALICE, A));
        });
  }

  /** The nodes that were left out have an old replica, and a stand-in that could copy it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votersThatChangeSidesBeginNoSecondHistory(boolean reboot) {
    tell(
        3,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          suspendC(s);
          List<NodeHost> voters =
              List.of(s.cluster.nodes(A).getLast(), s.cluster.nodes(B).getLast());
          s.cutOff(s.node(A), sibling(s, B));
          s.run(7000);
          s.succeed(s.second.register(ALICE, A));
          s.cutOff(sibling(s, A), s.node(B));
          if (reboot) {
            voters.forEach(Host::losePower);
            voters.forEach(Host::start);
          }
          s.cluster.agents().forEach(Host::restart);
          s.run(12_000);
          s.assertFails(s.query(A));
          s.assertRegisteredAt(s.second);
        });
  }
}
