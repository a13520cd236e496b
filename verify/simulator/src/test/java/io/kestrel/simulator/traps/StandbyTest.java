package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.assertSiteAuthenticates;
import static io.kestrel.simulator.traps.LostNodeTest.loseForGood;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sibling keeps a copy of each replica, which counts for nothing until it has recovered. */
class StandbyTest {
  static final Tuning STANDBYS =
      LostNodeTest.QUICK.waiting(
          6 * SECOND, LostNodeTest.QUICK.patience().withStandbys(Timings.DEFAULT));

  /** Site a has the owner, and b the follower. */
  @ParameterizedTest
  @CsvSource({"2, 0", "2, 1", "4, 0", "4, 1"})
  void registrationResumesWithinASecondAndAHalfAndNoStateIsSent(int nodes, int site) {
    tell(
        nodes,
        STANDBYS,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, site));
          loseForGood(s.node(site));
          s.run(1500);
          assertThat(s.millisOf(s.query(site))).isLessThan(200);
          assertThat(s.succeed(s.query(site)).value()).isEqualTo(s.first.number());
          s.succeed(s.second.register(ALICE, site));
          s.seqFrom(site);
          assertThat(promotions(s)).isOne();
          assertThat(s.cluster.total("state_sent_total")).isZero();
          s.assertServedOnlyBy(s.second);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlannedRestartBesideADeadSiteFailsNoRequest(boolean suspended) {
    Story.tellOfPartitions(
        4,
        STANDBYS,
        s -> {
          s.run(1000);
          s.cluster.nodes(C).forEach(Host::kill);
          s.run(suspended ? 7000 : 2000);
          for (NodeHost node : s.cluster.nodes(A)) {
            node.stop();
            HandOverTest.serveUntil(s, () -> !node.isUp());
            node.start();
            HandOverTest.serveUntil(
                s, () -> s.cluster.serves(A) && s.cluster.total("replicas_without_standby") == 0);
          }
          assertThat(promotions(s)).isZero();
          assertThat(s.cluster.total("state_sent_total")).isZero();
        });
  }

