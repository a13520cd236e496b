package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Readiness;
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
