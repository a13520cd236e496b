package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalClockTest {
  private static final long MS = 1_000_000;

  private final ArrivalClock clock = new ArrivalClock(0, 0);

  @Test
  void followsThePollsWhileTheSocketIsDrained() {
    clock.onRead(true, 1000 * MS, 1001 * MS);
    clock.onRead(false, 1001 * MS, 1002 * MS);
    assertThat(clock.arrivedNanos()).isEqualTo(1001 * MS);
  }

  @Test
  void staysBeforeAStallUntilTheBacklogAndTheSendersHaveGone() {
    clock.onRead(true, 1000 * MS, 3000 * MS);
    clock.onBacklog(3001 * MS);
    clock.onRead(false, 3010 * MS, 3011 * MS);
    assertThat(clock.arrivedNanos()).isEqualTo(1000 * MS);
    clock.onRead(false, 3060 * MS, 3061 * MS);
    assertThat(clock.arrivedNanos()).isEqualTo(3060 * MS);
  }
}
