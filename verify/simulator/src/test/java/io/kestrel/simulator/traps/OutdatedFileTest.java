package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
          long created = s.cluster.total("replicas_begun_total");
          for (NodeHost node : misled) {
            stop(node, how);
            node.reconfigure(outdated);
          }
          misled.forEach(NodeHost::start);
          s.run(12_000);
          assertThat(s.cluster.total("replicas_begun_total")).as("replicas").isEqualTo(created);
          s.succeed(s.second.register(ALICE, A));

          s.copyFileOut();
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  void leavingNodesThatAreDownForAMomentAreNotReplaced() {
    tell(2, QUICK, s -> omitLeavingNodes(s, NodeHost::kill));
  }

  @Test
  void norDoLeavingNodesThatStillRun() {
    tell(2, QUICK, s -> omitLeavingNodes(s, _ -> {}));
  }

  /** Only the two that are dropped have the second ULR, and they keep their file and one agent. */
  @ParameterizedTest
  @CsvSource({
    "kill, reload", "kill, restart", "kill, reboot", "kill, wipe",
    "pause, reload", "pause, restart", "pause, reboot", "pause, wipe",
    "power, reload", "power, wipe", "cut, reload", "cut, wipe"
  })
  void droppedNodesThatReturnLoseNoChange(String absence, String others) {
    tell(
        2,
        QUICK,
        s -> {
          List<Host> dropped = List.of(s.node(A), s.node(B));
          List<Host> misled =
              s.cluster.hosts().stream()
                  .filter(host -> !dropped.contains(host) && !host.equals(s.agent(A)))
                  .toList();
          s.succeed(s.first.register(ALICE, A));
          s.run(500);
          s.node(C).kill();
          s.succeed(s.second.register(ALICE, A));
          switch (absence) {
            case "kill" -> dropped.forEach(Host::kill);
            case "pause" -> dropped.forEach(Host::pause);
            case "power" -> dropped.forEach(Host::losePower);
            default -> s.cutOff(s.node(A), s.node(B), s.agent(A));
          }
          Topology file = s.cluster.topology();
          Topology marked = Cluster.withLeaving(Cluster.withLeaving(file, s.node(A)), s.node(B));
          misled.forEach(host -> host.reconfigure(marked));
          s.run(3000);
          Topology without = Cluster.without(Cluster.without(file, s.node(A)), s.node(B));
          for (Host host : misled) {
            stop(host, others);
            host.reconfigure(without);
          }
          misled.forEach(Host::start);
          s.runUpTo(3000);
          dropped.forEach(Host::resume);
          dropped.forEach(Host::start);
          s.run(8000);
          // The dropped nodes are still a majority and may answer. No other node may serve.
          Reply srr = s.await(s.query(C));
          if (srr.succeeded()) {
            assertThat(srr.value()).as("the registered MME").isEqualTo(s.second.number());
          }
          assertThat(s.cluster.nodes())
              .filteredOn(misled::contains)
              .flatExtracting(NodeHost::status)
              .flatExtracting(shard -> shard.replicas())
              .as("the replicas of the misled nodes")
              .noneMatch(replica -> replica.readiness() == Readiness.SERVING);

          s.copyFileOut();
          s.assertRegisteredAt(s.second);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDroppedNodeAndALostDiskWaitUntilItIsBackOrWaived(boolean returns) {
    tell(
        2,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.run(500);
          NodeHost dropped = s.node(A);
          dropped.kill();
          s.node(B).losePower();
          s.run(100);
          dropByHand(s, dropped);
          s.wipe(B);
          s.run(5000);
          s.assertFails(s.query(C));
          assertThat(s.cluster.awaitsItsLostDisk(A)).as("the alarm").isTrue();

          if (returns) {
            s.copyFileOut();
            s.runUpTo(3000);
          } else {
            s.cluster.remove(dropped);
            s.waiveLostDisksOnAlarm(A);
          }
          s.assertRegisteredAt(s.first);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatAreDroppedInTurnAndListedAgainLoseNothing(boolean finalized) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_7,
        2,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          List<NodeHost> down = List.of(s.node(A), s.node(B));
          down.forEach(Host::kill);
          for (NodeHost node : down) {
            s.run(100);
            dropByHand(s, node);
            s.run(3000);
          }
          s.copyFileOut();
          s.assertRegisteredAt(s.first);
          assertThat(s.replica(C).epoch()).as("a loss's jump").isLessThan(1024);
        });
  }

  @Test
  @ExpectedToFail(
      value = "Its empty successor has fenced it, and is no copy that could vouch for it",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[a loss's jump]")
  void aNodeThatIsListedAgainBesideALostDiskReportsNoLoss() {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).kill();
          s.node(B).losePower();
          s.run(100);
          dropByHand(s, s.node(A));
          s.wipe(B);
          s.run(3000);
          s.copyFileOut();
          s.heal();
          assertThat(s.replica(C).epoch()).as("a loss's jump").isLessThan(1024);
        });
  }

  @Test
  void aPowerCutJustAsAnEmptiedNodeIsRemovedNeedsNoOperator() {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          NodeHost removed = s.node(C);
          s.cluster.markLeaving(removed);
          s.copyFileOut();
          s.run(5000);
          s.cluster.nodes().forEach(Host::losePower);
          s.cluster.remove(removed);
          s.copyFileOut();
          s.assertRegisteredAt(s.first);
        });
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

  private static void dropByHand(Story s, NodeHost node) {
    Topology file = s.cluster.topology();
    s.cluster.hosts().forEach(host -> host.reconfigure(Cluster.withLeaving(file, node)));
    s.cluster.hosts().forEach(host -> host.reconfigure(Cluster.without(file, node)));
  }

  /** Site c keeps its disks in any case. */
  private static void stop(Host host, String how) {
    switch (how) {
      case "restart" -> host.kill();
      case "reboot", "wipe" -> host.losePower();
      default -> {}
    }
    if (how.equals("wipe") && host instanceof NodeHost node && node.site() != C) {
      node.wipe();
    }
  }

  private static void omitLeavingNodes(Story s, Consumer<NodeHost> fault) {
    List<NodeHost> leaving = List.of(s.node(A), s.node(B));
    List<NodeHost> misled =
        s.cluster.nodes().stream().filter(node -> !leaving.contains(node)).toList();
    long created = s.cluster.total("replicas_begun_total");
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
    assertThat(s.cluster.total("replicas_begun_total")).as("replicas").isEqualTo(created);
    s.copyFileOut();
  }
}
