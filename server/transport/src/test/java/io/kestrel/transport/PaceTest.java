package io.kestrel.transport;

import static io.kestrel.transport.Pace.SLOT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PaceTest {
  private long nowNanos = -7_000_123_456L;
  private final Pace pace = new Pace(nowNanos);

  @Test
  void aLoneRequestsTurnsNeedNoNap() {
    idle(50 * SLOT_NANOS);
    for (int turn = 0; turn < 7; turn++) {
      assertThat(turn(10_000)).isNotPositive();
    }
  }

  @Test
  void onlyABusyThreadServesItsSocketsInSlices() {
    IntStream.range(0, 1000).forEach(_ -> turn(SLOT_NANOS / 3));
    assertThat(pace.isSliced()).isFalse();

    IntStream.range(0, 1000).forEach(_ -> turn(SLOT_NANOS));
    assertThat(
            IntStream.range(0, 100)
                .mapToLong(place -> pace.nextSlotNanos(place, nowNanos))
                .distinct())
        .hasSize(Pace.MOST_SLICES)
        .allMatch(slot -> slot > nowNanos && slot <= nowNanos + 4_000_000);

    IntStream.range(0, 600).forEach(_ -> turn(SLOT_NANOS / 3));
    assertThat(pace.isSliced()).isFalse();
  }

  @Test
  void aThreadWithTimeToSpareKeepsItsRoundShortAlsoAfterAHitch() {
    IntStream.range(0, 1000).forEach(_ -> turn(SLOT_NANOS * 9 / 10));
    assertThat(pace.roundNanos()).isEqualTo(2 * SLOT_NANOS);

    IntStream.range(0, 1000).forEach(_ -> turn(SLOT_NANOS));
    assertThat(pace.roundNanos()).isEqualTo(Pace.MOST_SLICES * SLOT_NANOS);

    IntStream.range(0, 400).forEach(_ -> turn(SLOT_NANOS * 9 / 10));
    assertThat(pace.roundNanos()).isEqualTo(2 * SLOT_NANOS);
  }

  @Test
  void aSlicedTurnThatOverrunsItsSlotIsFollowedByOneAtOnce() {
    IntStream.range(0, 1000).forEach(_ -> turn(SLOT_NANOS));
    assertThat(turn(5 * SLOT_NANOS)).isNotPositive();
    turn(1000);
    assertThat(nowNanos % SLOT_NANOS).isZero();
  }

  /** Returns the nap that follows it. */
  private long turn(long nanos) {
    nowNanos += nanos;
    long napNanos = pace.endTurn(nowNanos - nanos, nowNanos);
    idle(Math.max(0, napNanos));
    return napNanos;
  }

  private void idle(long nanos) {
    pace.onIdle(nanos);
    nowNanos += nanos;
  }
}
