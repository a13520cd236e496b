package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.suspendC;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testing.FailsOnlyWith;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of lost and slow nodes. */
class OpenHealingBugsTest {
  @Test
  @ExpectedToFail(
      value = "Its sibling takes each stall for silence",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[its replicas]")
  void aNodeThatMostlyStandsStillHandsItsPartitionsOver() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          for (int i = 0; i < 150; i++) {
            s.node(A).pause();
            s.run(300);
            s.node(A).resume();
            s.run(30);
          }
          assertThat(s.node(A).status().getFirst().replicas()).as("its replicas").isEmpty();
        });
  }

  @Test
  @ExpectedToFail(
      value = "A site is far only if both of its links are long",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the wait]")
  void ownershipAvoidsOneLongLink() {
    tell(s -> {
      s.network.setQueue(A, B, 120 * MS);
      s.network.setQueue(B, A, 120 * MS);
      s.run(20_000);
      assertThat(s.millisOf(s.first.register(ALICE, B))).as("the wait").isLessThan(150);
    });
  }
}
