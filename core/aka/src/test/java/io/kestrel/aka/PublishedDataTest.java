package io.kestrel.aka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvFileSource;

class PublishedDataTest {
  private static final HexFormat HEX = HexFormat.of();

  @ParameterizedTest
  @CsvFileSource(resources = "/milenage.csv")
  void milenageGivesEveryOutput(ArgumentsAccessor row) {
    var milenage = new Milenage();
    assertThat(milenage.opc(bytes(row, 0), bytes(row, 4))).isEqualTo(bytes(row, 5));

    milenage.setKeys(bytes(row, 0, 5));
    milenage.compute(bytes(row, 1), 0, number(row, 2), (int) number(row, 3));
    byte[] keys = new byte[32];
    milenage.ckThenIk(keys, 0);
    assertThat(milenage.macA()).isEqualTo(number(row, 6));
    assertThat(milenage.macS()).isEqualTo(number(row, 7));
    assertThat(milenage.res()).isEqualTo(number(row, 8));
    assertThat(keys).isEqualTo(bytes(row, 9, 10));
    assertThat(milenage.ak()).isEqualTo(number(row, 11));
    assertThat(milenage.resynchronisationAk()).isEqualTo(number(row, 12));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/milenage.csv")
  void vectorsCarryThePublishedAutn(ArgumentsAccessor row) {
    var centre = centre(bytes(row, 0, 5), bytes(row, 1));
    int amf = (int) number(row, 3);
    byte[] vector = new byte[Vector.BYTES];
    if ((amf & Vector.SEPARATION_BIT) == 0) {
      centre.utranVector(number(row, 2), amf | Vector.SEPARATION_BIT, vector, 0);
      assertThat(vector).isEqualTo(bytes(row, 1, 8, 13, 9, 10));
    } else {
      centre.eutranVector(number(row, 2), amf & ~Vector.SEPARATION_BIT, 0x00f110, vector, 0);
      assertThat(vector).startsWith(bytes(row, 1, 8, 13));
    }
  }

  /** The first case of RFC 5448 appendix C. */
  @Test
  void akaPrimeGivesThePublishedKeys() {
    byte[] vector =
        HexFormat.of()
            .parseHex(
                "00".repeat(Vector.AUTN)
                    + "bb52e91c747a"
                    + "00".repeat(10)
                    + "5349fbe098649f948f5d2e973a81c00f"
                    + "9744871ad32bf9bbd1dd5ce54e3e2e5a");

    new AkaPrime().derive("WLAN".getBytes(UTF_8), vector, 0);

    assertThat(HexFormat.of().formatHex(vector))
        .endsWith("0093962d0dd84aa5684b045c9edffa04" + "ccfc230ca74fcc96c0a5d61164f5a76c");
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/kasme.csv")
  void eutranVectorHasKasmeForTwoAndThreeDigitNetworks(ArgumentsAccessor row) {
    byte[] out = new byte[3 + Vector.BYTES];
    centre(bytes(row, 0, 1), bytes(row, 2))
        .eutranVector(number(row, 3), (int) number(row, 4), (int) number(row, 5), out, 3);
    assertThat(Arrays.copyOfRange(out, 3, out.length)).isEqualTo(bytes(row, 2, 6, 7, 8));
  }

  @ParameterizedTest
  @CsvFileSource(resources = "/auts.csv")
  void onlyAValidAutsGivesItsSqn(ArgumentsAccessor row) {
    assertThat(centre(bytes(row, 0, 1), new byte[0]).sqnOf(bytes(row, 2)))
        .isEqualTo(row.getBoolean(4) ? number(row, 3) : -1);
  }

  @Test
  void vectorsThatAreMadeTogetherAreThoseThatAreMadeAlone() {
    var random = new Random(1);
    byte[] keys = new byte[32];
    for (int count = 0; count <= 5; count++) {
      byte[] rands = new byte[16 * count];
      random.nextBytes(keys);
      random.nextBytes(rands);
      byte[] together = new byte[count * Vector.BYTES];
      centre(keys, rands).eutranVectors(Sqn.of(70, 9), count, 1, 0x00f110, together, 0);
      byte[] alone = new byte[together.length];
      var centre = centre(keys, rands);
      for (int i = 0; i < count; i++) {
        centre.eutranVector(Sqn.of(70 + i, 9), 1, 0x00f110, alone, i * Vector.BYTES);
      }
      assertThat(together).isEqualTo(alone);
    }
  }

  @Test
  void sqnHasIndInItsLowBitsAndNeverWraps() {
    assertThat(Sqn.of(8782631830960L, 7)).isEqualTo(0xff9bb4d0b607L);
    assertThat(Sqn.seq(0xff9bb4d0b607L)).isEqualTo(8782631830960L);
    assertThat(Sqn.ind(0xff9bb4d0b607L)).isEqualTo(7);
    assertThatIllegalArgumentException().isThrownBy(() -> Sqn.of(Sqn.MAX_SEQ + 1, 0));
  }

  private static AuthenticationCentre centre(byte[] keys, byte[] rand) {
    var centre = new AuthenticationCentre(ByteBuffer.wrap(rand)::getLong);
    centre.setKeys(keys);
    return centre;
  }

  private static byte[] bytes(ArgumentsAccessor row, int... columns) {
    var hex = new StringBuilder();
    for (int column : columns) {
      hex.append(row.getString(column));
    }
    return HEX.parseHex(hex);
  }

  private static long number(ArgumentsAccessor row, int column) {
    return HexFormat.fromHexDigitsToLong(row.getString(column));
  }
}
