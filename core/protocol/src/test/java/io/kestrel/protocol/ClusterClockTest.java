package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterClockTest {
  private static final long MS = 1_000_000;

  private final ClusterClock clock = new ClusterClock();

  @Test
  void catchingUpLeavesAnEarlierMomentEarlier() {
    clock.endTurn(0);
    long later = clock.at(11 * MS);
    hearAndTurn(50 * MS);
    assertThat(clock.at(10 * MS)).isLessThan(later);
    assertThat(clock.at(31 * MS)).isEqualTo(51 * MS);
  }

  @Test
  void aThreadThatHadNotKnownTheTimeCorrectsItsPast() {
    clock.endTurn(0);
    hearAndTurn(9000 * MS);
    assertThat(clock.at(10 * MS)).isEqualTo(8980 * MS);
  }

  private void hearAndTurn(long time) {
    clock.hear(time);
    clock.endTurn(20 * MS);
    clock.endTurn(30 * MS);
  }
}
