package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node whose disk or thread mostly stands still is replaced as a lost one is. */
class SickHostTest {
  /** The usual waits for a silent node. Only a dead site is suspended sooner. */
  private static final Tuning PLAIN = Tuning.DEFAULT.waiting(12 * SECOND, Patience.DEFAULT);

  private static final Tuning STANDBYS =
      PLAIN.waiting(12 * SECOND, Patience.DEFAULT.withStandbys(Timings.DEFAULT));

  private static final String SECOND_STALL = "It can withdraw only when its second stall has ended";

  enum Sickness {
    HUNG_DISK(0, 0, 0),
    CRAWLING_DISK(700, 0, 0),
    SHORT_STALLS(0, 300, 30),
    LONG_STALLS(0, 4000, 1000);

    private final long flushMillis;
    private final long stillMillis;
    private final long runMillis;

    Sickness(long flushMillis, long stillMillis, long runMillis) {
      this.flushMillis = flushMillis;
      this.stillMillis = stillMillis;
      this.runMillis = runMillis;
    }

    /** Returns what cures the nodes. */
    Runnable strike(Story s, List<NodeHost> nodes) {
      boolean[] cured = {false};
      nodes.forEach(node -> node.setSlow(flushMillis * MS));
      nodes.forEach(node -> node.setHung(this == HUNG_DISK));
      if (stillMillis > 0) {
        stall(s, nodes, cured);
      }
      s.first.register(ALICE, B); // An idle disk shows nothing.
      return () -> {
        cured[0] = true;
        nodes.forEach(node -> node.setSlow(0));
        nodes.forEach(node -> node.setHung(false));
      };
    }

    private void stall(Story s, List<NodeHost> nodes, boolean[] cured) {
      if (!cured[0]) {
        nodes.forEach(Host::pause);
        s.world.after(stillMillis * MS, () -> nodes.forEach(Host::resume));
        s.world.after((stillMillis + runMillis) * MS, () -> stall(s, nodes, cured));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "HUNG_DISK, false, true", "HUNG_DISK, true, true", "HUNG_DISK, false, false",
    "CRAWLING_DISK, false, true", "CRAWLING_DISK, true, true", "CRAWLING_DISK, true, false",
    "SHORT_STALLS, false, true", "SHORT_STALLS, true, true", "SHORT_STALLS, false, false",
    "LONG_STALLS, true, true"
  })
  void itsSiblingServesWithinTenSeconds(Sickness sickness, boolean standbys, boolean siteIsDead) {
    assertItIsReplaced(10_000, sickness, standbys, siteIsDead);
  }

  @Test
  @ExpectedToFail(value = SECOND_STALL, withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the sibling serves]")
  void soItDoesAfterLongStallsWithoutStandbys() {
    assertItIsReplaced(10_000, Sickness.LONG_STALLS, false, true);
  }

  @Test
  @ExpectedToFail(value = SECOND_STALL, withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the sibling serves]")
  void andAfterLongStallsWhileAllSitesLive() {
    assertItIsReplaced(10_000, Sickness.LONG_STALLS, true, false);
  }

