package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Surcharge;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node lets go of files that it no longer reads. */
class OldFilesTest {

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedFilesStayUntilTheNodeHasRecoveredAndTheirRoomOrKeyIsWanted(boolean forRoom) {
    tell(s -> {
      NodeHost node = s.node(C);
      Runnable want = forRoom ? () -> fillForAWhile(s, node) : node::rotateKey;
      s.succeed(s.first.register(ALICE, A));
      var damaged = node.copyDisks();
      damaged.getFirst().files().get("log-0000000001")[100] ^= 1;
      s.network.isolate(C);
      s.restore(C, damaged);
      s.run(100);
      if (forRoom) {
        want.run();
      }
      s.heal();
      assertThat(files(node, "aside-")).isNotEmpty();
      want.run();
      s.run(500);
      assertThat(files(node, "aside-")).isEmpty();
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldCopyIsKeptUntilItsSuccessorIsHeardToHaveItsLog(boolean heard) {
    tell(s -> {
      NodeHost leaving = s.node(C);
      var beforeMove = leaving.copyDisks();
      NodeHost added = s.cluster.addNode(C);
      s.cluster.markLeaving(leaving);
      s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
      added.start();
      s.run(3000);
      if (!heard) {
        added.kill();
      }
      leaving.losePower();
      leaving.restoreDisks(beforeMove);
      leaving.start();
      s.run(3000);
      leaving.restart();
      s.run(300);
      assertThat(leaving.storedLogs()).hasSize(heard ? 0 : 1);
    });
  }

  @Test
  void aNodeThatWasGivenUpSetsNothingAsideWhileItsStandInServes() {
    tell(
        2,
        LostNodeTest.QUICK,
        s -> {
          s.node(A).kill();
          s.run(10_500);
          s.reboot(A);
          s.heal();
          assertThat(files(s.node(A), "aside-")).isEmpty();
        });
  }

  /** The wait is a multiple of the time to settle, and here 33 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unneededFilesGoByThemselvesUnlessHistoryWasEverLost(boolean lost) {
    var quick = new Tuning(1 << 14, 16, 16_384, 4096, 1 << 26, 1 << 26, MS, 60 * SECOND);
    Story.tellOnce(
        1,
        quick,
        s -> {
          if (lost) {
            s.succeed(
                s.operator.call(
                    A, new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(1 << 25), false)));
          }
          var damaged = s.node(C).copyDisks();
          damaged.getFirst().files().get("log-0000000001")[100] ^= 1;
          s.network.isolate(C);
          s.restore(C, damaged);
          s.run(40_000);
          s.heal();
          s.run(30_000);
          assertThat(files(s.node(C), "aside-")).isNotEmpty();
          s.run(4000);
          assertThat(files(s.node(C), "aside-").isEmpty()).isNotEqualTo(lost);
        });
  }

  @Test
  void aShardThatHostsNothingKeepsNoSegmentUnderAnOldKey() {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          for (NodeHost node : s.cluster.nodes(C)) {
            List<String> before = files(node, "log-");
            node.rotateKey();
            s.run(1000);
            assertThat(files(node, "log-")).doesNotContainAnyElementsOf(before);
          }
        });
  }

  private static void fillForAWhile(Story s, NodeHost node) {
    node.setFull(true);
    s.run(200);
    node.setFull(false);
    s.run(50);
  }

  private static List<String> files(NodeHost node, String prefix) {
    return node.disks().getFirst().list().stream().filter(name -> name.startsWith(prefix)).toList();
  }
}
