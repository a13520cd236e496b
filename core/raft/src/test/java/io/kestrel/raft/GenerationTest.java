package io.kestrel.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerationTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5})
  void tenThousandRebuildsAreNoWaiverAndTheNextWaiverStillIs(int waiversBeforeTheUpgrade) {
    long first = Generation.after(0, false, random);
    for (int i = 0; i < waiversBeforeTheUpgrade; i++) {
      first = Generation.after(Generation.waiverOf(first), false, random);
    }
    assertThat(Generation.waivedPart(first)).isEqualTo((long) waiversBeforeTheUpgrade << 44);
    long last = first;
    // Beside a dead site, a rebuild passes the unseen tries twice.
    for (int step = 0; step < 2 * 10_000; step++) {
      long base = Generation.widened(Generation.pastUnseenTries(last), Level.V7);
      assertThat(base).isGreaterThan(last);
      last = Generation.after(base, true, random);
    }
    assertThat(Generation.waivedPart(last)).isEqualTo(Generation.waivedPart(first));
    assertThat(Generation.isWaivedBetween(first, last)).isFalse();
    assertThat(Generation.isWaivedBetween(1L << 32, last)).isEqualTo(waiversBeforeTheUpgrade > 0);

    long waiver = Generation.waiverOf(last);
    assertThat(Generation.waivedPart(waiver)).isEqualTo(Generation.waivedPart(last) + (1L << 44));
    assertThat(Generation.isWaivedBetween(first, waiver)).isTrue();
    assertThat(Generation.isWaivedBetween(last, waiver)).isTrue();
  }
}
