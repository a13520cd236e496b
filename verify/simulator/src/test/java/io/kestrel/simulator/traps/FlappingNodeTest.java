package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tellThrice;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;
import io.kestrel.simulator.traffic.Reply;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A node that comes and goes is judged by its record, and an operator need not wait for that. */
class FlappingNodeTest {
  @Test
  void aCrashLoopIsSuspendedUntilItEnds() {
    tell(s -> {
      crash(s, 38_000, 2000);
      crash(s, 38_000, 2000);
      s.node(C).kill();
      s.succeed(s.operator.delete(ALICE, A));
      s.succeed(s.operator.create(ALICE, A));
      s.node(C).start();
      s.run(11_000);
      assertThat(isSuspended(s)).isFalse();
      assertThat(s.cluster.total("site_suspended_total")).isOne();
    });
  }

  @Test
  void oneLongAbsenceEndsAtOnce() {
    tell(s -> {
      crash(s, 70_000, 1500);
      assertThat(isSuspended(s)).isFalse();
    });
  }

  @Test
  void halfAMinuteOfPresenceClearsTheRecord() {
    tell(s -> {
      crash(s, 50_000, 32_000);
      crash(s, 50_000, 0);
      assertThat(s.cluster.total("site_suspended_total")).isZero();
    });
  }

  @Test
  void aSiteThatWasCutOffItselfHoldsThatAgainstNobody() {
    tell(s -> {
      for (int site : new int[] {A, B, C}) {
        s.network.isolate(site);
        s.run(site == C ? 45_000 : 25_000);
        s.network.heal();
        s.run(1500);
      }
      assertThat(s.cluster.total("site_suspended_total")).isZero();
    });
  }

  @Test
  void aCrashLoopIsRebuiltOnASibling() {
    tellThrice(
        1,
        2,
        Tuning.DEFAULT.waiting(20 * SECOND, Patience.of(40 * SECOND)),
        s -> {
          for (int crash = 0; crash < 3; crash++) {
            crash(s, 18_000, 2000);
          }
          assertThat(sibling(s, C).status().getFirst().replicas()).hasSize(1);
        });
  }

  @Test
  void anOperatorSuspendsASilentSiteButNotBeforeItMayAssumeSo() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      s.operator.suspend(A, C);
      s.run(6000);
      assertThat(isSuspended(s)).isFalse();
      s.run(1000);
      s.succeed(s.operator.delete(ALICE, A));
      s.succeed(s.operator.create(ALICE, A));
      s.node(C).start();
      s.run(1500);
      assertThat(isSuspended(s)).isFalse();
    });
  }

  @Test
  void anOrderLeavesNoMarkOnASiteThatAnswers() {
    tell(s -> {
      s.operator.suspend(A, C);
      s.run(3000);
      crash(s, 20_000, 0);
      assertThat(s.cluster.total("site_suspended_total")).isZero();
    });
  }

  @Test
  void aNodeThatWasSuspendedEarlyUsesNoReplacedKeys() {
    tell(s -> {
      s.node(C).kill();
      s.run(1000);
      s.operator.suspend(A, C);
      s.run(7000);
      assertItWaitsForTheDeletion(s);
    });
  }

  @Test
  void norDoesOneThatRestartsQuicklyOnProbation() {
    tell(s -> {
      crash(s, 38_000, 2000);
      crash(s, 38_000, 5000);
      s.node(C).kill();
      assertItWaitsForTheDeletion(s);
    });
  }

  private static void assertItWaitsForTheDeletion(Story s) {
    s.succeed(s.operator.delete(ALICE, A));
    s.network.isolate(C);
    s.node(C).start();
    s.run(1000);
    Reply air = s.first.fetch(ALICE, C, 1);
    s.run(500);
    s.network.heal();
    s.assertFails(air);
    s.succeed(s.operator.create(ALICE, A));
  }

  private static void tell(Consumer<Story> plot) {
    tellThrice(1, 1, Tuning.DEFAULT, plot);
  }

  private static void crash(Story s, long downMillis, long upMillis) {
    s.node(C).kill();
    s.run(downMillis);
    s.node(C).start();
    s.run(upMillis);
  }

  private static boolean isSuspended(Story s) {
    return s.replica(B).suspendedSites() != 0;
  }
}
