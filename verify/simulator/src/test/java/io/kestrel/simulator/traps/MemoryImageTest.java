package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A machine whose disk and witness are put back together. */
class MemoryImageTest {
  /** The image has forgotten a change that only it and site c hold. */
  @Test
  void itAcknowledgesNothingUntilItHasRecovered() {
    tell(s -> {
      Consumer<Disk> image = s.node(A).disks().getFirst().image();
      s.succeed(s.first.register(ALICE, A));
      s.run(200);
      s.node(B).pause();
      s.run(1000);
      s.succeed(s.second.register(ALICE, A));
      s.node(C).kill();
      s.node(A).kill();
      s.node(B).resume();
      bringBack(s, image);
      s.run(3000);
      s.assertFails(s.query(B));
      s.assertRegisteredAt(s.second);
    });
  }

  /** The image has forgotten an epoch that it took in a split, and that the log never heard of. */
  @Test
  void itRepeatsNoSqn() {
    tell(s -> {
      Consumer<Disk> image = s.node(A).disks().getFirst().image();
      s.succeed(s.first.register(ALICE, A));
      s.run(200);
      s.network.isolate(A);
      s.restart(A);
      s.run(1000);
      long before = s.seqFrom(A);
      s.node(A).kill();
      s.network.heal();
      bringBack(s, image);
      s.heal();
      assertThat(s.seqFrom(A)).isGreaterThan(before);
    });
  }

  /** The supervisor starts it again if it ends. */
  private static void bringBack(Story s, Consumer<Disk> image) {
    NodeHost node = s.node(A);
    image.accept(node.disks().getFirst());
    node.expectOldImage();
    node.start();
    s.run(2000);
    node.start();
  }
}
