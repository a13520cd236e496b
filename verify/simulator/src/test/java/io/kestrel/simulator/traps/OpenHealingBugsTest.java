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

import io.kestrel.node.Tuning;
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
          assertALostNodeIsRebuilt(s);
        });
  }

  @Test
  @ExpectedToFail(
      value = "The silent node could be rebuilding from the lost one",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[rebuilds]")
  void aSecondLostNodeIsRebuiltBesideADeadSite() {
    tell(
        3,
        QUICK,
        s -> {
          suspendC(s);
          s.node(B).kill();
          s.run(20_000);
          s.succeed(s.first.register(ALICE, A));
          assertALostNodeIsRebuilt(s);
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

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-image-follows-a-given-up-node.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the SRR after the reboots]")
  void twoRebootsBesideASilentNodeNeedNoOperator() {
    tell(
        2,
        QUICK,
        s -> {
          suspendC(s);
          sibling(s, A).kill();
          s.succeed(s.first.register(ALICE, A));
          s.reboot(A);
          s.reboot(B);
          s.run(3000);
          assertThat(s.await(s.query(A)).succeeded()).as("the SRR after the reboots").isTrue();
        });
  }

  @Test
  @ExpectedToFail(
      value = "It can withdraw only when its second stall has ended",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[rebuilds]")
  void aNodeWithLongStallsIsReplacedWithinTenSeconds() {
    Story.tellThrice(
        1,
        2,
        Tuning.DEFAULT.suspendingAfter(6000 * MS),
        s -> {
          suspendC(s);
          s.node(A).pause();
          s.run(6000);
          s.node(A).resume();
          s.run(1000);
          s.node(A).pause();
          s.run(3000);
          assertThat(s.cluster.total("replicas_rebuilt_total")).as("rebuilds").isPositive();
        });
  }

  @Test
  @ExpectedToFail(
      value = "Three pauses count as lateness for 20 s",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[evictions]")
  void aNodeIsNotEvictedAfterItsPausesHaveEnded() {
    Story.tellThrice(
        1,
        2,
        QUICK,
        s -> {
          s.run(20_000);
          for (int pause = 0; pause < 3; pause++) {
            s.node(A).pause();
            s.run(1000);
            s.node(A).resume();
            s.run(200);
          }
          s.run(15_000);
          assertThat(s.cluster.total("evictions_total")).as("evictions").isZero();
        });
  }

  private static void assertALostNodeIsRebuilt(Story s) {
    long before = s.cluster.total("replicas_rebuilt_total");
    s.node(A).kill();
    s.run(20_000);
    assertThat(s.cluster.total("replicas_rebuilt_total")).as("rebuilds").isGreaterThan(before);
  }
}
