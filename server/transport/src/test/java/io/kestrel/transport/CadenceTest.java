package io.kestrel.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CadenceTest {
  private static final long PACE = 400_000;

  private final Cadence cadence = new Cadence(Duration.ofNanos(PACE), 70);

  @Test
  void aThreadWithTimeToSpareKeepsItsPace() {
    assertThat(periodAfterMany(PACE / 2)).isEqualTo(PACE);
  }

  @Test
  void aBusyThreadSpacesItsTurnsOutUpToALimit() {
    assertThat(periodAfterMany(700_000)).isBetween(990_000L, 1_000_000L);
    assertThat(periodAfterMany(3 * PACE)).isEqualTo(4 * PACE);
  }

  @Test
  void aLowerShareSpacesThemSooner() {
    Cadence relaxed = new Cadence(Duration.ofNanos(PACE), 40);
    for (int turn = 0; turn < 500; turn++) {
      relaxed.napNanos(PACE);
    }
    assertThat(PACE + relaxed.napNanos(PACE)).isBetween(990_000L, 1_000_000L);
  }

  @Test
  void onePauseSlowsNoLaterTurn() {
    periodAfterMany(PACE / 4);
    assertThat(cadence.napNanos(1000 * PACE)).isNegative();
    assertThat(cadence.napNanos(PACE / 4)).isEqualTo(PACE - PACE / 4);
  }

  private long periodAfterMany(long turnNanos) {
    for (int turn = 0; turn < 500; turn++) {
      cadence.napNanos(turnNanos);
    }
    return turnNanos + cadence.napNanos(turnNanos);
  }
}
