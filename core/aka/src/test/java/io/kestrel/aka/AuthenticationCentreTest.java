package io.kestrel.aka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticationCentreTest {
  private static final int PLMN = 0x00f110;

  @ParameterizedTest
  @CsvSource({"6, 1000, 0", "-1, 1000, 0", "2, 143, 0", "1, 72, 1", "1, 72, -1"})
  void nothingIsWrittenBeyondItsMemoryOrTheArray(int count, int length, int offset) {
    byte[] out = new byte[length];
    assertThatThrownBy(() -> centre().eutranVectors(0, count, 0, PLMN, out, offset))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThat(out).containsOnly(0);
  }

  private static AuthenticationCentre centre() {
    var random = new SplittableRandom(1);
    byte[] keys = new byte[32];
    random.nextBytes(keys);
    var centre = new AuthenticationCentre(random);
    centre.setKeys(keys);
    return centre;
  }
}
