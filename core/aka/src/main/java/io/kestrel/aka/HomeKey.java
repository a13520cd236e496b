package io.kestrel.aka;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A private key of the home network, which reveals the MSIN in a SUCI (TS 33.501 Annex C.3).
 * Threads may share an instance.
 */
public final class HomeKey {
  /** A protection scheme. */
  public enum Profile {
    A(1, 32),
    B(2, 33);

    public final int scheme;
    private final int publicKeyBytes;

    Profile(int scheme, int publicKeyBytes) {
      this.scheme = scheme;
      this.publicKeyBytes = publicKeyBytes;
    }
  }

  /** A public key, an MSIN of ten digits, and a tag. */
  public static final int MAX_OUTPUT_BYTES = 33 + 5 + 8;

  private static final int TAG_BYTES = 8;
  private static final int AES_BYTES = 16;

  private final Profile profile;
  private final KeyAgreement agreement;

  /** Takes 32 bytes. */
  public HomeKey(Profile profile, byte[] privateKey) {
    this.profile = profile;
    agreement =
        profile == Profile.A
            ? new KeyAgreement.X25519(privateKey)
            : new KeyAgreement.P256(privateKey);
  }

  public Profile profile() {
    return profile;
  }

  /** What a SIM stores. That of profile B is compressed. */
  public byte[] publicKey() {
    return agreement.publicKey();
  }

  /** The plain text of a scheme output, or null if it was not made for this key. */
  public byte @Nullable [] reveal(byte[] output) {
    int textStart = profile.publicKeyBytes;
    int tagStart = output.length - TAG_BYTES;
    byte[] phonesKey = Arrays.copyOf(output, textStart);
    byte[] secret = tagStart > textStart ? agreement.secretWith(phonesKey) : null;
    if (secret == null) {
      return null;
    }
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(expand(secret, 2, phonesKey), mac.getAlgorithm()));
      mac.update(output, textStart, tagStart - textStart);
      byte[] tag = Arrays.copyOfRange(output, tagStart, output.length);
      if (!MessageDigest.isEqual(tag, Arrays.copyOf(mac.doFinal(), TAG_BYTES))) {
        return null;
      }
      byte[] keyThenCounter = expand(secret, 1, phonesKey);
      Cipher aes = Cipher.getInstance("AES/CTR/NoPadding");
      aes.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(keyThenCounter, 0, AES_BYTES, "AES"),
          new IvParameterSpec(keyThenCounter, AES_BYTES, AES_BYTES));
      return aes.doFinal(output, textStart, tagStart - textStart);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has SHA-256 and AES", e);
    }
  }

  /** One block of the KDF of ANSI X9.63. */
  private static byte[] expand(byte[] secret, int counter, byte[] phonesKey)
      throws GeneralSecurityException {
    MessageDigest hash = MessageDigest.getInstance("SHA-256");
    hash.update(secret);
    hash.update(new byte[] {0, 0, 0, (byte) counter});
    return hash.digest(phonesKey);
  }
}
