package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.testing.FailsOnlyWith;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that are known to be refused, although a site that could serve them runs. */
class UnservedTest {
  @Test
  void aLoneSiteCannotTellARebootFromAnOldDiskAndRepeatsNoSqn() {
    tell(s -> {
      s.network.isolate(A);
      s.run(1000);
      var old = s.node(A).copyDisks();
      s.restart(A);
      s.outwaitItsDials();
      long last = s.seqFrom(A);
      s.node(A).losePower();
      s.restore(A, old);
      s.run(5000);
      s.assertFails(s.first.fetch(ALICE, A, 1));
      s.heal();
      assertThat(s.seqFrom(A)).isGreaterThan(last);
    });
  }

  @Test
  @ExpectedToFail(
      value = "two flushes outlast a call: journal/bugs/slow-disks-at-two-sites.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("a ULR with slow disks")
  void registrationGoesOnWithSlowDisksAtTwoSites() {
    tell(s -> {
      s.node(A).setSlow(1500 * MS);
      s.node(B).setSlow(1500 * MS);
      for (int i = 0; i < 5; i++) {
        assertThat(s.await(s.first.register(ALICE, C)).succeeded())
            .as("a ULR with slow disks")
            .isTrue();
      }
    });
  }

  @Test
  void aPhoneThatChangesMmeAsOneDiskHangsIsServed() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      s.runUpTo(300);
      s.node(B).setSlow(2000 * MS);
      assertThat(s.await(s.second.register(ALICE, B)).succeeded()).isTrue();
      assertThat(s.await(s.first.register(ALICE, B)).succeeded()).as("the return").isTrue();
    });
  }

  @Test
  void norIsItCancelledWhenThatFlushEnds() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, B));
      s.runUpTo(300);
      s.node(B).setSlow(1000 * MS);
      s.succeed(s.second.register(ALICE, A));
      s.node(B).setSlow(0);
      s.succeed(s.first.register(ALICE, A));
      s.assertServedOnlyBy(s.first);
    });
  }
}
