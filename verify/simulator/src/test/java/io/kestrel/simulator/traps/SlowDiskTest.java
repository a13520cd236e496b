package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks whose flushes stay just under the limit of a stall, or pass it now and then. */
class SlowDiskTest {
  @ParameterizedTest
  @ValueSource(ints = {250, 320})
  void aSlowOwnerGivesWayUntilItsDiskIsWell(int flushMillis) {
    tell(s -> {
      s.node(A).setSlow(flushMillis * MS);
      keepRegistering(s, 7000, 1000);
      assertThat(s.replica(C).owner()).isIn(B, C);
      keepRegistering(s, 15_000, 80);
      s.node(A).setSlow(0);
      keepRegistering(s, 8000, 250); // It must be fit for 3 to 6 s.
      assertThat(s.replica(B).owner()).isEqualTo(A);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {70, 120, 200, 250})
  void threeLikeDisksKeepTheirOwnerAndServe(int flushMillis) {
    tell(s -> {
      long term = s.replica(A).term();
      s.cluster.nodes().forEach(node -> node.setSlow(flushMillis * MS));
      keepRegistering(s, 60_000, 1200);
      assertThat(s.replica(A).term()).isEqualTo(term);
      assertThat(s.cluster.isServing()).isTrue();
    });
  }

  @Test
  void aSlowDiskWithLittleToWriteGetsNothingBack() {
    tell(s -> {
      s.node(A).setSlow(280 * MS);
      keepRegistering(s, 10_000, 1000);
      long term = s.replica(C).term();
      for (int round = 0; round < 4; round++) {
        s.run(20_000);
        keepRegistering(s, 1, 80);
      }
      assertThat(s.replica(C).term()).isEqualTo(term);
    });
  }

  private static void keepRegistering(Story s, long forMillis, long limitMillis) {
    long startNanos = s.world.nowNanos();
    while (s.world.nowNanos() - startNanos < forMillis * MS) {
      long askedNanos = s.world.nowNanos();
      // One that waits through a change of owner may be refused as a straggler.
      if (!s.await(s.first.register(ALICE, C)).succeeded()) {
        s.succeed(s.first.register(ALICE, C));
      }
      assertThat((s.world.nowNanos() - askedNanos) / MS).isLessThan(limitMillis);
    }
  }
}
