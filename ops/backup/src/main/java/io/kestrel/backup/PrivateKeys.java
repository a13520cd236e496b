package io.kestrel.backup;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;

/** The private keys that may open a backup. A folder spans a change of keys, so it can need two. */
public final class PrivateKeys {
  private final List<PrivateKey> keys;

  /** A restore reads each piece several times, and X25519 takes longer than a small one does. */
  private final Map<ByteBuffer, SecretKey> opened = new HashMap<>();

  public PrivateKeys(List<PrivateKey> keys) {
    this.keys = keys;
  }

  /** A wrong key shows only in that the first frame does not open. */
  BackupCipher open(byte[] header, byte[] firstFrame) throws GeneralSecurityException {
    SecretKey secret = opened.get(ByteBuffer.wrap(header));
    if (secret == null) {
      secret = find(header, firstFrame);
      opened.put(ByteBuffer.wrap(header), secret);
    }
    return new BackupCipher(header, secret);
  }

  private SecretKey find(byte[] header, byte[] firstFrame) throws GeneralSecurityException {
    var failure = new GeneralSecurityException("no key fits");
    for (PrivateKey key : keys) {
      SecretKey secret = BackupCipher.secretOf(header, key);
      try {
        new BackupCipher(header, secret).next(Cipher.DECRYPT_MODE, firstFrame);
        return secret;
      } catch (AEADBadTagException e) {
        failure.addSuppressed(e);
      }
    }
    throw failure;
  }
}