  /** Until its second long stall it has only paused once, which must evict nobody. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, false"})
  void afterThoseItServesWithinEleven(boolean standbys, boolean siteIsDead) {
    assertItIsReplaced(11_000, Sickness.LONG_STALLS, standbys, siteIsDead);
  }

  private static void assertItIsReplaced(
      long millis, Sickness sickness, boolean standbys, boolean siteIsDead) {
    tellWarm(
        standbys ? STANDBYS : PLAIN,
        s -> {
          if (siteIsDead) {
            suspendC(s);
          }
          Runnable cure = sickness.strike(s, List.of(s.node(A)));
          s.run(millis);
          assertThat(serves(sibling(s, A))).as("the sibling serves").isTrue();
          s.succeed(s.second.register(ALICE, A));
          s.seqFrom(A);
          s.run(12_000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.second.number());
          assertThat(s.cluster.total("replicas_rebuilt_total")).as("rebuilds").isOne();
          assertThat(s.node(A).status().getFirst().replicas()).as("its replicas").isEmpty();
          cure.run();
          s.assertServedOnlyBy(s.second);
        });
  }

  @Test
  void allShardsOfANodeFollowOneWhoseDiskHangs() {
    Story.tellOfHosts(
        3,
        PLAIN,
        s -> {
          suspendC(s);
          s.node(A).disks().getFirst().setHung(true);
          s.first.register(ALICE, B);
          s.run(10_000);
          s.succeed(s.second.register(ALICE, A));
          assertThat(withdrawals(s)).isEqualTo(2);
        });
  }

  @Test
  void itComesBackOnceWellAndWaitsTwiceAsLongAfterARelapse() {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          for (long probationMillis : List.of(30_000, 60_000)) {
            Runnable cure = Sickness.CRAWLING_DISK.strike(s, List.of(s.node(A)));
            s.run(10_000);
            cure.run();
            s.run(probationMillis);
            assertThat(serves(sibling(s, A))).as("the sibling still serves").isTrue();
            s.run(15_000);
            assertThat(serves(s.node(A))).as("the node serves again").isTrue();
          }
          assertThat(withdrawals(s)).isEqualTo(2);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aWholeSiteThatIsSickEvictsNobody(Sickness sickness) {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          Runnable cure = sickness.strike(s, s.cluster.nodes(A));
          s.run(15_000);
          assertThat(s.cluster.total("sick")).isZero();
          cure.run();
          s.heal();
          assertThat(withdrawals(s)).isZero();
        });
  }

  @Test
  void norDoesOneWhoseHostsRecoverAFewSecondsApart() {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          Runnable cure = Sickness.CRAWLING_DISK.strike(s, s.cluster.nodes(A));
          s.run(10_000);
          sibling(s, A).setSlow(0);
          s.run(4000);
          cure.run();
          s.run(10_000);
          assertThat(withdrawals(s)).isZero();
        });
  }

  @Test
  void onePauseEvictsNobody() {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          s.node(A).pause();
          s.run(10_000);
          s.node(A).resume();
          s.run(10_000);
          assertThat(withdrawals(s)).isZero();
        });
  }

  @Test
  void norDoesAStartOnACrowdedDisk() {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          s.node(A).restart();
          Runnable cure = Sickness.CRAWLING_DISK.strike(s, List.of(s.node(A)));
          s.run(8000);
          cure.run();
          s.run(10_000);
          assertThat(withdrawals(s)).isZero();
        });
  }

  /** Nobody could rebuild the partition, and a crawling disk is better than none. */
  @Test
  void aNodeStaysWhileOneOfTheOnlyOtherSiteIsSilent() {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          sibling(s, B).kill();
          s.run(2000);
          Sickness.CRAWLING_DISK.strike(s, List.of(s.node(A)));
          s.run(15_000);
          assertThat(withdrawals(s)).isZero();
        });
  }

  @Test
  void aNodeStaysIfItsSiblingHasNoRoom() {
    tellWarm(
        PLAIN,
        s -> {
          suspendC(s);
          sibling(s, A).setRoom(false);
          Sickness.CRAWLING_DISK.strike(s, List.of(s.node(A)));
          s.run(15_000);
          assertThat(withdrawals(s)).isZero();
          sibling(s, A).setRoom(true);
          s.run(1000); // It withdraws now, and the ending must know that to wait for its return.
          assertThat(withdrawals(s)).isPositive();
        });
  }

  @Test
  void aNodeReturnsIfItsSiblingDiesAsItWithdraws() {
    tellWarm(
        PLAIN,
        s -> {
          withdraw(s);
          sibling(s, A).kill();
          s.run(5000);
          assertThat(s.cluster.total("sick")).isZero();
          s.seqFrom(A);
        });
  }

  @Test
  void aNodeReturnsAndAuthenticatesIfItsSiteIsCutOffAsItWithdraws() {
    tellWarm(
        PLAIN,
        s -> {
          withdraw(s);
          s.cutOff(s.cluster.hosts(A).toArray(Host[]::new));
          s.run(2000);
          s.outwaitItsDials();
          s.run(700);
          s.seqFrom(A);
        });
  }

  /** The others wait for it no longer, though it was current a moment ago. */
  @Test
  void aNodeThatRestartsJustAfterItWithdrewUsesNoReplacedKeys() {
    tellWarm(
        PLAIN,
        s -> {
          withdraw(s);
          s.run(100);
          sibling(s, A).kill();
          s.node(A).setSlow(0);
          s.run(900);
          s.node(A).kill();
          s.succeed(s.operator.delete(ALICE, B));
          s.node(A).start();
          s.cutOff(s.node(A), s.agent(A));
          s.run(1000);
          Reply air = s.first.fetch(ALICE, A, 1);
          s.run(500);
          s.network.rejoin();
          s.assertFails(air);
          s.heal();
          s.succeed(s.operator.create(ALICE, B));
        });
  }

  @Test
  void sickNodesAtBothLiveSitesAreReplacedInTurn() {
    Story.tellThrice(
        2,
        2,
        PLAIN,
        s -> {
          suspendC(s);
          for (NodeHost node : List.of(s.node(A), sibling(s, B))) {
            node.setSlow(700 * MS);
            node.rotateKey(); // It writes.
          }
          s.run(40_000);
          assertThat(s.cluster.total("replicas_standing_in")).isEqualTo(2);
          s.succeed(s.first.register(ALICE, A));
        });
  }

  @Test
  void nobodyWithdrawsBeforeAnUpgradeIsFinalized() {
    Story.tellAt(
        Story.AT_LEVEL_8,
        2,
        PLAIN,
        s -> {
          suspendC(s);
          Sickness.CRAWLING_DISK.strike(s, List.of(s.node(A)));
          s.run(10_000);
          assertThat(withdrawals(s)).isZero();
        });
  }

  /** The start, and the standbys' copying, are over. */
  private static void tellWarm(Tuning tuning, Consumer<Story> plot) {
    Story.tellThrice(
        1,
        2,
        tuning,
        s -> {
          s.run(11_000);
          plot.accept(s);
        });
  }

  private static void suspendC(Story s) {
    s.cluster.nodes(C).forEach(Host::kill);
    s.run(13_000);
    assertThat(s.replica(B).suspendedSites()).isEqualTo(1 << C);
  }

  private static void withdraw(Story s) {
    Sickness.CRAWLING_DISK.strike(s, List.of(s.node(A)));
    for (int millis = 0; withdrawals(s) == 0; millis += 5) {
      assertThat(millis).as("the time until it withdraws").isLessThan(10_000);
      s.run(5);
    }
  }

  private static boolean serves(NodeHost node) {
    return node.status().stream()
        .flatMap(shard -> shard.replicas().stream())
        .anyMatch(replica -> replica.readiness() == Readiness.SERVING);
  }

  private static long withdrawals(Story s) {
    return s.cluster.total("withdrawals_total");
  }
}
