package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A cluster file lacks nodes that may still have partitions. */
class OutdatedFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"reload", "restart", "reboot"})
  void itMakesNoSecondMajority(String how) {
    tell(
        2,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          List<NodeHost> omitted = List.of(s.node(A), s.node(B));
          List<NodeHost> misled =
              s.cluster.nodes().stream().filter(node -> !omitted.contains(node)).toList();
          Topology outdated =
              Cluster.without(Cluster.without(s.cluster.topology(), s.node(A)), s.node(B));
          long created = s.cluster.total("replicas_created_total");
          for (NodeHost node : misled) {
            switch (how) {
              case "restart" -> node.kill();
              case "reboot" -> node.losePower();
              default -> {}
            }
            node.reconfigure(outdated);
          }
          misled.forEach(NodeHost::start);
          s.run(12_000);
          assertThat(s.cluster.total("replicas_created_total")).as("replicas").isEqualTo(created);
          s.succeed(s.second.register(ALICE, A));

          s.copyFileOut();
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  @ExpectedToFail(
      value = "A leaving node is forgotten once it has no link",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[replicas]")
  void leavingNodesThatAreDownForAMomentAreNotReplaced() {
    tell(2, QUICK, s -> omitLeavingNodes(s, NodeHost::kill));
  }

  @Test
  void norDoLeavingNodesThatStillRun() {
    tell(2, QUICK, s -> omitLeavingNodes(s, _ -> {}));
  }

  @Test
  void aNodeThatMissedARemovalDoesNotWaitForTheRemovedOne() {
    tell(
        3,
        Tuning.DEFAULT,
        s -> {
          NodeHost removed = s.node(A);
          s.cluster.markLeaving(removed);
          NodeHost heir = s.node(A);
          NodeHost absent =
              s.cluster.nodes(A).stream()
                  .filter(node -> !List.of(removed, heir).contains(node))
                  .findAny()
                  .orElseThrow();
          Topology leaving = s.cluster.topology();
          s.cluster.hosts().stream()
              .filter(host -> !host.equals(absent))
              .forEach(host -> host.reconfigure(leaving));
          s.run(5000);
          removed.kill();
          s.cluster.remove(removed);
          s.copyFileOut();
          s.run(1000);

          heir.kill();
          s.run(100);
          s.remove(heir);
          s.run(5000);
          assertThat(s.cluster.serves(A)).isTrue();
        });
  }

  private static void omitLeavingNodes(Story s, Consumer<NodeHost> fault) {
    List<NodeHost> leaving = List.of(s.node(A), s.node(B));
    List<NodeHost> misled =
        s.cluster.nodes().stream().filter(node -> !leaving.contains(node)).toList();
    long created = s.cluster.total("replicas_created_total");
    Topology file = s.cluster.topology();
    Topology marked = Cluster.withLeaving(Cluster.withLeaving(file, s.node(A)), s.node(B));
    misled.forEach(node -> node.reconfigure(marked));
    leaving.forEach(fault);
    s.run(1000);
    Topology outdated = Cluster.without(Cluster.without(file, s.node(A)), s.node(B));
    misled.forEach(node -> node.reconfigure(outdated));
    s.run(500);
    leaving.forEach(NodeHost::start);
    s.run(12_000);
    assertThat(s.cluster.total("replicas_created_total")).as("replicas").isEqualTo(created);
    s.copyFileOut();
  }
}
