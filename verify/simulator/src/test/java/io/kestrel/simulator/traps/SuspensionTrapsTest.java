package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Life while a site is away, and an operator's waivers. */
class SuspensionTrapsTest {
  /** So little log is kept that a suspension must travel in checkpoints and whole states. */
  private static final Tuning SHORT_LOG =
      new Tuning(1 << 14, 16, 2, 4096, 500, 500, 300 * MS, 2 * SECOND);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSitesGetThroughRebootsAndLostDisksWhileTheThirdIsDead(boolean returnsEmpty) {
    tell(s -> {
      var old = s.node(B).copyDisks();
      killUntilSuspended(s, C);
      List<Runnable> harms =
          List.of(
              () -> s.reboot(A),
              () -> s.restore(B, old),
              () -> s.wipe(A),
              () -> List.of(A, B).forEach(s::reboot),
              () -> {
                s.wipe(B);
                s.reboot(A);
              });
      for (Runnable harm : harms) {
        for (int i = 0; i < 5; i++) {
          s.succeed(s.second.register(ALICE, A));
          s.succeed(s.first.register(ALICE, B));
        }
        long[] seqs = {s.seqFrom(A), s.seqFrom(B)};
        s.run(500); // A cancel that is lost in flight would bar its MME for a while.
        harm.run();
        s.run(5000);
        for (int site : List.of(A, B)) {
          assertThat(s.succeed(s.query(site)).value()).isEqualTo(s.first.number());
          assertThat(s.seqFrom(site)).isGreaterThan(seqs[site]);
        }
      }
      if (returnsEmpty) {
        s.wipe(C);
      }
      s.assertRegisteredAt(s.first);
      s.node(A).kill();
      s.run(1000);
      s.succeed(s.second.register(ALICE, C));
    });
  }

  @Test
  void ownershipMovesBetweenTheSurvivorsWithNoFailedRequest() {
    tell(s -> {
      killUntilSuspended(s, C);
      for (boolean drained : List.of(true, false)) {
        s.operator.call(B, new Maintenance.Drain(0, A, drained));
        for (int i = 0; i < 10; i++) {
          s.succeed(s.first.register(ALICE, i % 2));
          s.succeed(s.query(i % 2));
        }
        assertThat(s.replica(A).owner()).isEqualTo(drained ? B : A);
      }
    });
  }

  @Test
  void aReplacedOwnerAndTheSuspendedSiteAnswerNoQuery() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      killUntilSuspended(s, C);
      NodeHost replaced = s.node(A);
      replaced.pause();
      s.cluster.replace(replaced).start();
      s.run(2000);
      s.waiveAnyLostDisk(A);
      s.run(3000);
      s.succeed(s.second.register(ALICE, B));
      s.node(A).kill();
      s.network.isolate(B);
      s.node(C).start();
      replaced.restart();
      s.run(3000);
      s.assertFails(s.query(C));
      s.assertFails(s.query(A));
      replaced.kill();
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void aSuspendedSiteTakesTheWaivedOnesPlace() {
    tell(s -> {
      killUntilSuspended(s, C);
      s.succeed(s.first.register(ALICE, B));
      s.node(B).kill();
      s.run(1000);
      s.node(C).start();
      s.run(2000);
      s.assertFails(s.query(C));
      assertThat(s.replica(A).awaitedSites()).isEqualTo(1 << B);
      s.operator.waive(C, B, _ -> true);
      s.run(3000);
      assertThat(s.succeed(s.query(C)).value()).isEqualTo(s.first.number());
      s.node(B).expectWaiver();
      s.node(B).start();
      s.run(1000);
      assertThat(s.node(B).hasStoppedAsWaived()).isTrue();
      s.wipe(B);
      s.assertRegisteredAt(s.first);
    });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneSiteThatWaivesBothOthersChangesNothing(boolean wiped) {
    Story.tell(s -> {
      s.network.isolate(A);
      s.run(1000);
      s.succeed(s.first.register(ALICE, B));
      if (wiped) {
        s.wipe(A);
      } else {
        s.reboot(A);
      }
      for (int other : List.of(B, C)) {
        s.run(1000);
        s.operator.waive(A, other, _ -> true);
      }
      s.runUpTo(3000);
      s.assertRegisteredAt(s.first);
    });
  }

  private static void tell(Consumer<Story> plot) {
    Story.tell(1, SHORT_LOG, plot);
  }

  private static void killUntilSuspended(Story s, int site) {
    s.cluster.nodes(site).forEach(Host::kill);
    s.run(2500);
    assertThat(s.replica(A).suspendedSites()).isEqualTo(1 << site);
  }
}
