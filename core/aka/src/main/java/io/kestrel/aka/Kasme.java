package io.kestrel.aka;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Derives KASME (TS 33.401 Annex A.2). One thread reuses an instance. */
public final class Kasme {
  public static final int BYTES = 32;

  private static final String ALGORITHM = "HmacSHA256";
  private static final int INPUT_BYTES = 14;

  private final Mac hmac;
  private final byte[] input = new byte[INPUT_BYTES];

  public Kasme() {
    try {
      hmac = Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has HMAC-SHA-256", e);
    }
  }

  /**
   * Replaces CK and IK, at this offset, with KASME.
   *
   * @param visitedPlmn the three octets of Visited-PLMN-Id, the first one highest
   * @param maskedSqn SQN xor AK
   */
  public void derive(int visitedPlmn, long maskedSqn, byte[] keys, int offset) {
    // FC = 0x10, the serving network and its length 3, the masked SQN and its length 6.
    BigEndian.putLong(input, 0, 0x10L << 56 | (visitedPlmn & 0xffffffL) << 32 | 3 << 16);
    BigEndian.putLong(input, 6, maskedSqn << 16 | 6);
    try {
      hmac.init(new SecretKeySpec(keys, offset, BYTES, ALGORITHM));
      hmac.update(input);
      hmac.doFinal(keys, offset);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("any 32 bytes are an HMAC key", e);
    }
  }
}
