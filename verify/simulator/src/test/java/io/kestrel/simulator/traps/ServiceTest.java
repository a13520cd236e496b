package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What callers get meanwhile. The times are simulated, so they count trips and timers alone. */
class ServiceTest {
  @Test
  void fromEverySiteAnAirTakesNoTripAndAnUpdateOrQueryOne() {
    tell(s -> {
      for (int site : List.of(A, B, C)) {
        s.seqFrom(site);
        assertThat(s.millisOf(s.first.fetch(ALICE, site, 2))).isLessThan(5);
        assertThat(s.millisOf(s.first.register(ALICE, site))).isBetween(56L, 75L);
        s.run(100);
        assertThat(s.millisOf(s.query(site))).isBetween(56L, 75L);
      }
    });
  }

  @Test
  void registrationResumesWithinASecondOfTheOwnersDeath() {
    tell(s -> {
      s.runUpTo(50);
      s.cluster.hosts(A).forEach(Host::losePower);
      assertThat(s.millisOf(s.first.register(ALICE, s.world.between(B, C)))).isLessThan(1000);
    });
  }

  @Test
  void aSiteThatIsCutOffRefusesUpdatesAndAuthenticatesEvenAfterARestart() {
    tell(s -> {
      s.network.isolate(A);
      s.run(700);
      assertThat(s.await(s.first.register(ALICE, A)).outcome()).isEqualTo(Outcome.REFUSED);
      long before = s.seqFrom(A);
      s.restart(A);
      assertThat(s.seqFrom(A)).isGreaterThan(before);
    });
  }

  @Test
  void aSiteThatHearsButIsNotHeardRefusesAsQuickly() {
    tell(s -> {
      s.network.cutOneWay(A, B);
      s.network.cutOneWay(A, C);
      s.run(700);
      Reply update = s.await(s.first.register(ALICE, A));
      assertThat(update.outcome()).isEqualTo(Outcome.REFUSED);
    });
  }

  @Test
  void aStallInsideASiteThatIsCutOffOnlyDelaysAnAir() {
    tell(s -> {
      s.seqFrom(A);
      s.network.isolate(A);
      s.run(700);
      s.stall(s.node(A), s.agent(A));
      Reply early = s.first.fetch(ALICE, A, 1);
      s.run(300);
      Reply late = s.first.fetch(ALICE, A, 1);
      s.run(400);
      s.heal();
      s.succeed(early);
      s.succeed(late);
    });
  }

  @Test
  void anOwnersSlowDiskHoldsNoRegistrationForASecond() {
    tell(s -> {
      s.runUpTo(50);
      s.node(A).setSlow(SECOND);
      assertThat(s.millisOf(s.first.register(ALICE, s.world.between(A, C)))).isLessThan(1000);
      s.node(A).setSlow(0);
    });
  }

  @Test
  void aSiteWithASlowDiskAuthenticatesANewSubscriber() {
    tell(s -> {
      s.succeed(s.operator.delete(ALICE, B));
      s.node(A).setSlow(4 * SECOND);
      s.second.register(ALICE, B);
      s.run(1000);
      s.succeed(s.operator.create(ALICE, B));
      assertThat(s.millisOf(s.first.fetch(ALICE, A, 1))).isLessThan(200);
      s.heal();
    });
  }

  @Test
  void anAirThatWaitsForTheLogWhenTheDiskStallsGoesElsewhere() {
    tell(s -> {
      s.succeed(s.operator.delete(ALICE, B));
      s.node(C).setSlow(4 * SECOND);
      s.succeed(s.operator.create(ALICE, B));
      // Some arrive just before the stall is noticed.
      List<Reply> fetches = new ArrayList<>();
      for (int millis = 0; millis < 500; millis += 10) {
        fetches.add(s.first.fetch(ALICE, C, 1));
        s.run(10);
      }
      fetches.forEach(s::succeed);
      s.heal();
    });
  }

  @Test
  void airsDoNotPileUpBehindALaneThatCannotOpen() {
    tell(s -> {
      s.restart(C);
      s.run(2000);
      s.node(C).setSlow(10 * SECOND);
      List<Reply> fetches = new ArrayList<>();
      for (int millis = 0; millis < 5000; millis++) {
        fetches.add(s.first.fetch(ALICE, C, 1));
        s.run(1);
      }
      fetches.forEach(s::succeed);
      s.node(C).setSlow(0);
      s.run(11_000);
    });
  }

