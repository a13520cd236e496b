package io.kestrel.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SymptomsTest {
  private final Context context =
      new Context(
          new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, new SplittableRandom(1));
  private final Symptoms symptoms = new Symptoms(context);
  private long batch;

  @BeforeEach
  void warmUp() {
    flush(600, 20, false);
  }

  @Test
  void flushesThatAreNotOverdueAreNoTrouble() {
    flush(100, 280, false);
    assertThat(symptoms.isWell()).isTrue();
  }

  @Test
  void theLoadOfARebuildExcusesSlowFlushesUntilItEnds() {
    flush(30, 1500, true);
    assertThat(symptoms.isSick()).isFalse();
    flush(1, 1500, false);
    assertThat(symptoms.isSick()).isTrue();
  }

  @Test
  void itExcusesNoHungDisk() {
    flush(1, 4100, true);
    assertThat(symptoms.isSick()).isTrue();
  }

  @Test
  void copyingThatFollowsTheTroubleIsNoExcuse() {
    flush(3, 800, false);
    flush(3, 800, true);
    assertThat(symptoms.isSick()).isTrue();
  }

  private void flush(int times, int millis, boolean copying) {
    for (int flush = 0; flush < times; flush++) {
      batch++;
      for (int tick = 0; tick < millis / 10; tick++) {
        context.setTime(context.nowNanos() + Timings.TICK_NANOS);
        symptoms.observe(batch, false, copying);
      }
    }
  }
}
