package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Beside a dead site, a node of each other site falls silent. They return with an old replica and a
 * stand-in that could copy it, and must not undo what was acknowledged meanwhile.
 */
class SilentPairTest {
  @Test
  void itBeginsNoSecondHistoryWithAnOlderClusterFile() {
    returnAfter(s -> {
      NodeHost omitted = sibling(s, A);
      Topology older = Cluster.without(s.cluster.topology(), omitted);
      s.cluster.hosts().stream()
          .filter(host -> !host.equals(omitted))
          .forEach(host -> host.reconfigure(older));
    });
  }

  @Test
  void norAfterTheLossOfASiblingsDisk() {
    returnAfter(s -> {
      sibling(s, A).losePower();
      sibling(s, A).wipe();
    });
  }

  private static void returnAfter(Consumer<Story> fault) {
    tell(
        3,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          suspendC(s);
          s.node(A).kill();
          sibling(s, B).kill();
          s.run(20_000);
          boolean moved = s.await(s.second.register(ALICE, A)).succeeded();

          s.node(B).kill();
          NodeHost third = s.cluster.nodes(B).getLast();
          third.losePower();
          fault.accept(s);
          List.of(s.node(A), sibling(s, A), sibling(s, B), third).forEach(Host::start);
          s.run(20_000);
          Reply route = s.await(s.query(B));
          assertThat(moved && route.succeeded() && route.value() == s.first.number())
              .as("a route to the replaced MME")
              .isFalse();

          s.copyFileOut();
          s.assertRegisteredAt(moved ? s.second : s.first);
        });
  }
}
