package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpeningTest {
  @Test
  void anAgentWaitsUntilItsSiteHasCaughtUp() {
    assertThat(secondsUntilOpen(_ -> 0, true)).isZero();
    assertThat(secondsUntilOpen(second -> 20 - second, true)).isEqualTo(20);
  }

  @Test
  void itDoesNotWaitForADeadNodeOrASlowCatchUpOrAtALoneSite() {
    assertThat(secondsUntilOpen(second -> Math.max(128, 130 - second), true)).isEqualTo(5);
    assertThat(secondsUntilOpen(second -> 256 - second, true)).isEqualTo(60);
    assertThat(secondsUntilOpen(_ -> 256, false)).isEqualTo(1);
  }

  private static int secondsUntilOpen(IntUnaryOperator unserved, boolean anyServes) {
    var opening = new Opening();
    return IntStream.range(0, 300)
        .filter(at -> opening.isDue(Duration.ofSeconds(at), unserved.applyAsInt(at), anyServes))
        .findFirst()
        .orElseThrow();
  }
}
