package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Request;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Mme;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two restarts bring a lane back to the half of its INDs in which an MME holds a vector. */
class HeldVectorTrapsTest {
  @Test
  void aMoveAfterARestartTakesTheTableOfIndsAlong() {
    tell(s -> {
      long held = holdTheTopSlot(s);
      restartAndServe(s);
      move(s);
      assertSurvivesTheOtherMmes(s, held);
    });
  }

  @Test
  void aTableThatCameWithAMoveOutlivesARebootAndMoreMoves() {
    tell(s -> {
      long held = holdTheTopSlot(s);
      move(s);
      s.reboot(A);
      s.heal();
      move(s);
      move(s);
      assertSurvivesTheOtherMmes(s, held);
    });
  }

  @Test
  void soDoesARebuildBesideANodeWhoseDiskIsFull() {
    tell(
        1,
        IMPATIENT,
        s -> {
          long held = holdTheTopSlot(s);
          restartAndServe(s);
          NodeHost old = s.node(A);
          old.setFull(true);
          beginMove(s);
          s.run(7000);
          old.setFull(false);
          assertSurvivesTheOtherMmes(s, held);
        });
  }

  @Test
  void andOneBesideANodeThatIsDown() {
    tell(
        1,
        IMPATIENT,
        s -> {
          long held = holdTheTopSlot(s);
          rebuildBesideADeadNode(s);
          s.heal();
          assertSurvivesTheOtherMmes(s, held);
        });
  }

  @Test
  void evenIfThatDropsItsReplicaBeforeItReachesTheNewNode() {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(A);
          long held = holdTheTopSlot(s);
          rebuildBesideADeadNode(s);
          s.node(A).kill();
          old.losePower();
          old.start();
          s.world.poll(() -> old.status().getFirst().replicas().isEmpty(), 20 * SECOND);
          s.heal();
          s.run(500);
          s.succeed(s.second.fetch(ALICE - 1, A, 1));
          s.run(500);
          restartAndServe(s);
          assertSurvivesTheOtherMmes(s, held);
        });
  }

  /** The new node has its own ids for MMEs by then, and has forgotten its recovery. */
  @Test
  void aLateTableIsMergedWithWhatTheNewNodeHasGiven() {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(A);
          long held = hold(s);
          rebuildBesideADeadNode(s);
          old.losePower();
          long heldSince = s.succeed(s.second.fetch(ALICE, A, 1)).value();
          s.run(200);
          restartAndServe(s);
          s.heal();
          s.run(500);
          restartAndServe(s);
          assertThat(indOf(s, s.first)).isEqualTo(Sqn.ind(held));
          assertThat(indOf(s, s.second)).isEqualTo(Sqn.ind(heldSince));
        });
  }

  @Test
  @ExpectedToFail(
      value = "only the dead node has the table: journal/bugs/rebuild-loses-the-table-of-inds.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("HELD_VECTOR")
  void aHeldVectorOutlastsOtherMmesWhileTheOldNodeIsStillDown() {
    tell(
        1,
        IMPATIENT,
        s -> {
          long held = holdTheTopSlot(s);
          rebuildBesideADeadNode(s);
          assertSurvivesTheOtherMmes(s, held);
        });
  }

  @Test
  @ExpectedToFail(
      value = "both ends are in use: journal/bugs/merged-table-meets-an-empty-disk.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("HELD_VECTOR")
  void aVectorIssuedAfterAMergeOutlastsAnEmptyDisk() {
    tell(
        1,
        IMPATIENT,
        s -> {
          hold(s);
          restartAndServe(s);
          hold(s);
          rebuildBesideADeadNode(s);
          s.heal();
          s.run(500);
          long held = hold(s);
          s.wipe(A);
          s.heal();
          s.run(500);
          restartAndServe(s);
          assertSurvivesTheOtherMmes(s, held);
        });
  }

  @Test
  void aMergedMmeThatFetchesAgainKeepsItsInd() {
    tell(
        1,
        IMPATIENT,
        s -> {
          long imsi = TestSubscribers.packedImsi(ALICE);
          for (long hostKey = 1; hostKey <= 3; hostKey++) {
            var air =
                new Request.Authenticate(imsi, hostKey, TestSubscribers.PLMN, 1, 0, new byte[0]);
            s.agent(A)
                .administer((client, done) -> client.call(air, client.nowNanos(), done), _ -> {});
          }
          s.run(100);
          long held = hold(s);
          rebuildBesideADeadNode(s);
          s.heal();
          s.run(500);
          hold(s);
          assertThat(indOf(s, s.second)).isNotEqualTo(Sqn.ind(held));
        });
  }

  @Test
  void eachEmptyDiskGivesIndsFromTheOtherEnd() {
    tell(s -> {
      for (int disk = 0; disk < 3; disk++) {
        long held = hold(s);
        restartAndServe(s);
        s.wipe(A);
        s.heal();
        s.run(500);
        assertSurvivesTheOtherMmes(s, held);
        // The next round starts from the other end, with a table that has no MME in it.
        s.wipe(A);
        s.heal();
        s.run(500);
        s.wipe(A);
        s.heal();
        s.run(500);
      }
    });
  }

  private static long hold(Story s) {
    long held = s.succeed(s.first.fetch(ALICE, A, 1)).value();
    assertThat(Sqn.ind(held)).isLessThan(10);
    s.run(200);
    return held;
  }

  /** Four other MMEs come first, so this is the slot that an empty disk would give first. */
  private static long holdTheTopSlot(Story s) {
    long imsi = TestSubscribers.packedImsi(ALICE);
    for (long hostKey = 1; hostKey <= 4; hostKey++) {
      var air = new Request.Authenticate(imsi, hostKey, TestSubscribers.PLMN, 1, 0, new byte[0]);
      s.agent(A).administer((client, done) -> client.call(air, client.nowNanos(), done), _ -> {});
    }
    s.run(100);
    long held = hold(s);
    assertThat(Sqn.ind(held) % 5).isEqualTo(4);
    return held;
  }

  /** A lane counts a restart only once it serves. */
  private static void restartAndServe(Story s) {
    s.restart(A);
    s.succeed(s.second.fetch(ALICE - 1, A, 1));
    s.run(500);
  }

  private static void rebuildBesideADeadNode(Story s) {
    restartAndServe(s);
    s.node(A).kill();
    beginMove(s);
    s.run(7000);
  }

  private static int indOf(Story s, Mme mme) {
    return Sqn.ind(s.succeed(mme.fetch(ALICE, A, 1)).value());
  }

  private static void beginMove(Story s) {
    s.cluster.markLeaving(s.node(A));
    s.cluster.addNode(A).start();
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
  }

  private static void move(Story s) {
    NodeHost old = s.node(A);
    beginMove(s);
    s.world.poll(() -> old.status().getFirst().replicas().isEmpty(), 20 * SECOND);
    s.heal();
    s.run(500);
  }

  private static void assertSurvivesTheOtherMmes(Story s, long held) {
    for (Mme other : List.of(s.second, s.clients.mmes().getFirst())) {
      long used = s.succeed(other.authenticate(ALICE, A, 1)).value();
      assertThat(Sqn.ind(used) / 5).as("the half").isEqualTo(Sqn.ind(held) / 5);
    }
    assertThat(s.succeed(s.first.challenge(ALICE, A)).value()).isEqualTo(held);
  }
}
