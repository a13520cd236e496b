package io.kestrel.load.measure;

import static io.kestrel.load.measure.Resumption.STEP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class ResumptionTest {
  @Test
  void serviceHasSettledOnceAWholeSecondIsUndisturbed() {
    var steps = new Resumption();
    for (int step = 0; step < 100; step++) {
      steps.add(step * STEP_NANOS, !Set.of(10, 11, 25, 70).contains(step));
    }

    assertThat(steps.settledNanos(10 * STEP_NANOS, 100 * STEP_NANOS)).isEqualTo(16 * STEP_NANOS);
    assertThat(steps.settledNanos(30 * STEP_NANOS, 100 * STEP_NANOS)).isZero();
    assertThat(steps.settledNanos(10 * STEP_NANOS, 40 * STEP_NANOS)).isEqualTo(30 * STEP_NANOS);
  }
}
