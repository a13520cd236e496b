package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.assertSiteAuthenticates;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that was given up and its stand-in must not spoil each other's vectors, or their own. */
class StandInIndsTest {
  @Test
  void aHeldVectorOutlastsAStandInsPowerCut() {
    holdAVectorThroughAPowerCut(_ -> {});
  }

  @Test
  void soDoesOneThatItGaveWhileItWasCutOff() {
    holdAVectorThroughAPowerCut(s -> {
      s.network.isolate(A);
      s.run(3000);
      standIn(s, A).setSlow(200 * MS);
    });
  }

  @Test
  void aStandInThatIsCutOffAnswersThoughItsDiskHangs() {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.node(A).kill();
          s.run(10_500);
          s.network.isolate(A);
          s.run(3000);
          standIn(s, A).setSlow(5000 * MS);
          for (long mme = 10; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          card.delete();
        });
  }

  /** A stand-in stores a slot before it answers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResynchronisationThatItRefusesTakesNoInd(boolean cardIsAhead) {
    tell(
        2,
        QUICK,
        s -> {
          long farSeq = 4 * Sqn.DELTA;
          Card card = new Card(s, 1).put(farSeq);
          card.advance(farSeq);
          s.node(A).kill();
          s.run(10_500);
          s.network.isolate(A);
          s.run(3000);
          long held = card.fetchAs(10, A, 1).getFirst();
          Card far = new Card(s, 1);
          far.advance(cardIsAhead ? 2 * farSeq : 1);
          assertThat(far.resynchronise(A, 1)).isEmpty();
          for (long mme = 11; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          card.delete();
        });
  }

  @Test
  void norDoesAnAirThatItSendsOnWhileItStoresTheSlot() {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.node(A).kill();
          s.run(10_500);
          long held = card.fetchAs(10, A, 1).getFirst();
          standIn(s, A).setHung(true);
          assertThat(card.fetchAs(20, A, 1)).hasSize(1).noneMatch(sqn -> Sqn.ind(sqn) / 10 == A);
          standIn(s, A).setHung(false);
          s.run(4000);
          for (long mme = 11; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          card.delete();
        });
  }

  @Test
  void aStandbyGetsTheIndsThatAFullDiskHasDropped() {
    tell(
        2,
        StandbyTest.STANDBYS,
        s -> {
          Card card = new Card(s, 1).put(0);
          for (long mme = 1; mme <= 5; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1);
          }
          s.run(3000);
          s.network.isolate(A);
          s.node(A).setFull(true);
          s.run(1500);
          long held = card.fetchAs(10, A, 1).getFirst();
          s.node(A).setFull(false);
          s.heal();
          s.run(1000);
          s.node(A).setDrained(true);
          s.run(2000);
          assertThat(s.cluster.total("replicas_handed_over_total")).isOne();
          for (long mme = 11; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          s.node(A).setDrained(false);
          card.delete();
        });
  }

  private static void holdAVectorThroughAPowerCut(Consumer<Story> beforeTheAir) {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.node(A).kill();
          s.run(10_500);
          NodeHost standIn = standIn(s, A);
          beforeTheAir.accept(s);
          long held = card.fetchAs(10, A, 1).getFirst();
          standIn.losePower();
          standIn.setSlow(0);
          s.network.heal();
          standIn.start();
          s.run(3000);
          for (long mme = 11; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          card.delete();
        });
  }

  /** After five earlier MMEs, the standby has the holder's slot down for one of those. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aStandbyLearnsTheIndsThatItsNodeGaveWhileItWasCutOff(int earlierMmes) {
    tell(
        2,
        StandbyTest.STANDBYS,
        s -> {
          Card card = new Card(s, 1).put(0);
          for (long mme = 1; mme <= earlierMmes; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1);
          }
          s.run(3000);
          s.cutOff(s.node(A), s.agent(A));
          s.run(11_000);
          assertThat(standIn(s, A)).isNotNull();
          long held = card.fetchAs(10, A, 1).getFirst();
          s.heal();
          s.run(3000);
          s.reboot(A);
          s.heal();
          s.run(500);
          for (long mme = 11; mme < 15; mme++) {
            assertThat(card.fetchAs(mme, A, 1)).hasSize(1).allMatch(card::accepts);
          }
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          card.delete();
        });
  }

  @Test
  void nodesWhoseIdsAre32ApartKeepToTheirOwnHalves() {
    Story.tellOfDistantIds(
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.run(500);
          s.cutOff(s.node(A));
          s.run(11_000);
          NodeHost standIn = standIn(s, A);
          standIn.losePower();
          standIn.start();
          s.cutOff(s.node(A));
          s.run(7500);
          assertSiteAuthenticates(s, card);
          s.cutOff(s.node(A), s.agent(A));
          assertSiteAuthenticates(s, card);
          card.delete();
        });
  }

  @Test
  void soDoesANodeThatRestartsAloneAfterItsWitnessHasOverflowed() {
    restartAloneAfterAnOverflow(_ -> {}, true);
  }

  @Test
  void oneThatHadNoMemoryLeftForTheOverflowGivesNoStaleVector() {
    restartAloneAfterAnOverflow(StandInIndsTest::fillSpills, false);
  }

  @Test
  @ExpectedToFail(
      value = "It waits for its siblings: journal/spill-of-the-ring.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the lone node's answer]")
  void butAFreshOne() {
    restartAloneAfterAnOverflow(StandInIndsTest::fillSpills, true);
  }

  @Test
  void oneThatRebootsAloneOnATrustedDiskLeavesTheIndsToItsStandIn() {
    Story.tellOnce(
        2,
        QUICK.trustingDisks(true),
        s -> {
          Card card = new Card(s, 1).put(0);
          s.run(500);
          s.cutOff(s.node(A));
          s.reboot(A);
          s.run(11_000);
          assertSiteAuthenticates(s, card);
          s.cutOff(s.node(A), s.agent(A));
          s.agent(A).restart();
          s.run(1000);
          s.assertFails(s.first.fetch(Story.ALICE, A, 1));
          s.heal();
          assertSiteAuthenticates(s, card);
          card.delete();
        });
  }

  @Test
  void aVectorFromATrustedRebootInASplitOutlastsThatNodesLoss() {
    Story.tellOnce(
        2,
        QUICK
            .waiting(QUICK.suspendNanos(), QUICK.patience().withStandbys(Timings.DEFAULT))
            .trustingDisks(true),
        s -> {
          Card card = new Card(s, 1).put(0);
          s.run(3000);
          s.network.isolate(A);
          s.reboot(A);
          s.run(4000);
          long held = card.fetchAs(1, A, 1).getFirst();
          s.node(A).losePower();
          s.network.heal();
          s.run(11_000);
          assertThat(card.accepts(card.fetchAs(2, A, 1).getFirst())).isTrue();
          assertThat(card.accepts(held)).as("the held vector").isTrue();
          card.delete();
        });
  }

  @Test
  void aTrustedNodeThatReturnsBesideItsEmptiedStandInGivesNoStaleVector() {
    Story.tellOnce(
        2,
        QUICK.trustingDisks(true),
        s -> {
          Card card = new Card(s, 1).put(0);
          s.node(A).losePower();
          s.run(11_000);
          assertSiteAuthenticates(s, card);
          s.network.isolate(A);
          s.cluster.nodes(A).stream().filter(one -> one != s.node(A)).forEach(NodeHost::wipe);
          s.cluster.nodes(A).forEach(NodeHost::start);
          s.agent(A).restart();
          s.run(5000);
          assertThat(card.fetchAs(1, A, 1))
              .as("the former holder's vector")
              .allMatch(card::accepts);
          s.heal();
          card.delete();
        });
  }

  private static void fillSpills(NodeHost node) {
    node.spills().forEach(spill -> spill.setFull(true));
  }

  private static void restartAloneAfterAnOverflow(Consumer<NodeHost> first, boolean mustServe) {
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          first.accept(s.node(A));
          Card card = new Card(s, 1).put(0);
          s.cutOff(s.node(A), s.agent(A));
          s.node(A).setFull(true);
          s.run(1000);
          for (int air = 0; air <= 1 << 15; air++) {
            assertThat(card.fetchAs(1 + air % 2, A, 1)).hasSize(1);
          }
          s.node(A).restart();
          s.cutOff(s.node(A));
          s.run(11_000);
          assertSiteAuthenticates(s, card);
          s.cutOff(s.node(A), s.agent(A));
          s.agent(A).restart();
          s.run(1000);
          List<Long> sqns = card.fetchAs(1, A, 1);
          assertThat(sqns).as("the lone node's vector").allMatch(card::accepts);
          if (mustServe) {
            assertThat(sqns).as("the lone node's answer").hasSize(1);
          }
          s.node(A).setFull(false);
          card.delete();
        });
  }
}
