package io.kestrel.process;

import static io.kestrel.process.StartLimit.BURST;
import static io.kestrel.process.StartLimit.GAP;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartLimitTest {
  private static final Instant NOW = Instant.parse("2030-01-01T00:00:00Z");

  @TempDir Path folder;

  @Test
  void afterABurstEachStartWaitsOutTheGap() throws IOException {
    for (int start = 0; start < BURST; start++) {
      assertThat(waitAt(NOW)).isZero();
    }
    assertThat(waitAt(NOW)).isEqualTo(GAP);
    assertThat(waitAt(NOW.plus(GAP).plusSeconds(10))).isEqualTo(GAP.minusSeconds(10));
    assertThat(waitAt(NOW.minus(Duration.ofDays(9)))).as("the clock went back").isEqualTo(GAP);
    assertThat(waitAt(NOW.plus(GAP.multipliedBy(4)))).isZero();
  }

  private Duration waitAt(Instant now) throws IOException {
    return StartLimit.count(folder.resolve("starts"), now);
  }
}
