package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Surcharge;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.world.SimSpill;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two recoveries bring a lane back to the half of its INDs in which an MME holds a vector. */
class HeldVectorTrapsTest {
  @Test
  void aKillLosesNoSlotThatTheDiskLacks() {
    tell(s -> outlastAKill(s, () -> s.node(A).setSlow(150 * MS)));
  }

  @Test
  void norOneThatAFullDiskHasDropped() {
    tell(s -> outlastAKill(s, () -> s.node(A).setFull(true)));
  }

  /** The disk's table has the held vector's slot down as the next to go. */
  @Test
  void norOneThatTheWitnessHasSpilled() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          Card card = new Card(s, 1).put(0);
          holdTheTopSlot(s);
          s.network.isolate(A);
          s.node(A).setFull(true);
          s.run(1000);
          long held = s.succeed(s.second.fetch(ALICE, A, 1)).value();
          overflowTheRing(card);
          assertThat(s.node(A).spills()).noneMatch(SimSpill::isEmpty);
          s.restart(A);
          s.restart(A);
          s.run(4000);
          long used = s.succeed(s.clients.mmes().getFirst().authenticate(ALICE, A, 1)).value();
          assertThat(Sqn.ind(used) / 5).as("the half").isEqualTo(Sqn.ind(held) / 5);
          assertThat(indOf(s, s.second)).isEqualTo(Sqn.ind(held));
          s.node(A).setFull(false);
          card.delete();
          s.run(10_000);
          assertThat(s.node(A).spills()).allMatch(SimSpill::isEmpty);
        });
  }

  @Test
  void aLaneChangesHalvesIfTheWitnessHasOverflowedToo() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        s -> {
          s.node(A).spills().forEach(spill -> spill.setFull(true));
          Card card = new Card(s, 1).put(0);
          s.succeed(s.second.fetch(ALICE - 1, A, 1));
          s.network.isolate(A);
          s.node(A).setFull(true);
          s.run(1000);
          long held = hold(s);
          overflowTheRing(card);
          s.restart(A);
          s.run(1000);
          assertThat(indOf(s, s.second) / 5).isNotEqualTo(Sqn.ind(held) / 5);
          s.node(A).setFull(false);
          card.delete();
        });
  }

  @Test
  void aHeldVectorOutlastsARestartAndARebuildWhileTheOldNodeIsStillDown() {
    tell(
        1,
        IMPATIENT,
        s -> {
          long held = holdTheTopSlot(s);
          restartAndServe(s);
          rebuild(s);
          assertStaysFresh(s, held);
        });
  }

  @Test
  void soDoesOneAMergeAnEmptyDiskAndRestarts() {
    tell(
        1,
        IMPATIENT,
        s -> {
          hold(s);
          restartAndServe(s);
          hold(s);
          restartAndServe(s);
          rebuild(s);
          s.heal();
          s.run(500);
          long held = hold(s);
          s.wipe(A);
          s.heal();
          s.run(500);
          restartAndServe(s);
          assertStaysFresh(s, held);
        });
  }

  @Test
  void aMoveTakesBothHalvesOfTheTableAlong() {
    tell(s -> {
      long held = holdTheTopSlot(s);
      changeHalves(s);
      move(s);
      changeHalves(s);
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
      changeHalves(s);
      assertSurvivesTheOtherMmes(s, held);
    });
  }

  /** Before finalizing, the log has no INDs, and only the old node's offer brings them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesARebuildBesideANodeWhoseDiskIsFull(boolean finalized) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_8,
        1,
        IMPATIENT,
        s -> {
          long held = holdTheTopSlot(s);
          changeHalves(s);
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

  @Test
  void orIfItsLinkToTheNewNodeBreaksWithTheTableOnIt() {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(A);
          long held = holdTheTopSlot(s);
          rebuildBesideADeadNode(s);
          old.start();
          for (int step = 0; step < 20_000; step++) {
            s.stall(old, s.node(A));
            s.world.run(MS / 20);
          }
          assertThat(old.status().getFirst().replicas()).isEmpty();
          s.node(A).restart();
          s.heal();
          s.run(1000);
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
  void aHeldVectorOutlastsARebootAndARebuildWhileTheOldNodeIsStillDown() {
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
  void aVectorIssuedAfterAMergeOutlastsAnEmptyDiskAndAReboot() {
    tell(
        1,
        IMPATIENT,
        s -> {
          hold(s);
          changeHalves(s);
          hold(s);
          rebuildBesideADeadNode(s);
          s.heal();
          s.run(500);
          long held = hold(s);
          s.wipe(A);
          s.heal();
          s.run(500);
          changeHalves(s);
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

  /** At the last release's level nothing else keeps the held vector, since the log has no INDs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachEmptyDiskGivesIndsFromTheOtherEnd(boolean finalized) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_8,
        1,
        Tuning.DEFAULT,
        s -> {
          for (int disk = 0; disk < 3; disk++) {
            long held = hold(s);
            changeHalves(s);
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

  /** A new cluster gives a subscriber's first MME the same IND as the lost one did. */
  @Test
  void aRestoredSubscriberGetsThatIndLast() {
    tell(s -> {
      int firstInd = Sqn.ind(hold(s));
      s.succeed(
          s.operator.call(
              A, new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(1 << 25), false)));
      Card card = new Card(s, 1).put(0);
      for (long mme = 1; mme <= 4; mme++) {
        assertThat(Sqn.ind(card.fetchAs(mme, A, 1).getFirst())).isNotEqualTo(firstInd);
      }
      card.delete();
    });
  }

  @Test
  void allAaaServersShareOneInd() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      long held = card.fetchAs(1, A, 1).getFirst();
      for (int server = 0; server < 5; server++) {
        assertThat(card.fetchesForWifi("aaa" + server, A)).isTrue();
      }
      assertThat(Sqn.ind(card.fetchAs(2, A, 1).getFirst())).isEqualTo(Sqn.ind(held) + 2);
      card.delete();
    });
  }

  private static void overflowTheRing(Card card) {
    for (int air = 0; air < 1 << 15; air++) {
      assertThat(card.fetchAs(1 + air % 2, A, 1)).hasSize(1);
    }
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

  private static void changeHalves(Story s) {
    s.reboot(A);
    s.heal();
    s.run(500);
  }

  /** A sixth MME takes the first one's slot, which is the next to go by the disk's table. */
  private static void outlastAKill(Story s, Runnable holdUpTheDisk) {
    holdTheTopSlot(s);
    s.network.isolate(A);
    s.run(1000);
    holdUpTheDisk.run();
    long held = s.succeed(s.second.fetch(ALICE, A, 1)).value();
    s.node(A).kill();
    s.node(A).setSlow(0);
    s.restart(A);
    s.run(1000);
    long used = s.succeed(s.clients.mmes().getFirst().authenticate(ALICE, A, 1)).value();
    assertThat(Sqn.ind(used) / 5).as("the half").isEqualTo(Sqn.ind(held) / 5);
    assertThat(s.succeed(s.second.challenge(ALICE, A)).value()).isEqualTo(held);
    s.node(A).setFull(false);
  }

  /** A lane counts a restart only once it serves. */
  private static void restartAndServe(Story s) {
    s.restart(A);
    s.succeed(s.second.fetch(ALICE - 1, A, 1));
    s.run(500);
  }

  private static void rebuildBesideADeadNode(Story s) {
    changeHalves(s);
    rebuild(s);
  }

  private static void rebuild(Story s) {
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
    assertThat(assertStaysFresh(s, held))
        .as("the others' vectors, on its half")
        .allMatch(used -> Sqn.ind(used) / 5 == Sqn.ind(held) / 5);
  }

  private static List<Long> assertStaysFresh(Story s, long held) {
    List<Long> used =
        Stream.of(s.second, s.clients.mmes().getFirst())
            .map(other -> s.succeed(other.authenticate(ALICE, A, 1)).value())
            .toList();
    assertThat(s.succeed(s.first.challenge(ALICE, A)).value()).isEqualTo(held);
    return used;
  }
}
