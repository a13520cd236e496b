package io.kestrel.load.procedure;

import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Tbcd;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The names that a test SIM gives in place of its IMSI (TS 33.501 Annex C). */
final class Suci {
  private static final HexFormat HEX = HexFormat.of();
  private static final String HEAD = "suci-0-001-01-0-";
  private static final String CURVE = "X25519";
  private static final int KEY_BYTES = 32;
  private static final int AES_BYTES = 16;
  private static final int TAG_BYTES = 8;

  /** A lab's home key 1, which is that of C.4.3, in the form of X.509. */
  private static final byte[] HOME_KEY =
      HEX.parseHex(
          "302a300506032b656e032100"
              + "5a8d38864820197c3394b92613b20b91633cbd897119273bf8e4a6f4eec0a650");

  private Suci() {}

  static String ofNullScheme(int subscriber) {
    return HEAD + "0-0-" + msin(subscriber);
  }

  static String ofProfileA(int subscriber) {
    try {
      KeyPair own = KeyPairGenerator.getInstance(CURVE).generateKeyPair();
      byte[] encoded = own.getPublic().getEncoded();
      byte[] ownKey = Arrays.copyOfRange(encoded, encoded.length - KEY_BYTES, encoded.length);
      KeyAgreement agreement = KeyAgreement.getInstance(CURVE);
      agreement.init(own.getPrivate());
      agreement.doPhase(
          KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(HOME_KEY)), true);
      byte[] secret = agreement.generateSecret();

      byte[] keyThenCounter = expand(secret, 1, ownKey);
      Cipher aes = Cipher.getInstance("AES/CTR/NoPadding");
      aes.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(keyThenCounter, 0, AES_BYTES, "AES"),
          new IvParameterSpec(keyThenCounter, AES_BYTES, AES_BYTES));
      byte[] text = aes.doFinal(Tbcd.encode(msin(subscriber)));
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(expand(secret, 2, ownKey), mac.getAlgorithm()));
      return HEAD
          + "1-1-"
          + HEX.formatHex(ownKey)
          + HEX.formatHex(text)
          + HEX.formatHex(mac.doFinal(text), 0, TAG_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has these algorithms", e);
    }
  }

  private static byte[] expand(byte[] secret, int counter, byte[] ownKey)
      throws GeneralSecurityException {
    MessageDigest hash = MessageDigest.getInstance("SHA-256");
    hash.update(secret);
    hash.update(new byte[] {0, 0, 0, (byte) counter});
    return hash.digest(ownKey);
  }

  private static String msin(int subscriber) {
    return TestSubscribers.imsi(subscriber).substring("00101".length());
  }
}
