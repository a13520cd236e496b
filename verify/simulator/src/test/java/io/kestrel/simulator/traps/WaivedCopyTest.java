package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.loseForGood;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.StandbyTest.STANDBYS;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.raft.Position;
import io.kestrel.simulator.cluster.Folders;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site c alone has an acknowledged change, and is waived by mistake. Its disks must keep that. */
class WaivedCopyTest {
  @Test
  void aSiblingStandsInForTheWaivedNodeAndTakesNothingFromItsDisk() {
    tell(
        2,
        QUICK,
        s -> {
          Position change = changeWithoutB(s, s.node(C));
          waiveCAndLetItReturn(s);
          assertThat(s.node(C).hasStoppedAsWaived()).isTrue();
          assertThat(sibling(s, C).status().getFirst().replicas()).hasSize(1);
          assertKept(s, change);
        });
  }

  @Test
  void aWaivedStandInKeepsItsCopy() {
    tell(
        2,
        QUICK,
        s -> {
          loseForGood(s.node(C));
          s.run(11_000);
          Position change = changeWithoutB(s, sibling(s, C));
          waiveCAndLetItReturn(s);
          assertKept(s, change);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandbyThatIsTheLastCopyCanBeReadFromTheFilesAside(boolean hasEarlierSet) {
    tell(
        2,
        STANDBYS,
        s -> {
          if (hasEarlierSet) {
            damageTheLog(sibling(s, C));
            assertThat(sibling(s, C).hasFilesAside()).isTrue();
          }
          s.run(3000);
          Position change = changeWithoutB(s, s.node(C));
          loseForGood(s.node(C));
          waiveCAndLetItReturn(s);
          assertThat(sibling(s, C).isUp()).isTrue();
          assertKept(s, change);
        });
  }

  private static void damageTheLog(NodeHost node) {
    node.kill();
    var disks = node.copyDisks();
    disks
        .getFirst()
        .files()
        .forEach((name, bytes) -> {
          if (name.startsWith("log-")) {
            bytes[bytes.length / 2] ^= 1;
          }
        });
    node.restoreDisks(disks);
    node.start();
  }

  /** Returns where c's log then ends. */
  private static Position changeWithoutB(Story s, NodeHost holder) {
    s.network.isolate(B);
    new Card(s, 1).put(0);
    s.run(500);
    s.network.isolate(C);
    return holder.storedLogs().getFirst().last();
  }

  private static void waiveCAndLetItReturn(Story s) {
    s.node(A).losePower();
    s.wipe(A);
    s.network.heal(A, B);
    s.run(2000);
    s.cluster.nodes(C).forEach(NodeHost::expectWaiver);
    s.operator.waive(A, C, _ -> true);
    s.run(2000);
    s.succeed(s.first.register(ALICE, A));
    s.network.heal();
    s.run(15_000);
  }

  private static void assertKept(Story s, Position change) {
    assertThat(new Folders(s.cluster.nodes(C)).have(0, change)).as("the change is kept").isTrue();
    s.cluster.nodes(C).forEach(NodeHost::wipe);
    s.cluster.nodes(C).forEach(Host::start);
  }
}
