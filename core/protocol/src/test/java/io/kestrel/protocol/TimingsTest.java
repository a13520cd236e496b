package io.kestrel.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimingsTest {
  private static final long MS = 1_000_000;

  @Test
  void theRelationsHoldAtEveryRoundTripThatAClusterFileAllows() {
    for (int millis = 0; millis <= 2000; millis++) {
      assertThat(Timings.forRoundTrip(Duration.ofMillis(millis)).roundTripNanos())
          .isEqualTo(Math.max(millis, 60) * MS);
    }
  }

  @Test
  void theTimesThatThePromisesNameStayPut() {
    assertThat(Timings.DEFAULT.stragglerNanos()).isEqualTo(500 * MS);
    assertThat(Timings.DEFAULT.blockedNanos()).isEqualTo(1240 * MS);
    assertThat(Timings.DEFAULT.callNanos()).isEqualTo(1500 * MS);
    assertThat(Timings.DEFAULT.answerNanos()).isEqualTo(2000 * MS);
    assertThat(Timings.DEFAULT.quietNanos()).isEqualTo(12_000 * MS);
  }
}
