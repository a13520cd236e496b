package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.StandbyTest.STANDBYS;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Beside a suspended site, the other two are cut across: each side has one site's replica, and the
 * other site's spare node. Each side's cluster file drops nodes of the other side.
 */
class RivalFilesTest {
  @ParameterizedTest
  @CsvSource({
    "spare, after, false",
    "holder, after, false",
    "both, after, false",
    "spare, after, true",
    "both, after, true",
    "spare, before, false",
    "spare, before, true",
    "spare, restart, false"
  })
  void atMostOneSideTakesChanges(String dropped, String when, boolean standbys) {
    tell(
        2,
        standbys ? STANDBYS : QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          suspendC(s);
          Host[] one = {s.node(A), sibling(s, B), s.agent(A)};
          Host[] other = {s.node(B), sibling(s, A), s.agent(B)};
          if (when.equals("after")) {
            s.cutOff(one);
            s.run(3000);
          }
          drop(s, one, nodesOf(other, dropped));
          drop(s, other, nodesOf(one, dropped));
          s.runUpTo(6000);
          s.cutOff(one);
          if (when.equals("restart")) {
            List.of(s.node(A), s.node(B)).forEach(Host::restart);
          }
          s.run(15_000);

          boolean here = s.await(s.second.register(ALICE, A)).succeeded();
          boolean there = s.await(s.first.register(ALICE, B)).succeeded();
          assertThat(here && there).as("two histories").isFalse();
          s.copyFileOut();
          s.assertRegisteredAt(here ? s.second : s.first);
        });
  }

  /** A node is silent at each live site, and the operator has dealt with that of site b. */
  @ParameterizedTest
  @CsvSource({
    "replace, false",
    "replace, true",
    "waive, false",
    "waive, true",
    "relist, false",
    "relist, true"
  })
  void aSilentNodeThatIsRemovedHoldsARebuildUpUntilItIsReplacedOrWaived(
      String remedy, boolean wasRebuilt) {
    Story.tellOfPartitions(
        4,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          suspendC(s);
          NodeHost silent = sibling(s, B);
          silent.kill();
          s.run(wasRebuilt ? 6000 : 0);
          s.node(A).kill();
          s.run(5000);
          if (!remedy.equals("replace")) {
            drop(s, s.cluster.hosts().toArray(Host[]::new), List.of(silent));
            s.run(5000);
            assertThat(s.cluster.awaitsItsLostDisk(A)).as("the alarm").isTrue();
          }
          if (remedy.equals("waive")) {
            s.cluster.remove(silent);
            List.of(A, B).forEach(s::waiveLostDisksOnAlarm);
          } else {
            s.copyFileOut();
            s.cluster.replace(silent).start();
          }
          s.run(8000);
          assertThat(s.cluster.serves(B)).as("site b serves").isTrue();
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
          assertThat(s.cluster.total("replicas_after_loss")).isZero();
          if (remedy.equals("waive")) {
            s.cluster.replace(s.node(A));
          }
        });
  }

  private static List<Host> nodesOf(Host[] side, String which) {
    return switch (which) {
      case "holder" -> List.of(side[0]);
      case "spare" -> List.of(side[1]);
      default -> List.of(side[0], side[1]);
    };
  }

  /** In the operator's two steps, on one side alone. */
  private static void drop(Story s, Host[] side, List<Host> nodes) {
    Topology marked = s.cluster.topology();
    Topology without = marked;
    for (Host node : nodes) {
      marked = Cluster.withLeaving(marked, (NodeHost) node);
      without = Cluster.without(without, (NodeHost) node);
    }
    for (Topology file : List.of(marked, without)) {
      List.of(side).forEach(host -> host.reconfigure(file));
      s.run(300);
    }
  }
}
