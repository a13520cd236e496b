package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.HexFormat;

/** The secrets of the cluster's tokens. Each has 256 random bits, so a plain hash protects it. */
final class TokenSecrets {
  static final String PREFIX = "hss_";
  private static final SecureRandom RANDOM = new SecureRandom();

  private TokenSecrets() {}

  static String draw() {
    byte[] bits = new byte[32];
    RANDOM.nextBytes(bits);
    return PREFIX + HexFormat.of().formatHex(bits);
  }

  static String hash(String secret) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
