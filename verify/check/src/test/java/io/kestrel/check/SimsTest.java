package io.kestrel.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.AuthenticationCentre;
import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SimsTest {
  private final Sims sims = new Sims(new Range(5, 10), 1, 100);
  private final AuthenticationCentre centre = new AuthenticationCentre(new SplittableRandom(1));

  @Test
  void identitiesAndKeysFollowTheRule() {
    assertThat(TestSubscribers.imsi(42)).isEqualTo("001010000000042");
    assertThat(TestSubscribers.msisdn(42)).isEqualTo("999000000042");
    assertThat(new TestSubscribers(1).keys(42))
        .asHexString()
        .isEqualToIgnoringCase("d050d09c253d90df1962f437179e80a51716d07f2811b880476f057817047016");
  }

  @Test
  void aChangeToAnyByteOfAVectorIsNoticed() {
    byte[] vector = vector(Sqn.of(9, 3));
    assertThat(sims.verify(7, TestSubscribers.PLMN, vector, 0)).isEqualTo(Sqn.of(9, 3));
    for (int i = 0; i < Vector.BYTES; i++) {
      vector[i] ^= 1;
      assertThat(sims.verify(7, TestSubscribers.PLMN, vector, 0)).isEqualTo(Sims.FORGED);
      vector[i] ^= 1;
    }
  }

  @Test
  void appliesTheArrayDeltaAndTheAgeLimit() {
    assertThat(sims.challenge(7, Sqn.of(0, 0))).isEqualTo(Freshness.OVERTAKEN);
    assertThat(sims.challenge(7, Sqn.of(Sqn.DELTA + 1, 0))).isEqualTo(Freshness.TOO_FAR_AHEAD);
    assertThat(sims.challenge(7, Sqn.of(Sqn.DELTA, 0))).isEqualTo(Freshness.FRESH);
    assertThat(sims.challenge(7, Sqn.of(Sqn.DELTA, 0))).isEqualTo(Freshness.OVERTAKEN);
    assertThat(sims.challenge(7, Sqn.of(Sqn.DELTA - 100, 1))).isEqualTo(Freshness.TOO_OLD);
    assertThat(sims.challenge(7, Sqn.of(Sqn.DELTA - 99, 1))).isEqualTo(Freshness.FRESH);
  }

  @Test
  void autsCarriesTheHighestSqn() {
    sims.challenge(7, Sqn.of(50, 12));
    sims.challenge(7, Sqn.of(40, 31));
    byte[] info = sims.resynchronisation(7, vector(1), 0);
    assertThat(centre.sqnOf(info)).isEqualTo(Sqn.of(50, 12));
  }

  @Test
  void slotsKeepTheirWordsAsTheyGrow() {
    var table = new SlotTable(new Range(0, 1000), 2, Runnable::run);
    long[] expected = new long[1000 * 64];
    var random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      int at = random.nextInt(expected.length);
      assertThat(table.get(at / 64, at % 32, at / 32 % 2)).isEqualTo(expected[at]);
      expected[at] = random.nextLong();
      table.put(at / 64, at % 32, at / 32 % 2, expected[at]);
    }
  }

  private byte[] vector(long sqn) {
    byte[] vector = new byte[Vector.BYTES];
    centre.setKeys(new TestSubscribers(1).keys(7));
    centre.eutranVector(sqn, TestSubscribers.AMF, TestSubscribers.PLMN, vector, 0);
    return vector;
  }
}
