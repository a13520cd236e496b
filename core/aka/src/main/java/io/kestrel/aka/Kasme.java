package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Derives KASME (TS 33.401 Annex A.2). One thread reuses an instance.
 *
 * <p>The HMAC is written out as its two hashes (RFC 2104). Each key is used once, and the JDK's
 * {@code Mac} takes as long to set one up as to hash.
 */
public final class Kasme {
  public static final int BYTES = 32;

  private static final int BLOCK_BYTES = 64;
  private static final int INPUT_BYTES = 14;
  private static final long IPAD = 0x3636363636363636L;
  private static final long OPAD = 0x5c5c5c5c5c5c5c5cL;

  private final MessageDigest sha256;
  private final byte[] inner = new byte[BLOCK_BYTES + INPUT_BYTES];
  private final byte[] outer = new byte[BLOCK_BYTES + BYTES];

  public Kasme() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
    Arrays.fill(inner, (byte) IPAD);
    Arrays.fill(outer, (byte) OPAD);
  }

  /**
   * Replaces CK and IK, at this offset, with KASME.
   *
   * @param visitedPlmn the three octets of Visited-PLMN-Id, the first one highest
   * @param maskedSqn SQN xor AK
   */
  public void derive(int visitedPlmn, long maskedSqn, byte[] keys, int offset) {
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      long key = getLong(keys, offset + at);
      putLong(inner, at, key ^ IPAD);
      putLong(outer, at, key ^ OPAD);
    }
    // FC = 0x10, the serving network and its length 3, the masked SQN and its length 6.
    putLong(inner, BLOCK_BYTES, 0x10L << 56 | (visitedPlmn & 0xffffffL) << 32 | 3 << 16);
    putLong(inner, BLOCK_BYTES + 6, maskedSqn << 16 | 6);
    try {
      sha256.update(inner);
      sha256.digest(outer, BLOCK_BYTES, BYTES);
      sha256.update(outer);
      sha256.digest(keys, offset, BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the output has room for a hash", e);
    }
  }
}
