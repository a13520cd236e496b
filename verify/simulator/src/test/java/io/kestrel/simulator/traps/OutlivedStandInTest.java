package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.cluster.NodeHost;
import org.junit.jupiter.api.Test;

/** A home is granted a generation in its stand-in's absence, and then gives way to that again. */
class OutlivedStandInTest {
  @Test
  void theStandInLearnsOfThatFromASiteThatHasRebooted() {
    Story.tell(
        2,
        QUICK,
        s -> {
          s.cluster.nodes(B).forEach(NodeHost::kill);
          s.run(8000);
          s.node(C).kill();
          s.run(6000);
          NodeHost standIn = standIn(s, C);
          s.succeed(s.first.register(ALICE, A));
          standIn.kill();
          s.node(C).start();
          awaitRise(s, "retirees_returned_total");
          s.run(100);
          s.runUpTo(200);
          s.node(C).kill();
          s.reboot(A);
          standIn.start();
          s.node(C).start();
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void itDoesNotTakeADrainedHomeForASecondProcess() {
    Story.tell(
        2,
        QUICK,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.node(C).setDrained(true);
          s.run(3000);
          NodeHost standIn = standIn(s, C);
          standIn.kill();
          awaitRise(s, "replicas_rebuilt_total");
          s.node(B).kill();
          s.run(1000);
          standIn.start();
          s.run(2000);
          s.node(C).setDrained(false);
          s.assertRegisteredAt(s.first);
        });
  }

  private static void awaitRise(Story s, String counter) {
    long before = s.cluster.total(counter);
    s.world.runUntil(() -> s.cluster.total(counter) > before, 20 * SECOND);
    assertThat(s.cluster.total(counter)).as(counter).isGreaterThan(before);
  }
}
