package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.loseForGood;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.StandbyTest.STANDBYS;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Topology;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.world.Disk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that is given up is no lost disk. Beside a dead site, the other may still lose one. */
class GivenUpNodeTest {
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "3, false", "3, true"})
  void oneThatWakesDuringItsRebuildKeepsItsCopy(int nodes, boolean standbys) {
    tell(
        nodes,
        standbys ? STANDBYS : QUICK,
        s -> {
          moveBesideDeadC(s);
          s.node(A).pause();
          awaitGrant(s);
          s.node(A).resume();
          s.runUpTo(250);
          replaceMachine(s, B);
          s.run(3000);
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  void itKeepsThatCopyThroughAPowerCut() {
    tell(
        2,
        QUICK,
        s -> {
          moveBesideDeadC(s);
          s.node(A).kill();
          awaitGrant(s);
          sibling(s, A).losePower();
          s.node(A).start();
          s.run(1000);
          replaceMachine(s, B);
          s.reboot(A);
          s.assertRegisteredAt(s.second);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whileItIsAwayTwoEmptyDisksDoNotFollowTheSuspendedSite(boolean granted) {
    tell(
        2,
        QUICK,
        s -> {
          moveBesideDeadC(s);
          s.node(A).kill();
          awaitCount(s, "replicas_rebuilt_total");
          if (granted) {
            awaitGrant(s);
            s.runUpTo(90);
          }
          replaceMachine(s, B);
          s.cluster.nodes(C).forEach(Host::start);
          assertWaits(s);
        });
  }

  /** Its sibling has either forgotten the stand-in, or never heard its generation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEmptyDiskDoesNotCopyItWhileItsStandInIsDown(boolean forgotten) {
    tell(
        2,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, B));
          suspendC(s);
          s.node(A).kill();
          awaitGrant(s);
          s.cutOff(sibling(s, B));
          s.run(3000);
          s.succeed(s.second.register(ALICE, B));
          sibling(s, A).losePower();
          s.run(3000);
          s.network.rejoin();
          if (forgotten) {
            sibling(s, B).restart();
          }
          s.run(1500);
          replaceMachine(s, B);
          s.node(A).start();
          assertWaits(s);
        });
  }

  @Test
  void norDoesAnOldImageThatASiblingKnowsBetterThan() {
    bootAnOldImage(s -> s.node(B).losePower());
  }

  @Test
  void norOneWhoseSiblingHasRebootedToo() {
    bootAnOldImage(s -> {
      s.cluster.nodes(B).forEach(Host::losePower);
      sibling(s, B).start();
    });
  }

  @Test
  void soASitesPowerCutBesideASilentNodeWaitsUntilItIsWaived() {
    tell(
        2,
        QUICK,
        s -> {
          moveBesideDeadC(s);
          sibling(s, A).kill();
          s.run(1000);
          s.cluster.nodes(B).forEach(Host::losePower);
          s.cluster.nodes(B).forEach(Host::start);
          s.run(4000);
          assertThat(s.cluster.awaitsItsLostDisk(B)).as("the alarm").isTrue();
          s.waiveAnyLostDisk(B);
          s.run(4000);
          assertThat(s.succeed(s.query(B)).value()).isEqualTo(s.second.number());
        });
  }

  /** The sibling stops hearing the others at some moment of the stand-in's start. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400})
  void norOneWhoseSiblingWasCutOffAsTheStandInBegan(int afterMillis) {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, B));
          List<Disk.Copy> image = s.node(B).copyDisks();
          s.node(A).kill();
          awaitCount(s, "replicas_rebuilt_total");
          s.run(afterMillis);
          s.runUpTo(100);
          s.cutOff(sibling(s, B));
          s.run(3000);
          boolean moved = s.await(s.second.register(ALICE, B)).succeeded();
          sibling(s, A).losePower();
          s.node(B).losePower();
          s.restore(B, image);
          s.network.rejoin();
          s.node(A).start();
          s.run(4000);
          Reply route = s.await(s.query(B));
          assertThat(moved && route.succeeded()).as("a route from the old image").isFalse();
          s.assertRegisteredAt(moved ? s.second : s.first);
        });
  }

  /** The two that are dropped have the change, and could go on together. */
  @Test
  void itIsNotCopiedOnceItsStandInAndTheirSourceAreDroppedFromTheFile() {
    tell(
        2,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, B));
          suspendC(s);
          s.node(A).kill();
          awaitGrant(s);
          s.run(40);
          s.cutOff(sibling(s, B));
          s.run(3000);
          s.succeed(s.second.register(ALICE, B));
          List<NodeHost> dropped = List.of(sibling(s, A), s.node(B));
          dropped.forEach(Host::losePower);
          Topology file = s.cluster.topology();
          for (NodeHost node : dropped) {
            for (NodeHost misled : List.of(s.node(A), sibling(s, B))) {
              misled.start();
              misled.reconfigure(Cluster.withLeaving(file, node));
              misled.reconfigure(Cluster.without(file, node));
            }
            file = Cluster.without(file, node);
          }
          s.network.rejoin();
          s.run(6000);
          s.assertFails(s.query(B));
          s.copyFileOut();
          s.assertRegisteredAt(s.second);
        });
  }

  private static void bootAnOldImage(Consumer<Story> cutPower) {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.succeed(s.first.register(ALICE, B));
          List<Disk.Copy> image = s.node(B).copyDisks();
          s.node(A).kill();
          s.run(6000);
          s.succeed(s.second.register(ALICE, B));
          sibling(s, A).kill();
          cutPower.accept(s);
          s.restore(B, image);
          s.run(1000);
          s.node(A).start();
          assertWaits(s);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaiverDoesNotStopTheNodeWithTheStandby(boolean restarts) {
    tell(
        2,
        STANDBYS,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.run(1000);
          loseForGood(s.node(C));
          s.reboot(A);
          s.run(2000);
          s.operator.waive(A, C, _ -> true);
          awaitCount(s, "replicas_rebuilt_total");
          if (restarts) {
            s.runUpTo(50);
            sibling(s, C).restart();
          }
          s.run(15_000);
          assertThat(sibling(s, C).isUp()).isTrue();
          s.seqFrom(C);
        });
  }

  @Test
  void anHeirIsKeptIfItsSenderIsGivenUpInTheLastInstantOfAHandOver() {
    tell(
        2,
        QUICK,
        s -> {
          moveBesideDeadC(s);
          s.node(A).setDrained(true);
          s.world.runUntil(() -> s.node(A).storedLogs().isEmpty(), 5 * SECOND);
          s.cutOff(s.node(A));
          awaitCount(s, "replicas_rebuilt_total");
          assertThat(sibling(s, A).storedLogs()).anyMatch(log -> log.last().index() > 0);
          s.node(A).setDrained(false);
        });
  }

  @Test
  void aPowerCutInAMoveCountsAsNoLostDisk() {
    tell(
        2,
        QUICK,
        s -> {
          s.cluster.markLeaving(s.node(A));
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          awaitCount(s, "replicas_dropped_total");
          s.runUpTo(50);
          s.cluster.nodes().forEach(Host::losePower);
          s.heal();
          assertThat(s.replica(B).epoch()).as("a loss's jump").isLessThan(1024);
        });
  }

  @Test
  void aPowerCutInAPromotionNeedsNoWaiverOnceBothNodesAreBack() {
    tell(
        2,
        STANDBYS,
        s -> {
          moveBesideDeadC(s);
          s.node(A).losePower();
          awaitCount(s, "standbys_promoted_total");
          s.runUpTo(300);
          sibling(s, A).losePower();
          sibling(s, A).start();
          s.run(2000);
          s.node(A).start();
          s.run(3000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.second.number());
        });
  }

  /** Whichever of the two nodes ends up with the partition. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 120, 240})
  void itsSiteAuthenticatesIfItIsCutOffSoonAfterTheNodeWakes(int millis) {
    tell(
        2,
        STANDBYS,
        s -> {
          wakeDuringAPromotion(s);
          s.run(millis);
          s.runUpTo(30);
          assertThatItsSiteAuthenticatesAlone(s);
        });
  }

  @Test
  void itsSiteAuthenticatesIfItIsCutOffAsTheNodeWakes() {
    tell(
        2,
        STANDBYS,
        s -> {
          moveBesideDeadC(s);
          // The node must have the longer log, and say so before the stand-in has an owner.
          s.stall(s.node(A), sibling(s, A));
          s.succeed(s.first.register(ALICE, B));
          s.node(A).pause();
          awaitGrant(s);
          s.stall(s.node(B), sibling(s, A));
          s.node(A).resume();
          awaitCount(s, "retirees_returned_total");
          assertThatItsSiteAuthenticatesAlone(s);
        });
  }

  private static void assertThatItsSiteAuthenticatesAlone(Story s) {
    s.network.isolate(A);
    s.run(20_000);
    assertThat(s.await(s.second.fetch(ALICE, A, 1)).succeeded())
        .as("a vector in the split")
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0",
    "true, 80",
    "true, 160",
    "true, 240",
    "false, 0",
    "false, 100",
    "false, 200",
    "false, 300"
  })
  void soItDoesWheneverTheSplitComesAndRepeatsNoSqn(boolean standbys, int afterMillis) {
    tell(
        2,
        standbys ? STANDBYS : QUICK,
        s -> {
          s.seqFrom(A);
          moveBesideDeadC(s);
          s.node(A).pause();
          awaitGrant(s);
          s.run(afterMillis);
          s.node(A).resume();
          s.runUpTo(300);
          s.network.isolate(A);
          s.run(4000);
          s.seqFrom(A);
          s.heal();
          s.seqFrom(A);
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  void noLossIsReportedIfTheOtherSiteRebootsAsTheNodeWakes() {
    tell(
        2,
        STANDBYS,
        s -> {
          wakeDuringAPromotion(s);
          s.cluster.nodes(B).forEach(Host::losePower);
          s.run(1000);
          s.cluster.nodes(B).forEach(Host::start);
          s.run(10_000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.second.number());
          assertThat(s.cluster.total("replicas_after_loss"))
              .as("replicas that report a loss")
              .isZero();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "300, 150, 8000",
    "0, 300, 8000",
    "150, 300, 8000",
    "300, 600, 8000",
    "300, 300, 2500",
    "200, 300, 1000"
  })
  void norIfThatRebootPromotesAStandbyToo(int wakeMillis, int cutMillis, int offMillis) {
    tell(
        2,
        STANDBYS,
        s -> {
          moveBesideDeadC(s);
          s.node(A).pause();
          awaitCount(s, "standbys_promoted_total");
          s.run(wakeMillis);
          s.node(A).resume();
          s.runUpTo(cutMillis);
          s.node(B).losePower();
          s.run(offMillis);
          s.node(B).start();
          s.run(10_000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.second.number());
          assertThat(s.cluster.total("replicas_after_loss"))
              .as("replicas that report a loss")
              .isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifTheNodeComesLaterALossIsReportedOnlyForAnEmptyDisk(boolean emptied) {
    tell(
        2,
        STANDBYS,
        s -> {
          moveBesideDeadC(s);
          s.node(A).losePower();
          awaitGrant(s);
          s.reboot(B);
          s.run(3000);
          if (emptied) {
            s.wipe(A);
          }
          s.node(A).start();
          s.assertRegisteredAt(s.second);
          assertThat(s.replica(B).epoch() >= 1024).as("a loss's jump").isEqualTo(emptied);
        });
  }

  private static void wakeDuringAPromotion(Story s) {
    moveBesideDeadC(s);
    s.node(A).pause();
    awaitGrant(s);
    s.node(A).resume();
  }

  private static void moveBesideDeadC(Story s) {
    s.succeed(s.first.register(ALICE, B));
    suspendC(s);
    s.succeed(s.second.register(ALICE, B));
    s.run(500);
  }

  /** Site b has stored the stand-in's generation, and has sent it nothing yet. */
  private static void awaitGrant(Story s) {
    awaitCount(s, "recovery_from_one_site_total");
  }

  private static void awaitCount(Story s, String counter) {
    s.world.poll(() -> s.cluster.total(counter) > 0, 15 * SECOND);
    assertThat(s.cluster.total(counter)).as(counter).isPositive();
  }

  private static void replaceMachine(Story s, int site) {
    s.node(site).losePower();
    s.wipe(site);
  }

  private static void assertWaits(Story s) {
    s.run(4000);
    s.assertFails(s.query(B));
    assertThat(s.replica(B).awaitedSites()).as("the alarm").isPositive();
    s.assertRegisteredAt(s.second);
  }
}