  @Test
  void aWholeSiteThatStopsBesideADeadOneStartsAgain() {
    Story.tellOfPartitions(
        4,
        STANDBYS,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, A));
          for (NodeHost node : s.cluster.nodes(A)) {
            node.stop();
            s.runUpTo(600);
          }
          s.run(6000);
          assertThat(s.cluster.nodes(A)).noneMatch(Host::isUp);
          s.cluster.nodes(A).forEach(Host::start);
          s.run(3000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
        });
  }

  @Test
  void aStandInGetsAStandbyOfItsOwn() {
    tell(
        4,
        STANDBYS,
        s -> {
          suspendC(s);
          loseForGood(s.node(A));
          s.run(4000);
          s.succeed(s.first.register(ALICE, A));
          loseForGood(standIn(s, A));
          s.run(3000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
          assertThat(promotions(s)).isEqualTo(2);
        });
  }

  @Test
  void everyPartitionHasOneAgainAfterEachRestart() {
    Story.tellOfPartitions(
        4,
        STANDBYS,
        s -> {
          for (NodeHost node : s.cluster.nodes(A)) {
            node.restart();
            s.run(6000);
          }
          suspendC(s);
          loseForGood(s.node(A));
          s.run(3000);
          assertThat(promotions(s)).isEqualTo(2);
        });
  }

  /** The last change lies only on the lost node and the dead site. */
  @Test
  void aStandbyDoesNotVoteOrCount() {
    tell(
        2,
        STANDBYS,
        s -> {
          s.network.isolate(B);
          s.run(1000);
          s.stall(s.node(A), sibling(s, A));
          s.succeed(s.first.register(ALICE, A));
          s.cluster.nodes(C).forEach(Host::kill);
          s.node(A).losePower();
          s.run(3000);
          s.network.heal();
          s.run(12_000);
          s.assertFails(s.query(B));
          assertThat(promotions(s)).isZero();
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void norDoesItIssueOnTheIndsOfANodeThatIsCutOff() {
    tell(
        2,
        STANDBYS,
        s -> {
          Card card = new Card(s, 1).put(0);
          suspendC(s);
          for (int round = 0; round < 2; round++) {
            s.cutOff(s.node(A), s.agent(A));
            s.node(A).restart();
            assertSiteAuthenticates(s, card);
            s.cutOff(s.node(A));
            s.run(3000);
            assertSiteAuthenticates(s, card);
          }
          assertThat(promotions(s)).isOne();
          card.delete();
        });
  }

  /** The two standbys lose each other last, so each begins with a recent answer of the other. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoLiveSitesThatAreCutAcrossKeepOneHistory(boolean finalized) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_7,
        2,
        STANDBYS,
        s -> {
          suspendC(s);
          for (int site : List.of(A, B)) {
            s.stall(s.node(site), sibling(s, site));
            s.stall(s.node(site), s.node(A + B - site));
          }
          s.run(1400);
          s.cutOff(s.node(A), sibling(s, B), s.agent(A));
          s.run(12_000);
          assertThat(promotions(s)).isEqualTo(2);
          s.assertFails(s.first.register(ALICE, A));
          s.assertFails(s.second.register(ALICE, B));
        });
  }

  /** Site b takes an entry for committed that its disk never gets, and the others replace it. */
  @Test
  void aStandbyAppliesNothingThatItsSourceMayYetLose() {
    tell(
        2,
        STANDBYS,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.run(1000);
          s.network.isolate(C);
          s.node(B).setSlow(20 * SECOND);
          s.second.register(ALICE, A);
          s.run(100);
          s.node(A).losePower();
          s.node(B).losePower();
          s.node(B).setSlow(0);
          s.run(3000);
          s.network.separate(List.of(s.node(B).toString()), List.of(sibling(s, B).toString()));
          s.network.heal();
          s.wipe(A);
          s.node(B).start();
          s.run(5000);
          long registered = s.succeed(s.query(C)).value();
          loseForGood(s.node(B));
          s.run(12_000);
          assertThat(promotions(s)).isOne();
          assertThat(s.succeed(s.query(B)).value()).isEqualTo(registered);
        });
  }

  @Test
  void aSlowNodeHandsOverToItsStandbyAndNoRequestFails() {
    Story.tellOfHosts(
        2,
        STANDBYS,
        s -> {
          suspendC(s);
          s.node(A).setStalls(20 * MS);
          HandOverTest.serveUntil(s, () -> HandOverTest.isEmpty(s.node(A)));
          s.node(A).setStalls(0);
          s.run(25_000);
          HandOverTest.serveUntil(s, () -> HandOverTest.isEmpty(sibling(s, A)));
          assertThat(promotions(s)).isZero();
        });
  }

  @Test
  void itBringsTheTableOfIndsFromBeforeAReboot() {
    tell(
        2,
        STANDBYS,
        s -> {
          Card card = new Card(s, 1).put(0);
          List<Long> mmes = List.of(11L, 12L, 13L, 14L, 15L);
          List<Integer> inds = indsOf(card, mmes);
          s.run(200);
          s.reboot(A);
          s.heal();
          s.run(2000);
          loseForGood(s.node(A));
          s.run(10_500);
          assertThat(indsOf(card, mmes)).isEqualTo(inds);
          card.delete();
        });
  }

  @Test
  void thereIsNoneWithoutRoomOrBeforeAnUpgradeIsFinalized() {
    Story.tellOfAnUpgrade(
        2,
        STANDBYS,
        s -> {
          s.cluster.hosts().forEach(host -> host.install(Release.CURRENT));
          s.cluster.hosts().forEach(Host::restart);
          s.heal();
          s.run(4000);
          assertThat(s.cluster.total("standby_bytes")).isZero();
          s.cluster.nodes().forEach(node -> node.setRoom(false));
          s.agent(B).administer((client, _) -> client.raiseLevel(Level.LATEST), _ -> {});
          s.run(4000);
          assertThat(s.cluster.total("standby_bytes")).isZero();
          s.cluster.nodes().forEach(node -> node.setRoom(true));
          s.run(4000);
          assertThat(s.cluster.total("standby_bytes")).isPositive();
        });
  }

  private static List<Integer> indsOf(Card card, List<Long> mmes) {
    return mmes.stream().map(mme -> Sqn.ind(card.fetchAs(mme, A, 1).getFirst())).toList();
  }

  private static long promotions(Story s) {
    return s.cluster.total("standbys_promoted_total");
  }
}
