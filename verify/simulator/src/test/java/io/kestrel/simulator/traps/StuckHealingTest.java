package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.HandOverTest.isEmpty;
import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every move, drain and rebuild ends while two sites can serve. */
class StuckHealingTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveEndsThoughASiteDiesInIt(boolean restarts) {
    tell(
        2,
        QUICK,
        s -> {
          NodeHost leaving = s.node(A);
          remove(s, leaving);
          s.runUpTo(700);
          s.cluster.nodes(C).forEach(Host::kill);
          if (restarts) {
            s.runUpTo(3000);
            leaving.restart();
          }
          s.run(12_000);
          assertThat(isEmpty(leaving)).as("it has left").isTrue();
          s.succeed(s.first.register(ALICE, A));
          s.seqFrom(A);
        });
  }

  @Test
  void aReplicaWhoseNewHomeHasFailedRecoversWhereItIs() {
    tell(
        2,
        QUICK,
        s -> {
          NodeHost holder = s.node(A);
          s.cluster.addNode(A);
          while (s.node(A).equals(holder)) {
            s.cluster.remove(s.cluster.nodes(A).getLast());
            s.cluster.addNode(A);
          }
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          s.run(10_000);
          holder.losePower();
          holder.start();
          s.run(14_000);
          s.seqFrom(A);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeIsDrainedOrRemovedWithOneLinkDown(boolean removed) {
    tell(
        2,
        QUICK,
        s -> {
          NodeHost leaving = s.node(A);
          s.network.cut(A, C);
          s.run(1000);
          if (removed) {
            remove(s, leaving);
          } else {
            leaving.setDrained(true);
          }
          s.run(4000);
          assertThat(isEmpty(leaving)).as("it has left").isTrue();
          s.seqFrom(A);
          leaving.setDrained(false);
        });
  }

  @Test
  void aLostNodeIsRebuiltWithOneLinkDown() {
    tell(
        2,
        QUICK,
        s -> {
          s.network.cut(A, C);
          s.run(1000);
          s.node(A).kill();
          s.run(12_000);
          s.seqFrom(A);
        });
  }

  @Test
  void soItIsBesideADeadSiteAfterAllItsSiblingsHaveRestarted() {
    tell(
        2,
        QUICK,
        s -> {
          LostNodeTest.suspendC(s);
          s.node(A).kill();
          LostNodeTest.sibling(s, A).restart();
          s.run(10_000);
          s.succeed(s.first.register(ALICE, A));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStandInRecoversBesideItsHomeThoughAThirdNodeIsDead(boolean besideADeadSite) {
    tell(
        3,
        QUICK,
        s -> {
          if (besideADeadSite) {
            LostNodeTest.suspendC(s);
          }
          s.node(A).setDrained(true);
          s.run(4000);
          List<NodeHost> booting = List.of(s.node(A), LostNodeTest.standIn(s, A));
          s.cluster.nodes(A).forEach(Host::losePower);
          booting.forEach(Host::start);
          s.run(6000);
          s.seqFrom(A);
          s.succeed(s.first.register(ALICE, A));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {B, C})
  void aHungDiskIsSuspendedOnceWithOneLinkDown(int farSite) {
    tell(
        1,
        QUICK,
        s -> {
          s.succeed(s.operator.call(B, new Maintenance.Drain(0, A, true)));
          s.run(1000);
          s.network.cut(A, farSite);
          s.run(1000);
          s.node(A).setSlow(20 * SECOND);
          s.await(s.first.register(ALICE, B));
          s.run(10_000);
          assertThat(s.replica(B).suspendedSites()).isEqualTo(1 << A);
          assertThat(s.cluster.total("site_suspended_total")).isOne();
          s.node(A).setSlow(0);
          s.succeed(s.operator.call(B, new Maintenance.Drain(0, A, false)));
          s.run(10_000);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {B, C})
  void soIsAReplicaThatCanOnlyAsk(int farSite) {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).kill();
          s.run(11_000);
          s.network.cut(A, farSite);
          s.cluster.nodes(A).forEach(Host::losePower);
          s.node(A).start();
          s.run(12_000);
          s.seqFrom(A);
        });
  }

  @Test
  void newKeysDoNotWaitForAHungDiskThatIsSuspended() {
    tell(
        1,
        QUICK,
        s -> {
          new Card(s, 1).put(0);
          s.node(C).setSlow(20 * SECOND);
          s.succeed(s.first.register(ALICE, B));
          s.run(10_000);
          Card card = new Card(s, 2).put(0);
          assertThat(card.fetch(C, 1)).hasSize(1).allMatch(card::accepts);
          s.node(C).setSlow(0);
          s.run(10_000);
          card.delete();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveEndsThoughASiteDiesInItAndAThirdNodeIsDead(boolean restarts) {
    tell(
        3,
        QUICK,
        s -> {
          NodeHost leaving = s.node(A);
          remove(s, leaving);
          s.cluster.nodes(A).stream()
              .filter(one -> !one.equals(leaving) && !one.equals(s.node(A)))
              .forEach(Host::kill);
          s.runUpTo(700);
          s.cluster.nodes(C).forEach(Host::kill);
          if (restarts) {
            s.runUpTo(3000);
            leaving.restart();
          }
          s.run(15_000);
          s.succeed(s.first.register(ALICE, A));
          s.seqFrom(A);
          assertThat(isEmpty(leaving)).as("it has left").isTrue();
        });
  }

  private static void remove(Story s, NodeHost node) {
    s.cluster.markLeaving(node);
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
  }
}
