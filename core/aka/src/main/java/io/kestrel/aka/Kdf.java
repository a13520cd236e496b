package io.kestrel.aka;

import static java.util.Objects.requireNonNull;

import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The key derivation function of TS 33.220 Annex B.2. One thread reuses an instance. */
final class Kdf {
  private static final String HMAC = "HmacSHA256";

  private @Nullable Mac mac;

  /** Takes CK and IK from the vector at this offset, for any number of derivations. */
  Kdf useKeysOf(byte[] vector, int offset) {
    try {
      mac = mac == null ? Mac.getInstance(HMAC) : mac;
      mac.init(new SecretKeySpec(vector, offset + Vector.KEYS, Vector.BYTES - Vector.KEYS, HMAC));
      return this;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }

  Kdf begin(int code, byte[] firstParameter) {
    requireNonNull(mac).update((byte) code);
    return add(firstParameter, 0, firstParameter.length);
  }

  Kdf add(byte[] parameter, int start, int length) {
    requireNonNull(mac).update(parameter, start, length);
    mac.update((byte) (length >> Byte.SIZE));
    mac.update((byte) length);
    return this;
  }

  byte[] end() {
    return requireNonNull(mac).doFinal();
  }
}
