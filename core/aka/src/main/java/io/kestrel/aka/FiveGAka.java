package io.kestrel.aka;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** Derives XRES* and KAUSF (TS 33.501 Annex A.4 and A.2). One thread reuses an instance. */
public final class FiveGAka {
  private static final int XRES_STAR_BYTES = Vector.FIVE_G_BYTES - Vector.XRES_STAR;

  private final Kdf kdf = new Kdf();
  private int network = -1;
  private byte[] name = {};

  /** The serving network name (TS 24.501 9.12.1) for 1000 × MCC + MNC. */
  public static String nameOf(int network) {
    String digits = Integer.toString(1_000_000 + Math.floorMod(network, 1_000_000));
    return "5G:mnc" + digits.substring(4) + ".mcc" + digits.substring(1, 4) + ".3gppnetwork.org";
  }

  /** Turns the vector at this offset, which has CK and IK, into one for 5G. */
  public void derive(int servingNetwork, byte[] vector, int offset) {
    if (servingNetwork != network) {
      network = servingNetwork;
      name = nameOf(network).getBytes(US_ASCII);
    }
    byte[] response =
        kdf.useKeysOf(vector, offset)
            .begin(0x6b, name)
            .add(vector, offset, Vector.XRES)
            .add(vector, offset + Vector.XRES, Vector.AUTN - Vector.XRES)
            .end();
    byte[] kausf = kdf.begin(0x6a, name).add(vector, offset + Vector.AUTN, Vector.SQN_BYTES).end();
    Arrays.fill(vector, offset + Vector.XRES, offset + Vector.AUTN, (byte) 0);
    System.arraycopy(kausf, 0, vector, offset + Vector.KEYS, kausf.length);
    System.arraycopy(
        response,
        response.length - XRES_STAR_BYTES,
        vector,
        offset + Vector.XRES_STAR,
        XRES_STAR_BYTES);
  }
}
