package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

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

  private final ShortHash inner = new ShortHash(BLOCK_BYTES + INPUT_BYTES);
  private final ShortHash outer = new ShortHash(BLOCK_BYTES + BYTES);

  public Kasme() {
    for (int at = 0; at < BLOCK_BYTES; at += Long.BYTES) {
      inner.putLong(at, IPAD);
      outer.putLong(at, OPAD);
    }
  }

  /**
   * Replaces CK and IK, at this offset, with KASME.
   *
   * @param visitedPlmn the three octets of Visited-PLMN-Id, the first one highest
   * @param maskedSqn SQN xor AK
   */
  public void derive(int visitedPlmn, long maskedSqn, byte[] keys, int offset) {
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      setKey(at, getLong(keys, offset + at));
    }
    hashInner(visitedPlmn, maskedSqn);
    hashOuter();
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      putLong(keys, offset + at, result(at));
    }
  }

  /** Takes eight bytes of CK and IK. */
  void setKey(int offset, long bytes) {
    inner.putLong(offset, bytes ^ IPAD);
    outer.putLong(offset, bytes ^ OPAD);
  }

  /** The first of three steps. Instances that take each step in turn need about half the time. */
  void hashInner(int visitedPlmn, long maskedSqn) {
    // FC = 0x10, the serving network and its length 3, the masked SQN and its length 6.
    inner.putLong(BLOCK_BYTES, 0x10L << 56 | (visitedPlmn & 0xffffffL) << 32 | 3 << 16);
    inner.putLong(BLOCK_BYTES + 6, maskedSqn << 16 | 6);
    inner.compute();
  }

  void hashOuter() {
    for (int at = 0; at < BYTES; at += Long.BYTES) {
      outer.putLong(BLOCK_BYTES + at, inner.hash(at));
    }
    outer.compute();
  }

  /** Eight bytes of KASME. */
  long result(int offset) {
    return outer.hash(offset);
  }
}
