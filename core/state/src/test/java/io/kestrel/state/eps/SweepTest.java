package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.CopyOutcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of a shared profile reaches every attached phone within one round of the sweep. */
class SweepTest {
  private static final int PHONES = 42;
  private static final int STEPS_A_ROUND = PHONES / 4 + 2;

  private final Phones phones = new Phones();
  private final int[] told = new int[PHONES];

  @BeforeEach
  void attach() {
    phones.putProfile("even", 1, true, true);
    phones.putProfile("odd", 1, true, true);
    phones.putProfile("unused", 1, true, true);
    for (int phone = 0; phone < PHONES; phone++) {
      phones.put(phone, phone % 2 == 0 ? "even" : "odd", false);
      phones.register(phone, FIRST, 0);
    }
  }

  @Test
  void editsOfAnotherProfileSetNothingBack() {
    phones.putProfile("even", 2, true, true);
    phones.putProfile("odd", 2, true, true);
    for (int step = 0; step < 3 * STEPS_A_ROUND; step++) {
      phones.putProfile("unused", 2 + step, true, true);
      step();
    }
    assertThat(told).containsOnly(1);
  }

  @Test
  void aProfileThatIsEditedAllTheTimeStillReachesItsLastPhone() {
    for (int step = 0; step < STEPS_A_ROUND; step++) {
      phones.putProfile("even", 2 + step, true, true);
      phones.putProfile("odd", 2 + step, true, true);
      step();
    }
    assertThat(told).doesNotContain(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void aChangeInMidSweepReachesThePhonesBehindItOnce(int stepsBefore) {
    phones.putProfile("even", 2, true, true);
    for (int step = 0; step < stepsBefore; step++) {
      step();
    }
    phones.putProfile("odd", 2, true, true);
    for (int step = 0; step < STEPS_A_ROUND; step++) {
      phones.reload();
      step();
    }
    assertThat(told).containsOnly(1);
    assertThat(phones.state().eps.nodes.isSweeping()).isFalse();
  }

  private void step() {
    phones.sweep();
    for (int phone = 0; phone < PHONES; phone++) {
      if (!phones.owed(phone).isEmpty()) {
        told[phone]++;
        phones.answer(phone, CopyOutcome.ACCEPTED);
      }
    }
  }
}
