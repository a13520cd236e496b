package io.kestrel.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads X25519 keys from PEM files, as OpenSSL writes them. */
public final class BackupKeys {
  public static final String ALGORITHM = "X25519";

  private BackupKeys() {}

  public static Optional<PublicKey> readIfNamed(@Nullable Path file) throws IOException {
    return file == null ? Optional.empty() : Optional.of(readPublic(file));
  }

  public static PublicKey readPublic(Path file) throws IOException {
    try {
      return KeyFactory.getInstance(ALGORITHM)
          .generatePublic(new X509EncodedKeySpec(der(Files.readString(file, ISO_8859_1))));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not an X25519 public key in PEM", e);
    }
  }

  /** The caller reads the file, since it must also check who else can. */
  public static PrivateKey parsePrivate(Path file, String pem) throws IOException {
    try {
      return KeyFactory.getInstance(ALGORITHM).generatePrivate(new PKCS8EncodedKeySpec(der(pem)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(file + " is not an X25519 private key in PEM", e);
    }
  }

  private static byte[] der(String pem) {
    return Base64.getMimeDecoder().decode(pem.replaceAll("-----[A-Z ]+-----", ""));
  }
}