  @Test
  void aLaneOpensForALaterSplitWhileItsAirsGoElsewhere() {
    tell(s -> {
      s.restart(C);
      s.run(2000);
      s.node(C).setSlow(4 * SECOND);
      s.succeed(s.first.register(ALICE, A));
      s.run(1000);
      for (int millis = 0; millis < 15_000; millis += 200) {
        s.first.fetch(ALICE, C, 1);
        s.second.register(ALICE, A);
        s.run(200);
      }
      s.network.isolate(C);
      s.run(700);
      s.succeed(s.first.fetch(ALICE, C, 1));
      s.node(C).setSlow(0);
      s.run(5000);
    });
  }

  @Test
  void twoSlowDisksStillElectAnOwner() {
    tellWithTwoSlowDisks(s -> {
      for (int round = 0; round < 20; round++) {
        s.first.register(ALICE, C);
        s.run(250);
      }
      assertThat(s.replica(C).owner()).isEqualTo(C);
      s.succeed(s.query(C));
    });
  }

  @Test
  void aBusyOwnerKeepsItsTermWhileBothFollowersFlushSlowly() {
    tellWithTwoSlowDisks(s -> {
      long term = 0;
      for (int round = 0; round < 600; round++) {
        s.operator.call(C, new Maintenance.Forget(0, 1));
        s.run(20);
        term = round == 300 ? s.replica(C).term() : term;
      }
      assertThat(s.replica(C).term()).isEqualTo(term);
      assertThat(s.replica(C).owner()).isEqualTo(C);
    });
  }

  @Test
  void oneCutLinkRefusesNobody() {
    tell(s -> {
      s.network.cut(A, B);
      s.run(1000);
      for (int site : List.of(A, B, C)) {
        s.succeed(s.first.register(ALICE, site));
      }
    });
  }

  @Test
  void oneCutLinkHoldsUpNoRecovery() {
    tell(s -> {
      s.network.cut(A, B);
      s.run(1000);
      for (int site : List.of(A, B)) {
        s.wipe(site);
        s.run(200);
        for (int i = 0; i < 10; i++) {
          s.succeed(s.second.fetch(ALICE, site, 1));
          s.succeed(s.first.register(ALICE, site));
          s.run(300);
        }
        s.world.poll(() -> s.cluster.hasRecovered(site), 5 * SECOND);
        assertThat(s.cluster.hasRecovered(site)).as("recovered").isTrue();
        s.run(500);
        s.seqFrom(site);
      }
    });
  }

  @Test
  void aRollingRestartOfTheNodesFailsNoRequest() {
    tell(s -> {
      for (NodeHost node : s.cluster.nodes()) {
        node.stop();
        assertServesUntil(s, () -> !node.isUp());
        node.start();
        assertServesUntil(s, s.cluster::isServing);
      }
    });
  }

  @Test
  void movingToAnotherNodeFailsNoRequest() {
    tell(ServiceTest::assertMovesAndServes);
  }

  @Test
  void theOnlySiteThatIsNotDrainedCanStillMove() {
    tell(s -> {
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, B, true)));
      s.succeed(s.operator.call(A, new Maintenance.Drain(0, C, true)));
      assertMovesAndServes(s);
    });
  }

  private static void assertMovesAndServes(Story s) {
    NodeHost old = s.node(A);
    s.cluster.markLeaving(old);
    s.cluster.addNode(A).start();
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
    assertServesUntil(
        s, () -> s.cluster.isServing() && old.status().getFirst().replicas().isEmpty());
  }

  private static void tellWithTwoSlowDisks(Consumer<Story> story) {
    tell(s -> {
      s.node(A).setSlow(800 * MS);
      s.node(B).setSlow(800 * MS);
      story.accept(s);
      s.heal();
    });
  }

  private static void assertServesUntil(Story s, BooleanSupplier done) {
    List<Reply> replies = new ArrayList<>();
    long endNanos = s.world.nowNanos() + 20 * SECOND;
    Reply update = s.first.register(ALICE, A);
    while (!done.getAsBoolean()) {
      assertThat(s.world.nowNanos()).isLessThan(endNanos);
      int site = s.world.between(A, C);
      replies.addAll(List.of(update, s.second.fetch(ALICE, site, 1), s.query(site)));
      update = update.hasEnded() ? s.first.register(ALICE, site) : update;
      s.run(10);
    }
    s.succeed(update);
    replies.forEach(s::succeed);
  }
}
