package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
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
  void aCopyThatIsDroppedWithoutItsOwnReleaseIsSetAside(boolean oldDisk) {
    tell(s -> {
      NodeHost leaving = s.node(C);
      var beforeMove = leaving.copyDisks();
      NodeHost added = s.cluster.addNode(C);
      s.cluster.markLeaving(leaving);
      s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
      added.start();
      s.run(3000);
      if (oldDisk) {
        leaving.losePower();
        leaving.restoreDisks(beforeMove);
        leaving.start();
        s.run(3000);
      }
      assertThat(s.cluster.total("replicas_dropped_total")).isPositive();
      assertThat(files(leaving, "aside-").isEmpty()).isNotEqualTo(oldDisk);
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
