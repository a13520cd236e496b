package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.StandbyTest.STANDBYS;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tellThrice;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.simulator.cluster.NodeHost;
import org.junit.jupiter.api.Test;

/** A node without the room keeps fewer standbys. */
class RoomForStandbysTest {
  @Test
  void standbysKeepToARoomThatIsAlwaysKnown() {
    assertStandbysKeepToTheRoom(10);
  }

  @Test
  void andToOneThatIsMeasuredEveryTwoSeconds() {
    assertStandbysKeepToTheRoom(2000);
  }

  /** The node restarts with room for three quarters of its standbys. */
  private static void assertStandbysKeepToTheRoom(int measuredEveryMillis) {
    tellThrice(
        16,
        2,
        STANDBYS,
        s -> {
          NodeHost node = s.node(B);
          s.run(5000);
          assertThat(s.cluster.total("replicas_without_standby")).isZero();
          long room = standbyBytes(node) * 3 / 4;
          node.setRoomBytes(0);
          node.restart();
          s.run(5000);
          assertThat(standbyBytes(node)).isZero();
          for (int millis = 0; millis < 10_000; millis += measuredEveryMillis) {
            node.setRoomBytes(room - standbyBytes(node));
            s.run(measuredEveryMillis);
            assertThat(standbyBytes(node)).as("the standbys' bytes").isLessThanOrEqualTo(room);
          }
          assertThat(standbyBytes(node)).isPositive();
          node.setRoom(true);
        });
  }

  private static long standbyBytes(NodeHost node) {
    return node.status().stream()
        .flatMap(shard -> shard.counters().stream())
        .filter(counter -> counter.name().equals("standby_bytes"))
        .mapToLong(counter -> counter.value())
        .sum();
  }
}
