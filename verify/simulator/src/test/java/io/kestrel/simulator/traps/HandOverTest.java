package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A drained node gives its partition to a sibling, also beside a suspended site. */
class HandOverTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainAndARebootFailNoRequest(boolean besideADeadSite) {
    tell(
        2,
        QUICK,
        s -> {
          if (besideADeadSite) {
            suspendC(s);
          }
          s.node(A).setDrained(true);
          serveUntil(s, () -> isEmpty(s.node(A)));
          s.reboot(A);
          serveUntil(s, () -> isEmpty(sibling(s, A)));
          assertThat(s.cluster.total("replicas_handed_over_total")).isEqualTo(2);
          assertThat(s.cluster.total("replicas_rebuilt_total")).isZero();
        });
  }

  @Test
  void norDoDrainsAtBothLiveSites() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.node(A).setDrained(true);
          s.runUpTo(200);
          s.node(B).setDrained(true);
          serveUntil(s, () -> isEmpty(s.node(A)) && isEmpty(s.node(B)));
          s.cluster.nodes().forEach(node -> node.setDrained(false));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesARemovalThoughNoOtherSiteWantsToOwn(boolean besideADeadSite) {
    tell(
        2,
        QUICK,
        s -> {
          List.of(B, C)
              .forEach(site -> s.succeed(s.operator.call(A, new Maintenance.Drain(0, site, true))));
          if (besideADeadSite) {
            suspendC(s);
          }
          NodeHost leaving = s.node(A);
          s.cluster.markLeaving(leaving);
          s.copyFileOut();
          serveUntil(s, () -> isEmpty(leaving));
          assertThat(s.cluster.total("replicas_handed_over_total")).isOne();
          assertThat(s.replica(B).owner()).isEqualTo(A);
          List.of(B, C)
              .forEach(
                  site -> s.succeed(s.operator.call(A, new Maintenance.Drain(0, site, false))));
        });
  }

  @Test
  void aMoveFromTheLastReleaseWaitsUntilThatNodeIsUpgraded() {
    Story.tellAt(
        Story.AT_LEVEL_8,
        2,
        QUICK,
        s -> {
          NodeHost leaving = s.node(A);
          upgrade(sibling(s, A));
          s.cluster.markLeaving(leaving);
          s.copyFileOut();
          s.run(5000);
          assertThat(isEmpty(leaving)).isFalse();
          upgrade(leaving);
          s.run(1000);
          serveUntil(s, () -> isEmpty(leaving));
        });
  }

  private static void upgrade(NodeHost node) {
    node.install(Release.CURRENT);
    node.restart();
  }

  @Test
  void aHeldVectorOutlastsTheWayThereAndBack() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          long held = s.succeed(s.first.fetch(ALICE, A, 1)).value();
          for (boolean drained : List.of(true, false)) {
            move(s, drained);
            s.succeed(s.second.authenticate(ALICE, A, 1));
          }
          assertThat(s.succeed(s.first.challenge(ALICE, A)).value()).isEqualTo(held);
        });
  }

  /** With {@code -Dmoves=10000} it takes minutes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tenThousandMovesLeaveAnIdleCardInRange(boolean besideADeadSite) {
    int moves = Integer.getInteger("moves", 100);
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          Card idle = new Card(s, 1).put(0);
          idle.attach(A);
          if (besideADeadSite) {
            suspendC(s);
          }
          long before = s.seqFrom(A);
          for (int i = 0; i < moves; i++) {
            move(s, i % 2 == 0);
            s.seqFrom(A);
          }
          assertThat((s.seqFrom(A) - before) * 10_000 / moves).isLessThan(Sqn.DELTA);
          assertThat(idle.fetch(A, 1)).singleElement().matches(idle::accepts);
          idle.delete();
        });
  }

  @Test
  void theSenderMayLosePowerAtAnyMoment() {
    interrupt(s -> s.reboot(A));
  }

  @Test
  void soMayTheReceiver() {
    interrupt(s -> sibling(s, A).losePower());
  }

  @Test
  void soMayBothSites() {
    interrupt(s -> s.cluster.nodes().forEach(Host::losePower));
  }

  @Test
  void bothEndsMayBeKilled() {
    interrupt(s -> s.cluster.nodes(A).forEach(Host::kill));
  }

  @Test
  void theOtherSiteMayLoseItsDiskAsTheReceiverLosesPower() {
    interrupt(s -> {
      sibling(s, A).losePower();
      s.wipe(B);
    });
  }

  @Test
  void theNewDiskAloneHasWhatWasWrittenDuringTheCopy() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          s.node(A).setDrained(true);
          Mme last = s.first;
          while (!isEmpty(s.node(A))) {
            last = last.equals(s.first) ? s.second : s.first;
            s.succeed(last.register(ALICE, B));
          }
          sibling(s, A).losePower();
          s.wipe(B);
          sibling(s, A).start();
          s.run(5000);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(last.number());
          s.node(A).setDrained(false);
        });
  }

  /** With three sites the other two go on meanwhile, and may have to send it their whole state. */
  @Test
  void aReplicaThatFallsBehindInMidCopyLosesNothing() {
    Tuning usual = Tuning.DEFAULT;
    tell(
        2,
        new Tuning(usual.windowSeqs(), 16, 2, 4096, 1 << 20, 1 << 20, SECOND, usual.suspendNanos()),
        s -> {
          sibling(s, A).setSlow(SECOND / 2);
          s.node(A).setDrained(true);
          s.run(400);
          s.network.isolate(A);
          for (int i = 0; i < 12; i++) {
            s.succeed((i % 2 == 0 ? s.first : s.second).register(ALICE, B));
          }
          s.network.heal();
          s.runUpTo(1500);
          sibling(s, A).setSlow(0);
          assertThat(s.world.poll(() -> isEmpty(s.node(A)), 10 * SECOND)).isTrue();
          s.run(2000);
          assertThat(s.cluster.total("state_installed_total")).isPositive();
          s.cluster.nodes(B).forEach(Host::kill);
          assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.second.number());
          s.node(A).setDrained(false);
        });
  }

  @Test
  void theDeadSiteMayReturn() {
    interrupt(s -> s.cluster.nodes(C).forEach(Host::start));
  }

  /** Registrations go on up to the fault. The last must be kept, with no operator. */
  private static void interrupt(Consumer<Story> fault) {
    for (boolean atTheDrop : List.of(false, true)) {
      tell(
          2,
          QUICK,
          s -> {
            suspendC(s);
            sibling(s, A).setSlow(SECOND / 25);
            s.node(A).setDrained(true);
            s.runUpTo(500);
            s.succeed(s.first.register(ALICE, B));
            if (atTheDrop) {
              s.world.runUntil(() -> isEmpty(s.node(A)), 5 * SECOND);
            }
            s.runUpTo(atTheDrop ? 20 : 500);
            fault.accept(s);
            List.of(A, B).forEach(site -> s.cluster.nodes(site).forEach(Host::start));
            s.run(5000);
            assertThat(s.succeed(s.query(A)).value()).isEqualTo(s.first.number());
            s.seqFrom(A);
            s.node(A).setDrained(false);
          });
    }
  }

  private static void move(Story s, boolean away) {
    s.node(A).setDrained(away);
    assertThat(s.world.poll(() -> isEmpty(away ? s.node(A) : sibling(s, A)), 10 * SECOND)).isTrue();
    s.run(1000);
  }

  /** Alice moves between two MMEs, at both sites, until a second after the condition holds. */
  static void serveUntil(Story s, BooleanSupplier condition) {
    long endNanos = s.world.nowNanos() + 20 * SECOND;
    for (int i = 0; s.world.nowNanos() < endNanos; i++) {
      Mme mme = i % 2 == 0 ? s.first : s.second;
      int site = s.world.between(A, B);
      List<Reply> calls =
          List.of(mme.register(ALICE, site), mme.authenticate(ALICE, site, 1), s.query(site));
      calls.forEach(s::succeed);
      if (condition.getAsBoolean()) {
        endNanos = Math.min(endNanos, s.world.nowNanos() + SECOND);
      }
    }
    assertThat(condition.getAsBoolean()).isTrue();
  }

  static boolean isEmpty(NodeHost node) {
    return node.status().getFirst().replicas().isEmpty();
  }
}
