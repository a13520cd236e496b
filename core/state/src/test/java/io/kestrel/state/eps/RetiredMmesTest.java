package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Maintenance;
import org.junit.jupiter.api.Test;

class RetiredMmesTest {
  private final Phones phones = new Phones();

  @Test
  void aForgottenMmeIsNotListedForItsIdlePhonesUntilItRegistersOne() {
    phones.add(1);
    phones.add(2);
    phones.register(1, FIRST, 0);
    phones.register(2, SECOND, 0);
    phones.call(new Maintenance.Forget(0, FIRST.key()));
    assertThat(phones.state().eps.records.mmes().hosts()).containsExactly(SECOND);
    phones.reload();
    assertThat(phones.state().eps.records.mmes().hosts()).containsExactly(SECOND);
    phones.register(1, FIRST, 0);
    assertThat(phones.state().eps.records.mmes().hosts()).containsExactlyInAnyOrder(FIRST, SECOND);
  }
}
