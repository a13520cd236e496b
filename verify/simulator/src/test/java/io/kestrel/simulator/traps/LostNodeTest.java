package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Surcharge;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site gives a silent node up, and rebuilds its partition on another. */
class LostNodeTest {
  /** A site is suspended after 6 s. A node is given up after 8 s, or 3 s beside such a site. */
  static final Tuning QUICK =
      Tuning.DEFAULT.waiting(6 * SECOND, new Patience(8 * SECOND, 3 * SECOND));

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void itsPartitionIsRebuiltAndComesHomeWhenItReturns(int nodes) {
    tell(
        nodes,
        QUICK,
        s -> {
          s.node(A).losePower();
          s.run(7500);
          assertThat(rebuilds(s)).isZero();
          s.run(3000);
          s.seqFrom(A);
          assertThat(s.cluster.total("replicas_standing_in")).isOne();

          s.node(A).start();
          s.run(5000);
          assertThat(s.cluster.replica(A, 0)).as("its replica, on probation").isEmpty();
          s.heal();
          assertThat(s.cluster.total("replicas_standing_in")).isZero();
          assertThat(rebuilds(s)).isOne();
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void registrationResumesBesideASuspendedSite(int nodes) {
    tell(
        nodes,
        QUICK,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, A));
          loseForGood(s.node(A));
          s.run(5000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
          s.succeed(s.second.register(ALICE, A));
          s.assertServedOnlyBy(s.second);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void evenIfAllItsSiblingsAreDrained(int nodes) {
    tell(
        nodes,
        QUICK,
        s -> {
          List<NodeHost> siblings =
              s.cluster.nodes(A).stream().filter(one -> !one.equals(s.node(A))).toList();
          siblings.forEach(one -> one.setDrained(true));
          suspendC(s);
          s.node(A).kill();
          s.run(6000);
          s.succeed(s.second.register(ALICE, A));
          assertThat(rebuilds(s)).isOne();
          s.heal();
          assertThat(s.cluster.total("replicas_standing_in")).isZero();
          siblings.forEach(one -> one.setDrained(false));
        });
  }

  @Test
  void andAgainWhenTheStandInIsLostToo() {
    tell(
        4,
        QUICK,
        s -> {
          suspendC(s);
          loseForGood(s.node(A));
          s.run(5000);
          s.succeed(s.first.register(ALICE, A));
          loseForGood(standIn(s, A));
          s.run(5000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
        });
  }

  @Test
  void aStandInKeepsThePartitionThroughAPowerCutAtBothSites() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          loseForGood(s.node(A));
          s.run(5000);
          s.succeed(s.first.register(ALICE, A));
          List<NodeHost> running = s.cluster.nodes().stream().filter(Host::isUp).toList();
          running.forEach(Host::losePower);
          running.forEach(Host::start);
          s.run(3000);
          assertThat(s.cluster.awaitsItsLostDisk(B)).as("the alarm").isTrue();
          s.remove(s.node(A));
          s.run(3000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
        });
  }

  @Test
  void aRebootBesideARunningStandInNeedsNoOperator() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          loseForGood(s.node(A));
          s.run(5000);
          s.succeed(s.first.register(ALICE, A));
          s.reboot(B);
          s.run(3000);
          assertThat(s.await(s.query(A)).succeeded()).as("the SRR after the reboot").isTrue();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoRebootsInTurnAndALostDisk(boolean rebuilt) {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          loseForGood(rebuilt ? s.node(A) : sibling(s, A));
          s.run(5000);
          s.succeed(s.first.register(ALICE, A));
          for (NodeHost node : List.of(sibling(s, B), s.node(B), sibling(s, B))) {
            node.losePower();
            s.run(4000);
            node.start();
            s.run(3000);
            s.succeed(s.query(A));
          }
          s.node(B).losePower();
          s.wipe(B);
          s.run(3000);
          assertThat(s.succeed(s.query(B)).value()).isEqualTo(s.first.number());
        });
  }

  @Test
  void nothingIsRebuiltBesideADeadSiteThatWasNotSuspended() {
    tell(
        2,
        QUICK,
        s -> {
          s.network.isolate(B);
          s.succeed(s.first.register(ALICE, A));
          s.cluster.nodes(C).forEach(Host::kill);
          s.node(A).kill();
          s.run(3000);
          s.network.heal();
          s.run(20_000);
          assertThat(rebuilds(s)).isZero();
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void norIfNoRunningNodeRemembersTheLostOne() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.cluster.nodes(A).forEach(Host::losePower);
          sibling(s, A).start();
          s.run(12_000);
          assertThat(rebuilds(s)).isZero();
          s.node(A).start();
          s.run(3000);
          s.succeed(s.first.register(ALICE, A));
        });
  }

  @Test
  void aSiteThatIsCutOffGivesNobodyUpNotEvenAsItsLinksReturn() {
    tell(
        2,
        QUICK,
        s -> {
          s.network.isolate(A);
          s.node(A).kill();
          s.run(20_000);
          s.network.heal();
          s.run(5000);
          assertThat(rebuilds(s)).isZero();
        });
  }

  @Test
  void aNodeThatAnotherSiteHearsIsNotGivenUp() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.network.separate(List.of(s.node(A).toString()), List.of(sibling(s, A).toString()));
          s.run(20_000);
          assertThat(rebuilds(s)).isZero();
        });
  }

  @Test
  void norIsOneThatMostOfItsSiteMayHear() {
    tell(
        3,
        QUICK,
        s -> {
          for (NodeHost other : s.cluster.nodes(A)) {
            if (!other.equals(s.node(A))) {
              s.cutOff(s.node(A), other, s.agent(A));
              s.run(12_000);
              assertThat(rebuilds(s)).isZero();
              s.seqFrom(A);
              s.heal();
            }
          }
        });
  }

  @Test
  void aPlannedRestartMayTakeLongerThanACrash() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.node(A).stop();
          s.run(5500);
          s.node(A).start();
          s.run(3000);
          assertThat(rebuilds(s)).isZero();
        });
  }

  @Test
  void siblingsWithoutRoomSaySoAndWait() {
    tell(
        2,
        QUICK,
        s -> {
          sibling(s, A).setRoom(false);
          s.node(A).kill();
          s.run(10_000);
          assertThat(rebuilds(s)).isZero();
          assertThat(s.cluster.total("replicas_without_room")).isOne();
          sibling(s, A).setRoom(true);
          s.run(2000);
          s.seqFrom(A);
          assertThat(s.cluster.total("replicas_without_room")).isZero();
        });
  }

  /** Each side has one replica, and a sibling of the other. Both must not go on. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoLiveSitesThatAreCutAcrossKeepOneHistory(boolean finalized) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_7,
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.cutOff(s.node(A), sibling(s, B), s.agent(A));
          s.run(12_000);
          s.assertFails(s.first.register(ALICE, A));
          s.assertFails(s.second.register(ALICE, B));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aNodeThatIsCutOffWithItsMmesAndItsStandInBothGiveFreshVectors(int nodes) {
    tell(
        nodes,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          suspendC(s);
          NodeHost former = s.node(A);
          s.cutOff(former);
          s.run(5500);
          NodeHost standIn = standIn(s, A);
          List<Runnable> faults =
              List.of(() -> {}, former::kill, standIn::kill, standIn::losePower, standIn::wipe);
          // With two nodes, none would remember the partition after the last of these.
          for (Runnable fault : faults.subList(0, nodes == 2 ? 4 : 5)) {
            fault.run();
            s.cluster.nodes(A).forEach(Host::start);
            s.cutOff(former);
            s.run(7500);
            assertSiteAuthenticates(s, card);

            // The agent changes sides.
            s.cutOff(former, s.agent(A));
            assertSiteAuthenticates(s, card);
          }
          card.delete();
        });
  }

  @Test
  void soDoesOneThatReturnsInASplitToAllButItsStandIn() {
    tell(
        4,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          s.node(A).kill();
          s.run(10_500);
          assertSiteAuthenticates(s, card);
          s.network.isolate(A);
          standIn(s, A).kill();
          s.node(A).start();
          s.run(2000);
          assertSiteAuthenticates(s, card);
          card.delete();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastNodeOfALoneSiteAuthenticatesThroughItsRestarts(boolean standsIn) {
    tell(
        2,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          NodeHost last = standsIn ? sibling(s, A) : s.node(A);
          (standsIn ? s.node(A) : sibling(s, A)).losePower();
          s.run(10_500);
          s.network.isolate(A);
          s.run(10_000);
          for (int restarts = 0; restarts < 3; restarts++) {
            assertSiteAuthenticates(s, card);
            last.restart();
          }
          card.delete();
        });
  }

  @Test
  void aThirdHolderLeavesTheVectorsToAnotherSiteWhileOneServes() {
    tell(
        4,
        QUICK,
        s -> {
          Card card = new Card(s, 1).put(0);
          NodeHost second = loseTwoHolders(s, A);
          assertThat(fetchAll(card))
              .hasSize(5)
              .allMatch(sqn -> Sqn.ind(sqn) / 10 != A && card.accepts(sqn));
          for (NodeHost former : List.of(s.node(A), second)) {
            s.cutOff(former, s.agent(A));
            former.start();
            s.outwaitItsDials();
            assertSiteAuthenticates(s, card);
            former.kill();
          }

          s.network.rejoin();
          s.run(1000);
          s.network.isolate(A);
          assertThat(fetchAll(card)).hasSize(5).allMatch(card::accepts);

          s.network.heal();
          s.node(A).start();
          s.run(1000);
          assertSiteAuthenticates(s, card);
          card.delete();
        });
  }

  @Test
  void twoThirdHoldersDoNotLeaveTheVectorsToEachOther() {
    Story.tellOnce(
        4,
        QUICK,
        s -> {
          loseTwoHolders(s, A);
          loseTwoHolders(s, B);
          s.cluster.nodes(C).forEach(Host::kill);
          s.run(1000);
          s.seqFrom(A);
          s.seqFrom(B);
        });
  }

  @Test
  void aNodeThatHasTakenItsShareBackLeavesAHalfFreeAgain() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          for (int losses = 0; losses < 2; losses++) {
            s.node(A).kill();
            s.run(5000);
            s.seqFrom(A);
            s.node(A).start();
            s.run(9000);
          }
        });
  }

  @Test
  void aNodeRunsOnIfItsStandInHasLostItsDiskMeanwhile() {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).kill();
          s.run(10_500);
          s.succeed(s.first.register(ALICE, A));
          sibling(s, A).wipe();
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void anOwnerThatReturnsAsItIsReplacedLeavesNoClaimToItsLastEntries() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.cutOff(s.node(A), s.agent(A));
          s.first.register(ALICE, A);
          s.world.poll(() -> rebuilds(s) > 0, 5 * SECOND);
          s.runUpTo(400);
          s.network.rejoin();
          s.run(5000);
          s.succeed(s.second.register(ALICE, B));
        });
  }

  /** The other site is asking, so only its ask can tell the node of the stand-in's generation. */
  @Test
  void aRebuildThatIsAbandonedBlocksNoRebootAtTheOtherSite() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, A));
          s.node(A).kill();
          s.world.runUntil(() -> rebuilds(s) > 0, 5 * SECOND);
          s.world.runUntil(
              () -> sibling(s, A).status().getFirst().replicas().getFirst().term() != 0, SECOND);
          sibling(s, A).kill();
          s.reboot(B);
          s.cluster.nodes(A).forEach(Host::start);
          s.run(5000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
        });
  }

  @Test
  void eachRelapseDoublesTheProbation() {
    tell(
        2,
        QUICK,
        s -> {
          for (long seconds : List.of(6L, 12L, 24L)) {
            s.node(A).kill();
            s.run(10_500);
            long backNanos = s.world.nowNanos();
            s.heal();
            assertThat((s.world.nowNanos() - backNanos) / SECOND).isBetween(seconds, seconds + 4);
          }
        });
  }

  @Test
  void theOperatorMayRemoveTheStandInAndThenTheLostNode() {
    tell(
        3,
        QUICK,
        s -> {
          NodeHost lost = s.node(A);
          loseForGood(lost);
          s.run(10_500);
          s.succeed(s.first.register(ALICE, A));
          NodeHost first = standIn(s, A);
          s.cluster.markLeaving(first);
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          s.run(4000);
          assertThat(first.status().getFirst().replicas()).isEmpty();
          s.seqFrom(A);
          s.cluster.remove(lost);
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void aStandInThatIsDrainedWaitsForNoProbation() {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).kill();
          s.run(10_500);
          s.node(A).start();
          sibling(s, A).setDrained(true);
          s.run(4000);
          assertThat(s.cluster.replica(A, 0)).isPresent();
        });
  }

  @Test
  void aStandInGivesItsShareBackAlthoughBothOtherSitesAreDrained() {
    tell(
        2,
        QUICK,
        s -> {
          for (int site : List.of(B, C)) {
            s.succeed(s.operator.call(A, new Maintenance.Drain(0, site, true)));
          }
          s.node(A).kill();
          s.run(10_500);
          s.heal();
          assertThat(s.cluster.total("replicas_standing_in")).isZero();
        });
  }

  @Test
  void nobodyIsGivenUpUntilAnUpgradeIsFinalized() {
    Story.tellOfAnUpgrade(
        2,
        QUICK,
        s -> {
          s.cluster.hosts().forEach(host -> host.install(Release.CURRENT));
          s.cluster.hosts().forEach(Host::restart);
          s.heal();
          s.succeed(s.first.register(ALICE, A));
          suspendC(s);
          s.node(A).kill();
          s.run(12_000);
          assertThat(rebuilds(s)).isZero();
          s.agent(B).administer((client, _) -> client.raiseLevel(Level.LATEST), _ -> {});
          s.run(3000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
        });
  }

  @Test
  void aRestoreGoesOnThroughARebuildAndKeepsItsJump() {
    long jump = 1 << 25;
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.succeed(
              s.operator.call(
                  A, new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(jump), false)));
          loseForGood(s.node(A));
          s.run(5000);
          Card card = new Card(s, 1).put(0);
          s.node(A).start();
          s.run(9000);
          assertThat(s.cluster.replica(A, 0)).isPresent();
          assertThat(fetchAll(card)).hasSize(5).allMatch(sqn -> Sqn.seq(sqn) > jump);
          card.delete();
        });
  }

  @Test
  void aMoveSpendsOneEpoch() {
    tell(s -> {
      s.seqFrom(C);
      long before = s.replica(A).epoch();
      s.cluster.markLeaving(s.node(C));
      s.cluster.addNode(C);
      s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
      s.heal();
      s.seqFrom(C);
      assertThat(s.replica(C).epoch()).isEqualTo(before + 1);
    });
  }

  static void suspendC(Story s) {
    s.cluster.nodes(C).forEach(Host::kill);
    s.run(7000);
    assertThat(s.replica(B).suspendedSites()).isEqualTo(1 << C);
  }

  static NodeHost sibling(Story s, int site) {
    return s.cluster.nodes(site).stream()
        .filter(one -> !one.equals(s.node(site)))
        .findFirst()
        .orElseThrow();
  }

  static NodeHost standIn(Story s, int site) {
    return s.cluster.nodes(site).stream()
        .filter(one -> !one.equals(s.node(site)))
        .filter(one -> one.status().stream().anyMatch(shard -> !shard.replicas().isEmpty()))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the second. */
  private static NodeHost loseTwoHolders(Story s, int site) {
    s.node(site).kill();
    s.run(10_500);
    NodeHost second = standIn(s, site);
    second.kill();
    s.run(10_500);
    return second;
  }

  /** An agent that has just started asks any replica that it reaches. */
  static void assertSiteAuthenticates(Story s, Card card) {
    s.agent(A).restart();
    s.run(1000);
    List<Long> sqns = fetchAll(card);
    assertThat(sqns).as("the site's vectors").hasSize(5);
    assertThat(sqns).allMatch(sqn -> Sqn.ind(sqn) < 10 && card.accepts(sqn));
  }

  static void loseForGood(NodeHost node) {
    node.losePower();
    node.wipe();
  }

  /** A vector from site a on each IND of its half. */
  private static List<Long> fetchAll(Card card) {
    List<Long> sqns = new ArrayList<>();
    for (long mme = 10; mme < 15; mme++) {
      sqns.addAll(card.fetchAs(mme, A, 1));
    }
    return sqns;
  }

  private static long rebuilds(Story s) {
    return s.cluster.total("replicas_rebuilt_total");
  }
}
