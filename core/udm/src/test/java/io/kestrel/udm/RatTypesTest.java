package io.kestrel.udm;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Syntax;
import org.junit.jupiter.api.Test;

class RatTypesTest {
  @Test
  void denyingNrDeniesEachOfItsTerrestrialKinds() {
    assertThat(RatTypes.deniedBy(Syntax.RATS.bitsOf("nr")))
        .containsExactly("NR", "NR_EREDCAP", "NR_REDCAP", "NR_U");
  }
}
