package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Moves to a node whose disk takes no writes. */
class SickTargetTest {

  @Test
  void aMoveWaitsUntilItsTargetHasRoom() {
    tell(
        2,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(C);
          NodeHost target = siblingOf(s, old);
          target.setFull(true);
          s.run(500);
          beginRemoval(s, old);
          s.run(3000);
          assertThat(readiness(old)).containsExactly(Readiness.SERVING);
          s.succeed(s.first.register(ALICE, A));
          target.setFull(false);
          s.run(5000);
          assertThat(readiness(target)).containsExactly(Readiness.SERVING);
          assertThat(readiness(old)).isEmpty();
        });
  }

  @Test
  @ExpectedToFail(
      value = "each replica waits for the other: journal/bug-move-to-a-hung-disk-stays.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("the released replica.*GONE")
  void aMoveToADiskThatHungWhileIdleCanBeCalledOff() {
    tell(
        2,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(C);
          NodeHost target = siblingOf(s, old);
          Topology before = s.cluster.topology();
          target.setSlow(30_000 * MS);
          beginRemoval(s, old);
          s.run(3000);
          s.cluster.hosts().forEach(host -> host.reconfigure(before));
          s.run(15_000);
          assertThat(readiness(old)).as("the released replica").containsExactly(Readiness.SERVING);
          target.setSlow(0);
          s.run(30_000); // The flush that hangs must end first.
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
        });
  }

  private static void beginRemoval(Story s, NodeHost node) {
    s.cluster.markLeaving(node);
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
  }

  private static NodeHost siblingOf(Story s, NodeHost node) {
    return s.cluster.nodes(C).stream().filter(one -> !one.equals(node)).findFirst().orElseThrow();
  }

  private static List<Readiness> readiness(NodeHost node) {
    return node.status().getFirst().replicas().stream().map(ReplicaStatus::readiness).toList();
  }
}
