package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that lacks only what its stand-in has stored is not old. */
class SoundDiskTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 8000})
  void itRaisesNoAlarmIfItsNodeBootsWhileTheStandInIsDown(int downMillis) {
    tell(
        2,
        QUICK,
        s -> {
          s.node(A).losePower();
          s.run(14_000);
          s.succeed(s.first.register(ALICE, B));
          s.run(1000);
          sibling(s, A).kill();
          s.run(downMillis);
          s.node(A).start();
          assertServesWithAlarms(s, 0);
        });
  }

  /** It may be an old image all the same, and a loss beside another would need the larger jump. */
  @Test
  void itsPartitionThatHadNoStandInIsNotTrustedEither() {
    Story.tellOfPartitions(
        6,
        3,
        QUICK,
        s -> {
          List<NodeHost> others =
              s.cluster.nodes(A).stream().filter(node -> !node.equals(s.node(A))).toList();
          others.getFirst().setRoom(false);
          s.node(A).losePower();
          s.run(15_000);
          others.getLast().kill();
          s.run(8000);
          s.node(A).start();
          BooleanSupplier both = () -> s.cluster.total("replicas_being_filled") == 2;
          s.world.poll(both, 3 * SECOND);
          assertThat(both.getAsBoolean()).as("both recover as lost").isTrue();
          others.getFirst().setRoom(true);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldImageStillDoesWhileItsSiblingIsDown(boolean hasRebootedSince) {
    tell(
        2,
        QUICK,
        s -> {
          var image = s.node(A).copyDisks();
          if (hasRebootedSince) {
            s.reboot(A);
          }
          s.run(3000);
          s.succeed(s.first.register(ALICE, B));
          s.run(1000);
          s.succeed(s.second.register(ALICE, B));
          s.run(1000);
          sibling(s, A).kill();
          s.node(A).losePower();
          s.run(8000);
          s.restore(A, image);
          assertServesWithAlarms(s, 1);
        });
  }

  private static void assertServesWithAlarms(Story s, int alarms) {
    s.run(20_000);
    assertThat(s.replica(A).readiness()).isEqualTo(Readiness.SERVING);
    assertThat(s.cluster.total("disk_damaged_lately")).isEqualTo(alarms);
  }
}
