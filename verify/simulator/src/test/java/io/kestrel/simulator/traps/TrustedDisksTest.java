package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Second faults with and without the operator's word that no disk is an image. */
class TrustedDisksTest {
  private static final Tuning TRUSTING = Tuning.DEFAULT.trustingDisks(true);

  /** An owner keeps so few entries that a returning site gets the whole state. */
  private static final Tuning FORGETFUL =
      new Tuning(1 << 14, 16, 2, 32, 500, 500, SECOND, 60 * SECOND).trustingDisks(true);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSitesThatReturnFromAPowerCutServeOnlyIfTrusted(boolean trusts) {
    tell(
        1,
        Tuning.DEFAULT.trustingDisks(trusts),
        s -> {
          s.network.isolate(B);
          s.succeed(s.first.register(ALICE, A));
          long last = s.seqFrom(A);
          s.cluster.nodes().forEach(NodeHost::losePower);
          s.network.heal();
          s.node(A).start();
          s.node(B).start();
          s.run(4000);
          if (trusts) {
            assertThat(s.succeed(s.query(B)).value()).isEqualTo(s.first.number());
            assertThat(s.seqFrom(A)).isGreaterThan(last + 16L * TRUSTING.windowSeqs());
            s.succeed(s.second.register(ALICE, B));
          } else {
            s.assertFails(s.query(B));
            s.assertFails(s.first.fetch(ALICE, A, 1));
          }
          s.assertRegisteredAt(trusts ? s.second : s.first);
          assertThat(s.cluster.total("replicas_after_loss")).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHostThatRebootsAsASiteDiesServesOnlyIfTrusted(boolean trusts) {
    tell(
        1,
        Tuning.DEFAULT.trustingDisks(trusts),
        s -> {
          s.node(A).losePower();
          s.runUpTo(2000);
          s.reboot(B);
          s.run(4000);
          assertThat(s.await(s.first.register(ALICE, C)).succeeded()).isEqualTo(trusts);
        });
  }

  @Test
  void aPartitionThatWaitsForTheOperatorRefusesAtOnce() {
    tell(s -> {
      s.node(A).losePower();
      s.reboot(B);
      s.run(8000);
      for (int site : List.of(A, B, C)) {
        long startNanos = s.world.nowNanos();
        s.assertFails(s.first.register(ALICE, site));
        s.assertFails(s.query(site));
        assertThat(s.world.nowNanos() - startNanos).isLessThan(SECOND / 2);
      }
    });
  }

  @Test
  void aSiteThatDiesDuringTheRecoveryIsNotAwaited() {
    tell(
        1,
        TRUSTING,
        s -> {
          s.node(B).losePower();
          s.succeed(s.first.register(ALICE, A));
          s.node(B).start();
          s.runUpTo(600);
          s.cutOff(s.node(C));
          s.second.register(ALICE, A);
          s.runUpTo(200);
          s.node(A).losePower();
          s.network.rejoin();
          s.run(6000);
          // The first MME may be waiting for a CLR that went down with site a.
          s.succeed(s.clients.mmes().getFirst().register(ALICE, C));
        });
  }

  @Test
  void restartsDuringTheRecoveryKeepTheTrust() {
    tell(
        1,
        TRUSTING,
        s -> {
          s.cluster.nodes().forEach(NodeHost::losePower);
          s.node(A).start();
          s.run(1000);
          s.restart(A);
          s.node(B).start();
          s.runUpTo(2500);
          s.reboot(B);
          s.run(5000);
          s.succeed(s.first.register(ALICE, B));
        });
  }

  @Test
  void aNodeThatRebootsAtALoneSiteAuthenticates() {
    tell(
        1,
        TRUSTING,
        s -> {
          s.network.isolate(A);
          s.run(1000);
          long last = s.seqFrom(A);
          for (int reboots = 0; reboots < 3; reboots++) {
            s.reboot(A);
            s.outwaitItsDials();
            long next = s.seqFrom(A);
            assertThat(next).isGreaterThan(last);
            last = next;
          }
          s.heal();
          assertThat(s.seqFrom(A)).isGreaterThan(last);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseSiblingAnswers(boolean standbys) {
    tell(
        2,
        standbys
            ? TRUSTING.waiting(60 * SECOND, Patience.DEFAULT.withStandbys(Timings.DEFAULT))
            : TRUSTING,
        s -> {
          s.run(3000);
          s.network.isolate(A);
          long last = s.seqFrom(A);
          s.cluster.nodes(A).forEach(NodeHost::losePower);
          s.cluster.nodes(A).forEach(Host::start);
          s.run(4000);
          assertThat(s.seqFrom(A)).isGreaterThan(last);
        });
  }

  /** Its SEQs are lower than its stand-in's, and a reboot would put them on that one's INDs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotOneThatASiblingHasStoodInFor(boolean standInReturns) {
    tell(
        2,
        TRUSTING.waiting(SECOND, new Patience(3 * SECOND, 3 * SECOND)),
        s -> {
          NodeHost home = s.node(A);
          home.losePower();
          s.run(9000);
          long last = s.seqFrom(A);
          s.network.isolate(A);
          s.cluster.nodes(A).forEach(NodeHost::losePower);
          home.start();
          s.run(5000);
          s.assertFails(s.first.fetch(ALICE, A, 1));
          if (standInReturns) {
            s.cluster.nodes(A).forEach(Host::start);
            s.run(5000);
            assertThat(s.seqFrom(A)).isGreaterThan(last);
          }
        });
  }

  @Test
  void anEmptyDiskIsNotTrusted() {
    tell(
        1,
        TRUSTING,
        s -> {
          s.network.isolate(B);
          s.succeed(s.first.register(ALICE, A));
          s.cluster.nodes().forEach(NodeHost::losePower);
          s.network.heal();
          s.wipe(A);
          s.node(B).start();
          s.run(3000);
          s.reboot(A);
          s.run(5000);
          s.assertFails(s.query(B));
          s.assertRegisteredAt(s.first);
        });
  }

  /** The node that returns is whole, but its stand-in and site c have acknowledged more. */
  @Test
  void aDiskWhoseReplicaWasReplacedIsNotTrusted() {
    tell(
        2,
        TRUSTING.waiting(SECOND, new Patience(3 * SECOND, 3 * SECOND)),
        s -> {
          NodeHost home = s.node(A);
          NodeHost standIn =
              s.cluster.nodes(A).stream().filter(one -> one != home).findAny().orElseThrow();
          s.succeed(s.first.register(ALICE, A));
          home.losePower();
          s.run(8000);
          s.node(B).losePower();
          s.succeed(s.second.register(ALICE, C));
          s.cluster.nodes().forEach(NodeHost::losePower);
          standIn.wipe();
          s.cluster.nodes(A).forEach(Host::start);
          s.cluster.nodes(B).forEach(Host::start);
          s.run(10_000);
          s.assertFails(s.query(B));
          s.assertRegisteredAt(s.second);
        });
  }

  @Test
  void anImageIsFoundOutWhileBothOtherSitesAnswer() {
    tell(
        1,
        TRUSTING,
        s -> {
          var old = s.node(A).copyDisks();
          s.network.isolate(B);
          s.succeed(s.first.register(ALICE, A));
          s.cluster.nodes().forEach(NodeHost::losePower);
          s.network.heal();
          s.restore(A, old);
          s.assertRegisteredAt(s.first);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatShowsTheSettingToBeFalseKeepsItsDataAndRaisesTheAlarm(boolean trimmed) {
    tell(
        1,
        trimmed ? FORGETFUL : TRUSTING,
        s -> {
          var old = s.node(A).copyDisks();
          s.network.isolate(B);
          // Nothing that the checker follows may be lost, so the change is one that it ignores.
          for (int changes = 0; changes < 3; changes++) {
            s.succeed(s.operator.call(A, new Maintenance.Drain(0, B, false)));
          }
          s.run(300);
          long committed = s.node(C).storedLogs().getFirst().committed().index();
          s.cluster.nodes().forEach(NodeHost::losePower);
          s.network.heal();
          s.restore(A, old);
          s.node(B).start();
          s.run(4000);
          for (int changes = 0; changes < (trimmed ? 200 : 1); changes++) {
            s.succeed(s.operator.call(A, new Maintenance.Drain(0, B, false)));
          }
          s.reboot(A);
          s.reboot(B);
          s.run(4000);
          assertThat(s.cluster.total("replicas_after_loss")).isZero();

          s.node(C).expectWaiver();
          s.node(C).start();
          s.run(6000);
          assertThat(s.node(C).hasStoppedAsWaived()).isTrue();
          assertThat(s.node(C).storedLogs().getFirst().committed().index()).isEqualTo(committed);
          assertThat(List.of(A, B))
              .allMatch(site ->
                  s.node(site).status().getFirst().counters().stream()
                      .anyMatch(
                          one -> one.name().equals("replicas_after_loss") && one.value() > 0));
          s.wipe(C);
        });
  }
}
