package io.kestrel.simulator.world;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuspensionsTest {
  private static final long SUSPEND_NANOS = 100;

  private final Suspensions suspensions = new Suspensions();

  @ParameterizedTest
  @CsvSource({
    "101, true, true, false, true",
    "100, true, true, false, false",
    "101, false, true, false, false",
    "101, true, false, false, false",
    "101, true, true, true, false"
  })
  void onlyALongLapseWithAFaultExcusesAWait(
      long endNanos, boolean inTouch, boolean hindered, boolean endedAlone, boolean excused) {
    suspensions.onNotServing(0, 0, SUSPEND_NANOS, inTouch, hindered);
    assertThat(suspensions.onEnded(endNanos, _ -> endedAlone)).isEqualTo(excused);
  }

  @Test
  void itOutlastsACutButNotTheReplicasReturn() {
    suspensions.onNotServing(0, 0, SUSPEND_NANOS, true, true);
    suspensions.onNotServing(0, 101, SUSPEND_NANOS, false, false);
    assertThat(suspensions.onEnded(102, _ -> false)).isTrue();
    suspensions.forget(0);
    assertThat(suspensions.onEnded(103, _ -> false)).isFalse();
  }
}
