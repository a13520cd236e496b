package io.kestrel.aka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FiveGTest {
  private static final HexFormat HEX = HexFormat.of();

  // TS 33.501 C.4.3 and C.4.4.
  private static final HomeKey A =
      new HomeKey(
          HomeKey.Profile.A,
          HEX.parseHex("c53c22208b61860b06c62e5406a7b330c2b577aa5558981510d128247d38bd1d"));
  private static final HomeKey B =
      new HomeKey(
          HomeKey.Profile.B,
          HEX.parseHex("f1ab1074477ebcc7f554ea1c5fc368b1616730155e0041ac447d6301975fecda"));
  private static final Map<HomeKey, byte[]> OUTPUTS =
      Map.of(
          A,
              HEX.parseHex(
                  "b2e92f836055a255837debf850b528997ce0201cb82adfe4be1f587d07d8457dcb02352410cddd9e730ef3fa87"),
          B,
              HEX.parseHex(
                  "039aab8376597021e855679a9778ea0b67396e68c66df32c0f41e9acca2da9b9d146a33fc2716ac7dae96aa30a4d"));

  @Test
  void theFirstSetOfMilenageGivesKnownKeys() {
    var rand = ByteBuffer.wrap(HEX.parseHex("23553cbe9637a89d218ae64dae47bf35"));
    var centre = new AuthenticationCentre(rand::getLong);
    centre.setKeys(
        HEX.parseHex("465b5ce8b199b49faa5f0a2ee238a6bccd63cb71954a9f4e48a5994e37a02baf"));
    byte[] vector = new byte[Vector.FIVE_G_BYTES];
    centre.fiveGVector(0xff9bb4d0b607L, 0xb9b9, 1001, vector, 0);
    assertThat(HEX.formatHex(vector, Vector.XRES, vector.length))
        .isEqualTo(
            "0000000000000000"
                + "55f328b43577b9b94a9ffac354dfafb3"
                + "474698caf02cc715db2ec0726510cfee6caa5bb1a649cb01224f2e23af94de1b"
                + "f236a7417272bfb2d66d4d670733b527");
  }

  @Test
  void thePublishedSucisAreRevealed() {
    OUTPUTS.forEach(
        (key, output) -> assertThat(key.reveal(output)).isEqualTo(HEX.parseHex("00012080f6")));
    assertThat(HEX.formatHex(A.publicKey()))
        .isEqualTo("5a8d38864820197c3394b92613b20b91633cbd897119273bf8e4a6f4eec0a650");
    assertThat(HEX.formatHex(B.publicKey()))
        .isEqualTo("0272da71976234ce833a6907425867b82e074d44ef907dfb4b3e21c1c2256ebcd1");
  }

  @Test
  void noChangedOrShortenedOutputIsRevealed() {
    OUTPUTS.forEach((key, output) -> {
      for (int bit = 0; bit < output.length * Byte.SIZE; bit++) {
        byte[] changed = output.clone();
        changed[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
        assertThat(key.reveal(changed)).isNull();
        assertThat(key.reveal(Arrays.copyOf(output, bit / Byte.SIZE))).isNull();
      }
      assertThat(key.reveal(new byte[output.length])).isNull();
    });
  }
}
