package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tellThrice;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Counter;
import org.junit.jupiter.api.Test;

/** The figures behind the alarms on slow disks and links. */
class GreyFaultsTest {
  @Test
  void aQueueThatComesAndGoesShowsAtBothEndsOfItsLink() {
    tellThrice(
        1,
        1,
        Tuning.DEFAULT,
        s -> {
          for (int round = 0; round < 3; round++) {
            s.network.setQueue(A, B, 250 * MS);
            s.run(3000);
            s.network.setQueue(A, B, 0);
            s.run(2000);
          }
          assertThat(counter(s, A, "slow_links")).isEqualTo(1 << B);
          assertThat(counter(s, B, "slow_links")).isEqualTo(1 << A);
          assertThat(counter(s, C, "slow_links")).isZero();
          s.run(12_000);
          assertThat(s.cluster.total("slow_links")).isZero();
        });
  }

  @Test
  void aPauseMakesNoLinkSlow() {
    tellThrice(
        1,
        1,
        Tuning.DEFAULT,
        s -> {
          s.node(A).pause();
          s.run(1500);
          s.node(A).resume();
          for (int second = 0; second < 5; second++) {
            s.run(1000);
            assertThat(s.cluster.total("slow_links")).isZero();
          }
        });
  }

  @Test
  void aSlowDiskShowsAfterSeconds() {
    tellThrice(
        1,
        1,
        Tuning.DEFAULT,
        s -> {
          s.node(A).setSlow(60 * MS);
          for (int call = 0; call < 20; call++) {
            s.succeed(s.first.register(ALICE, A));
            s.run(300);
          }
          assertThat(counter(s, A, "flush_millis")).isBetween(30L, 70L);
          assertThat(counter(s, B, "flush_millis")).isLessThan(10);
        });
  }

  private static long counter(Story s, int site, String name) {
    return s.node(site).status().getFirst().counters().stream()
        .filter(one -> one.name().equals(name))
        .mapToLong(Counter::value)
        .sum();
  }
}
