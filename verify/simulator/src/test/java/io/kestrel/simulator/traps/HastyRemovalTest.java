package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import org.junit.jupiter.api.Test;

/** A node is removed once it has given its partition away, and its sibling then loses that. */
class HastyRemovalTest {
  @Test
  void theSiteRecoversIfTheNodeStoppedTwoSecondsAfterTheMove() {
    removeAndDamage(2000);
  }

  @Test
  void andIfItStoppedAtOnce() {
    removeAndDamage(0);
  }

  private static void removeAndDamage(long millisUntilTheStop) {
    Story.tellOnce(
        2,
        Tuning.DEFAULT,
        s -> {
          NodeHost leaver = s.node(C);
          s.cluster.markLeaving(leaver);
          s.copyFileOut();
          s.world.runUntil(() -> s.cluster.hasRecovered(C), 20 * SECOND);
          s.run(millisUntilTheStop);
          leaver.kill();
          s.cluster.remove(leaver);
          s.copyFileOut();
          s.run(100);
          s.node(C).losePower();
          s.node(C).disks().getFirst().restore(Disk.Copy.EMPTY); // It still knows its nodes.
          s.node(C).start();
          s.run(20_000);
          assertThat(s.cluster.serves(C)).as("the site serves").isTrue();
        });
  }
}
