package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves to a node whose disk takes no writes. */
class SickTargetTest {
  enum Failure {
    HANGS,
    FILLS,
    DIES,
    PAUSES
  }

  /** The old node has site c's replica, and the target is its sibling. */
  private interface Plot {
    void play(Story s, NodeHost old, NodeHost target);
  }

  @Test
  void aMoveWaitsUntilItsTargetHasRoom() {
    tellMove(
        IMPATIENT,
        (s, old, target) -> {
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
  void aMoveToADiskThatHungWhileIdleCanBeCalledOff() {
    tellMove(
        IMPATIENT,
        (s, old, target) -> {
          Topology before = s.cluster.topology();
          target.setSlow(30_000 * MS);
          beginRemoval(s, old);
          s.run(3000);
          reconfigureAll(s, before);
          s.run(15_000);
          assertThat(readiness(old)).as("the replica").containsExactly(Readiness.SERVING);
          target.setSlow(0);
          s.run(30_000); // The flush that hangs must end first.
          reconfigureAll(s, s.cluster.topology());
        });
  }

  @Test
  void nothingIsHandedToADiskThatHungWhileIdle() {
    tellMove(
        IMPATIENT,
        (s, old, target) -> {
          target.setSlow(8000 * MS);
          s.run(2000);
          beginRemoval(s, old);
          s.run(3000);
          assertThat(readiness(old)).containsExactly(Readiness.SERVING);
          target.setSlow(0);
          s.run(8000);
        });
  }

  /** The target misses the new cluster file, and returns while the old replica serves again. */
  @ParameterizedTest
  @EnumSource
  void aMoveWhoseTargetFailsAfterTheHandOverCanBeCalledOff(Failure failure) {
    tellMove(
        IMPATIENT,
        (s, old, target) -> {
          Topology before = s.cluster.topology();
          failAfterHandOver(s, old, target, failure);
          s.cluster.hosts().stream()
              .filter(host -> !host.equals(target))
              .forEach(host -> host.reconfigure(before));
          s.run(3000);
          // This is also what remove-node waits for.
          assertThat(readiness(old)).containsExactly(Readiness.SERVING);
          assertThat(s.replica(A).suspendedSites()).isZero();
          s.succeed(s.second.register(ALICE, C));
          mend(target);
          s.world.runUntil(() -> !readiness(old).equals(List.of(Readiness.SERVING)), 15_000 * MS);
          assertThat(readiness(old)).as("it is not fenced").containsExactly(Readiness.SERVING);
          reconfigureAll(s, s.cluster.topology());
        });
  }

  @ParameterizedTest
  @EnumSource
  void orItEndsWhenTheTargetReturnsAndHoldsUpNoRebootMeanwhile(Failure failure) {
    tellMove(
        IMPATIENT,
        (s, old, target) -> {
          failAfterHandOver(s, old, target, failure);
          s.reboot(A);
          s.run(2500);
          s.succeed(s.second.register(ALICE, A));
          mend(target);
          s.run(15_000);
          assertThat(readiness(target)).containsExactly(Readiness.SERVING);
          assertThat(readiness(old)).isEmpty();
        });
  }

  /** Two followers do not talk, so the owner's absence is what brings that generation to light. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGenerationThatOneSiteGaveToACalledOffMoveStopsNoNode(boolean thatSiteIsAway) {
    tellMove(
        Tuning.DEFAULT,
        (s, old, target) -> {
          Topology before = s.cluster.topology();
          beginRemoval(s, old);
          s.world.runUntil(() -> !readiness(target).isEmpty(), 5000 * MS);
          s.node(A).pause();
          old.kill();
          s.run(300);
          reconfigureAll(s, before);
          s.node(A).resume();
          s.run(1000);
          if (thatSiteIsAway) {
            s.node(B).kill();
          }
          old.start();
          s.run(3000);
          s.node(B).start();
          s.run(2000);
          s.node(A).pause();
          s.run(1400);
          s.node(A).resume();
          s.run(3000);
          assertThat(readiness(old)).containsExactly(Readiness.SERVING);
          reconfigureAll(s, s.cluster.topology());
        });
  }

  @Test
  void aLastStepThatIsSlowToArriveMovesItOnce() {
    tellMove(
        Tuning.DEFAULT,
        (s, old, target) -> {
          beginRemoval(s, old);
          s.world.runUntil(() -> readiness(old).equals(List.of(Readiness.GONE)), 5000 * MS);
          s.stall(old, target);
          s.run(1000);
          s.heal();
          assertThat(
                  s.cluster.total("replicas_dropped_total") + s.cluster.total("replicas_retired"))
              .isEqualTo(1);
          assertThat(s.cluster.total("retirees_returned_total")).isZero();
        });
  }

  private static void tellMove(Tuning tuning, Plot plot) {
    tell(
        2,
        tuning,
        s -> {
          NodeHost old = s.node(C);
          plot.play(
              s,
              old,
              s.cluster.nodes(C).stream()
                  .filter(one -> !one.equals(old))
                  .findFirst()
                  .orElseThrow());
        });
  }

  private static void failAfterHandOver(Story s, NodeHost old, NodeHost target, Failure failure) {
    s.succeed(s.first.register(ALICE, C));
    beginRemoval(s, old);
    s.world.runUntil(() -> !readiness(target).isEmpty(), 5000 * MS);
    switch (failure) {
      case HANGS -> target.setSlow(15_000 * MS);
      case FILLS -> target.setFull(true);
      case DIES -> target.kill();
      case PAUSES -> target.pause();
    }
    s.run(5000);
    assertThat(readiness(old)).isEmpty();
    assertThat(s.replica(A).suspendedSites()).as("suspended").isEqualTo(1 << C);
  }

  private static void mend(NodeHost target) {
    target.setSlow(0);
    target.setFull(false);
    target.resume();
    target.start();
  }

  private static void beginRemoval(Story s, NodeHost node) {
    s.cluster.markLeaving(node);
    reconfigureAll(s, s.cluster.topology());
  }

  private static void reconfigureAll(Story s, Topology topology) {
    s.cluster.hosts().forEach(host -> host.reconfigure(topology));
  }

  private static List<Readiness> readiness(NodeHost node) {
    return node.status().getFirst().replicas().stream().map(ReplicaStatus::readiness).toList();
  }
}
