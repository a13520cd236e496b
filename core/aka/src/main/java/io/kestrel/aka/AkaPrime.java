package io.kestrel.aka;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** Derives CK' and IK' for EAP-AKA' (TS 33.402 Annex A.2). One thread reuses an instance. */
final class AkaPrime {
  private static final String HMAC = "HmacSHA256";
  private static final int KEYS_BYTES = Vector.BYTES - Vector.KEYS;
  private static final short SQN_BYTES = 6;

  private @Nullable Mac mac;

  /** Replaces CK and IK in the vector at this offset. */
  void derive(byte[] accessNetwork, byte[] vector, int offset) {
    try {
      mac = mac == null ? Mac.getInstance(HMAC) : mac;
      mac.init(new SecretKeySpec(vector, offset + Vector.KEYS, KEYS_BYTES, HMAC));
      mac.update(
          ByteBuffer.allocate(accessNetwork.length + 11)
              .put((byte) 0x20)
              .put(accessNetwork)
              .putShort((short) accessNetwork.length)
              .put(vector, offset + Vector.AUTN, SQN_BYTES)
              .putShort(SQN_BYTES)
              .array());
      mac.doFinal(vector, offset + Vector.KEYS);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
