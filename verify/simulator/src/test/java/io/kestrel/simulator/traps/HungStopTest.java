package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.StandbyTest.STANDBYS;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An orderly stop does not need the disk. */
class HungStopTest {
  @Test
  void aNodeWhoseDiskHangsStopsWithinTenSeconds() {
    tell(
        2,
        STANDBYS,
        s -> {
          s.node(B).setHung(true);
          s.succeed(s.first.register(ALICE, A));
          s.run(3000);
          s.node(B).stop();
          s.run(10_000);
          assertThat(s.node(B).isUp()).as("the node still runs").isFalse();
        });
  }
}
