package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.testing.FailsOnlyWith;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of a node that restarts at a lone site. */
class OpenSplitBugsTest {
  private static final String NOTE = "journal/bugs/restart-at-a-lone-site-fails-airs.md";

  @Test
  void aPartitionThatHasJustArrivedAuthenticates() {
    tell(s -> {
      NodeHost old = s.node(C);
      s.network.cut(A, C);
      s.cluster.markLeaving(old);
      NodeHost fresh = s.cluster.addNode(C);
      fresh.start();
      s.copyFileOut();
      s.world.poll(() -> s.cluster.replica(C, 0).isPresent(), 5 * SECOND);
      for (int i = 0; i < 3000 && s.replica(C).readiness() == Readiness.RECOVERING; i++) {
        s.run(1);
      }
      fresh.kill();
      s.network.isolate(C);
      old.kill();
      fresh.start();
      assertNoWaitOf(3000, s);
    });
  }

  @Test
  void soDoesOneWhoseSiteIsCutOffAsItArrives() {
    tell(s -> {
      s.node(C).setSlow(400 * MS); // The links are silent by the time that its drop is on disk.
      s.cluster.markLeaving(s.node(C));
      s.cluster.addNode(C).start();
      s.copyFileOut();
      s.world.runUntil(() -> s.cluster.total("replicas_dropped_total") > 0, 5 * SECOND);
      s.network.isolate(C);
      s.world.runUntil(() -> s.cluster.replica(C, 0).isPresent(), 5 * SECOND);
      assertNoWaitOf(3000, s);
    });
  }

  @Test
  @ExpectedToFail(value = NOTE, withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the AIR after the restart]")
  void andOneOnASlowDisk() {
    tell(s -> {
      s.network.isolate(C);
      s.run(2000);
      s.node(C).kill();
      s.node(C).setSlow(8 * SECOND);
      s.node(C).start();
      assertNoWaitOf(20_000, s);
    });
  }

  /** It is back long before it could have been suspended for its silence alone. */
  @Test
  @ExpectedToFail(value = "journal/flapping.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the AIR after the restart]")
  void andASitesOnlyNodeThatIsCutOffWhileItIsDown() {
    tell(s -> {
      s.run(5000);
      s.node(C).kill();
      s.network.isolate(C);
      assertItAuthenticatesAfterTenSecondsDown(s);
    });
  }

  /** The control. It holds whether or not the node has announced that it is cut off. */
  @Test
  void oneThatWasCutOffBeforeItStoppedDoesNotWait() {
    tell(s -> {
      s.network.isolate(C);
      s.run(5000);
      s.node(C).kill();
      assertItAuthenticatesAfterTenSecondsDown(s);
    });
  }

  private static void assertItAuthenticatesAfterTenSecondsDown(Story s) {
    s.run(10_000);
    s.node(C).start();
    assertNoWaitOf(3000, s);
  }

  private static void assertNoWaitOf(int millis, Story s) {
    s.run(200);
    Reply air = s.await(s.first.fetch(ALICE, C, 1));
    s.run(millis);
    s.seqFrom(C);
    assertThat(air.succeeded()).as("the AIR after the restart").isTrue();
  }
}
