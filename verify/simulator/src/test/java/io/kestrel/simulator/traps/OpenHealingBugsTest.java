package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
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
      value = "The silent node could be rebuilding from the lost one",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[rebuilds]")
  void aNodeIsRebuiltBesideADeadSiteWhileOneOfTheThirdIsSilent() {
    tell(
        3,
        QUICK,
        s -> {
          suspendC(s);
          sibling(s, B).kill();
          s.node(A).kill();
          assertRebuilt(s);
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

  private static void assertRebuilt(Story s) {
    s.run(20_000);
    assertThat(s.cluster.total("replicas_rebuilt_total")).as("rebuilds").isPositive();
  }
}
