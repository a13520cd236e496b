package io.kestrel.config.setup;

import static io.kestrel.backup.BackupKeys.ALGORITHM;

import io.kestrel.backup.BackupKeys;
import io.kestrel.config.Secrets;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.XECPrivateKey;
import java.security.spec.X509EncodedKeySpec;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;

/** The X25519 keys of backups. */
final class BackupPair {
  private BackupPair() {}

  static KeyPair generate() throws GeneralSecurityException {
    return KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
  }

  /** Works the public key out, since the private one may be all that was saved. */
  static KeyPair read(Path privateKey) throws IOException, GeneralSecurityException {
    var key = (XECPrivateKey) BackupKeys.parsePrivate(privateKey, Secrets.read(privateKey));
    var point = new X25519PrivateKeyParameters(key.getScalar().orElseThrow()).generatePublicKey();
    byte[] encoded = SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(point).getEncoded();
    return new KeyPair(
        KeyFactory.getInstance(ALGORITHM).generatePublic(new X509EncodedKeySpec(encoded)), key);
  }
}
