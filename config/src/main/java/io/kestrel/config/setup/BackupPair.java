package io.kestrel.config.setup;

import io.kestrel.config.ConfigException;
import io.kestrel.config.Secrets;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.XECPrivateKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.util.encoders.DecoderException;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/** The X25519 keys of backups. */
final class BackupPair {
  private static final String ALGORITHM = "X25519";

  private BackupPair() {}

  static KeyPair generate() throws GeneralSecurityException {
    return KeyPairGenerator.getInstance(ALGORITHM).generateKeyPair();
  }

  /** Works the public key out, since the private one may be all that was saved. */
  static KeyPair read(Path privateKey) {
    try (var reader = new PemReader(new StringReader(Secrets.read(privateKey)))) {
      PemObject pem = reader.readPemObject();
      KeyFactory keys = KeyFactory.getInstance(ALGORITHM);
      var key =
          (XECPrivateKey)
              keys.generatePrivate(
                  new PKCS8EncodedKeySpec(pem == null ? new byte[0] : pem.getContent()));
      var point = new X25519PrivateKeyParameters(key.getScalar().orElseThrow()).generatePublicKey();
      byte[] encoded = SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(point).getEncoded();
      return new KeyPair(keys.generatePublic(new X509EncodedKeySpec(encoded)), key);
    } catch (IOException | GeneralSecurityException | DecoderException e) {
      throw new ConfigException(privateKey + " is not an X25519 private key in PEM");
    }
  }
}
