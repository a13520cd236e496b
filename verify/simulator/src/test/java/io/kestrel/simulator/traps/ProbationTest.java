package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.HandOverTest.isEmpty;
import static io.kestrel.simulator.traps.HandOverTest.serveUntil;
import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Mme;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slow node or a far site gives up its work, and gets it back. */
class ProbationTest {
  @ParameterizedTest
  @ValueSource(ints = {500, 1500})
  void aNodeWithLongStallsHandsItsPartitionsOver(int stallMillis) {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          for (long at = 0; at < 27_000; at += 3L * stallMillis) {
            s.world.after(at * MS, s.node(A)::pause);
            s.world.after((at + stallMillis) * MS, s.node(A)::resume);
          }
          s.run(30_000);
          assertThat(s.node(A).status().getFirst().replicas()).as("its replicas").isEmpty();
        });
  }

  /** Two pauses are forgiven, and the third can come late. So the time counts from that one. */
  @ParameterizedTest
  @ValueSource(ints = {500, 1500})
  void soDoesOneWhoseStallsComeAtRandom(int meanMillis) {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.node(A).setStalls(meanMillis * MS);
          for (int pauses = 0, stillMillis = 0; pauses < 3; s.run(10)) {
            stillMillis = s.node(A).process().isPaused() ? stillMillis + 10 : 0;
            pauses += stillMillis == 210 ? 1 : 0;
          }
          s.run(30_000);
          assertThat(s.node(A).status().getFirst().replicas()).as("its replicas").isEmpty();
        });
  }

  @ParameterizedTest
  @CsvSource({"10, false", "10, true", "50, false", "50, true"})
  void aSlowNodeGivesItsWorkUpAndTakesItBackAndNoRequestFails(int burst, boolean besideADeadSite) {
    Story.tellOfHosts(
        2,
        QUICK,
        s -> {
          if (besideADeadSite) {
            suspendC(s);
          }
          s.node(A).setStalls(burst * MS);
          if (!besideADeadSite) {
            serveUntil(s, () -> s.replica(C).owner() == B);
            assertThat(peersOf(s, A)).as("ownership goes first").isPositive();
          }
          serveUntil(s, () -> peersOf(s, A) == 0);
          serveUntil(s, () -> isEmpty(s.node(A)));

          s.node(A).setStalls(0);
          s.run(25_000);
          assertThat(isEmpty(s.node(A))).isTrue();
          assertThat(peersOf(s, A)).isZero();
          serveUntil(s, () -> isEmpty(sibling(s, A)) && s.replica(B).owner() == A);
          assertThat(peersOf(s, A)).isPositive();
          assertThat(s.cluster.total("replicas_rebuilt_total")).isZero();
        });
  }

  @Test
  void aSitesOnlyNodeGivesUpOwnershipAloneAndEachRelapseDoublesItsProbation() {
    tell(s -> {
      for (int seconds : List.of(6, 12, 24)) {
        s.node(A).setStalls(20 * MS);
        serveUntil(s, () -> s.replica(C).owner() == B);
        s.node(A).setStalls(0);
        s.run(seconds * 1000L);
        assertThat(s.cluster.hasProbation()).isTrue();
        s.run(5000);
        assertThat(s.cluster.hasProbation()).isFalse();
        await(s, () -> s.replica(C).owner() == A);
      }
      assertThat(evictions(s)).isZero();
    });
  }

  @Test
  void nodesThatAllTurnSlowGiveNothingUp() {
    tell(
        2,
        QUICK,
        s -> {
          s.cluster.nodes().forEach(node -> node.setStalls(10 * MS));
          s.run(12_000);
          s.cluster.nodes().forEach(node -> node.setStalls(0));
          s.run(5000);
          assertThat(s.cluster.total("probations_as_slow_total")).isZero();
        });
  }

  @Test
  void norDoesANodeThatIsCatchingUpAfterItsStart() {
    var narrow =
        new Tuning(
            QUICK.windowSeqs(),
            QUICK.ceilingEpochs(),
            10_000,
            8,
            QUICK.minLogBytes(),
            QUICK.maxLogBytes(),
            QUICK.settleNanos(),
            600 * SECOND);
    tell(
        1,
        narrow,
        s -> {
          s.node(C).kill();
          for (int round = 0; round < 400; round++) {
            s.succeed(s.first.register(ALICE, A));
          }
          s.node(C).restart();
          s.node(C).setStalls(20 * MS);
          await(s, s.cluster::isServing);
          s.node(C).setStalls(0);
          s.run(9000);
          assertThat(s.cluster.total("probations_as_slow_total")).isZero();
        });
  }

  @Test
  void norDoesANodeThatWasPaused() {
    tell(s -> {
      s.node(A).pause();
      s.run(9000);
      s.node(A).resume();
      s.run(9000);
      assertThat(s.cluster.total("probations_as_slow_total")).isZero();
    });
  }

  @ParameterizedTest
  @ValueSource(strings = {"slow", "full", "dead", "drained"})
  void nobodyIsEvictedWhileOneSiblingIs(String ailment) {
    Story.tellOfHosts(
        3,
        QUICK,
        s -> {
          NodeHost other = sibling(s, A);
          afflict(other, ailment);
          s.node(A).setStalls(20 * MS);
          s.run(14_000);
          assertThat(s.replica(C).owner()).isEqualTo(B);
          assertThat(evictions(s)).isZero();
          other.setDrained(false);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"dead", "drained"})
  void anEvictionEndsWhenTheSiblingIs(String ailment) {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          sibling(s, A).setStalls(20 * MS);
          await(s, () -> s.cluster.total("drained") > 0);
          s.succeed(s.second.register(ALICE, A));
          afflict(s.node(A), ailment);
          s.run(8000);
          assertThat(isEmpty(sibling(s, A))).isFalse();
          assertThat(s.succeed(s.query(B)).value()).isEqualTo(s.second.number());
          s.node(A).setDrained(false);
        });
  }

  @Test
  void slownessThatMovesOnTakesTheEvictionWithIt() {
    tell(
        2,
        QUICK,
        s -> {
          evict(s, s.node(A));
          s.node(A).setStalls(0);
          sibling(s, A).setStalls(20 * MS);
          serveUntil(s, () -> isEmpty(sibling(s, A)));
          serveUntil(s, () -> evictions(s) == 2);
        });
  }

  @Test
  void aSlowNodeStillTakesOverAndAuthenticatesInASplit() {
    tell(s -> {
      s.node(A).setStalls(20 * MS);
      await(s, () -> s.replica(C).owner() == B);
      s.node(C).kill();
      s.operator.call(B, new Maintenance.Drain(0, B, true));
      serveUntil(s, () -> s.replica(B).owner() == A);
      s.network.isolate(A);
      s.run(2000);
      s.seqFrom(A);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSplitOrATakeoverInMidEvictionLosesNothing(boolean split) {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).setStalls(20 * MS);
          await(s, () -> s.cluster.total("drained") > 0);
          s.succeed(s.second.register(ALICE, B));
          s.runUpTo(600);
          if (split) {
            s.network.isolate(A);
          } else {
            s.cluster.nodes(B).forEach(Host::kill);
          }
          s.run(9000);
          assertThat(s.succeed(s.query(C)).value()).isEqualTo(s.second.number());
          s.seqFrom(A);
          s.node(A).restart();
        });
  }

  @Test
  void aNodeThatCrawlsTooSlowlyToBeHeardStillSendsItsMmesAway() {
    Story.tellOfHosts(
        2,
        QUICK,
        s -> {
          List<Host> machine =
              s.cluster.hosts(A).stream().filter(host -> host.id() == s.node(A).id()).toList();
          for (int i = 0; i < 30; i++) {
            machine.forEach(Host::pause);
            s.run(300);
            machine.forEach(Host::resume);
            s.run(30);
          }
          assertThat(peersOf(s, A)).isZero();
          s.succeed(s.first.authenticate(ALICE, A, 1));
        });
  }

  @Test
  void aNodeThatIsLateWhileItTakesItsPartitionBackIsExcused() {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).setDrained(true);
          s.run(10_000);
          s.node(A).setStalls(20 * MS);
          s.run(3000);
          s.node(A).setDrained(false);
          s.run(2000);
          s.node(A).setStalls(0);
          s.run(10_000);
          assertThat(s.cluster.total("probations_as_slow_total")).isZero();
        });
  }

  @Test
  void anMmeKeepsItsLastAgent() {
    Story.tellOfHosts(
        2,
        QUICK,
        s -> {
          s.cluster.agents().stream()
              .filter(one -> one.site() == C || one.id() > 1)
              .forEach(Host::kill);
          List<NodeHost> hosts =
              List.of(s.cluster.nodes(A).getFirst(), s.cluster.nodes(B).getFirst());
          hosts.forEach(host -> host.setDrained(true));
          for (int i = 0; i < 300; i++) {
            s.run(10);
            assertThat(Stream.of(A, B).flatMap(site -> s.first.port().sockets(site).stream()))
                .isNotEmpty();
          }
          hosts.forEach(host -> host.setDrained(false));
        });
  }

  @Test
  void probationBeginsOnlyOnceAnUpgradeIsFinalized() {
    Story.tellOfAnUpgrade(
        1,
        QUICK,
        s -> {
          s.node(A).setStalls(20 * MS);
          for (int site : List.of(A, B, C)) {
            s.cluster.hosts(site).forEach(host -> host.install(Release.CURRENT));
            s.cluster.hosts(site).forEach(Host::restart);
            s.run(4000);
          }
          assertThat(s.cluster.total("probation_step")).isZero();
          s.agent(B).administer((client, _) -> client.raiseLevel(Level.LATEST), _ -> {});
          serveUntil(s, () -> s.cluster.total("probation_step") > 0 && s.replica(C).owner() == B);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300, 380})
  void aFarSiteNoLongerMakesTheOthersLate(int roundTrip) {
    tell(s -> {
      s.network.setDetour(A, (roundTrip - 58) * MS / 2);
      s.run(8000);
      for (int site : List.of(B, C)) {
        assertThat(s.millisOf(s.first.register(ALICE, site))).isLessThan(100);
      }
      s.succeed(s.first.register(ALICE, A));
      s.network.setDetour(A, 0);
      serveUntil(s, () -> s.replica(C).owner() == A);
    });
  }

  @Test
  void noSiteIsFarIfAllAre() {
    tell(s -> {
      List.of(A, B).forEach(site -> s.network.setDetour(site, 100 * MS));
      s.run(8000);
      List.of(A, B).forEach(site -> s.network.setDetour(site, 0));
      s.run(4000);
      assertThat(s.cluster.total("probations_as_far_total")).isZero();
    });
  }

  private static void afflict(NodeHost node, String ailment) {
    switch (ailment) {
      case "slow" -> node.setStalls(20 * MS);
      case "full" -> node.setRoom(false);
      case "dead" -> node.kill();
      default -> node.setDrained(true);
    }
  }

  private static void evict(Story s, NodeHost node) {
    node.setStalls(20 * MS);
    await(s, () -> isEmpty(node));
    s.run(1000);
  }

  private static void await(Story s, BooleanSupplier condition) {
    assertThat(s.world.poll(condition, 20 * SECOND)).isTrue();
  }

  private static long evictions(Story s) {
    return s.cluster.total("evictions_total");
  }

  /** The MMEs that are connected to the agent of the partition's home. */
  private static long peersOf(Story s, int site) {
    String agent = s.node(site).toString().replace("node", "agent");
    return s.clients.mmes().stream()
        .map(Mme::port)
        .flatMap(port -> port.sockets(site).stream())
        .filter(socket -> socket.peer().owner().toString().equals(agent))
        .count();
  }
}
