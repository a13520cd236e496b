package io.kestrel.importer;

import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The key under which a SIM vendor encrypts K and OPc. */
public final class TransportKey {
  /** As agreed with the vendor. None pads. */
  public enum Mode {
    /** Usually with an IV of sixteen 0x23 bytes, as pySim has it. */
    AES_CBC,
    AES_ECB,
    /** Triple DES, usually with an IV of zeros. */
    DES3_CBC,
    DES3_ECB
  }

  private static final int CHECK_BYTES = 3;
  private static final int DES_KEY_BYTES = 8;
  private static final byte PYSIM_IV = 0x23;

  private final Cipher decrypter;
  private final Cipher encrypter;

  /**
   * A wrong key, mode or IV gives plausible but useless SIM keys: see {@link KnownCard}.
   *
   * @param hexIv in place of the mode's usual one
   * @param checkValue the first three bytes, in hex, of a block of zeros encrypted under the key
   */
  public TransportKey(
      String hexKey, Mode mode, @Nullable String hexIv, @Nullable String checkValue) {
    if (!hexKey.matches("(\\p{XDigit}{16}){2,4}")) {
      throw ApiException.invalid("a transport key is 32, 48 or 64 hex digits");
    }
    byte[] key = HexFormat.of().parseHex(hexKey);
    if (checkValue != null
        && !checkValue(
                key, mode == Mode.AES_CBC || mode == Mode.AES_ECB ? Mode.AES_ECB : Mode.DES3_ECB)
            .equalsIgnoreCase(checkValue)) {
      throw ApiException.invalid(
          "the transport key does not match its check value under this cipher");
    }
    decrypter = cipher(Cipher.DECRYPT_MODE, key, mode, hexIv);
    encrypter = cipher(Cipher.ENCRYPT_MODE, key, mode, hexIv);
  }

  /** Tells AES keys apart without revealing them. */
  public static String checkValue(byte[] key) {
    return checkValue(key, Mode.AES_ECB);
  }

  public String decrypt(String field, String hex) {
    return apply(decrypter, Fields.key(field, hex));
  }

  public String encrypt(String hex) {
    return apply(encrypter, HexFormat.of().parseHex(hex));
  }

  private static String checkValue(byte[] key, Mode mode) {
    Cipher cipher = cipher(Cipher.ENCRYPT_MODE, key, mode, null);
    return apply(cipher, new byte[cipher.getBlockSize()]).substring(0, 2 * CHECK_BYTES);
  }

  private static String apply(Cipher cipher, byte[] blocks) {
    try {
      return HexFormat.of().formatHex(cipher.doFinal(blocks));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("a key is a whole number of blocks", e);
    }
  }

  @SuppressWarnings("InsecureCryptoUsage") // The vendors' formats prescribe these.
  private static Cipher cipher(int direction, byte[] key, Mode mode, @Nullable String hexIv) {
    boolean aes = mode == Mode.AES_CBC || mode == Mode.AES_ECB;
    boolean chained = mode == Mode.AES_CBC || mode == Mode.DES3_CBC;
    String algorithm = aes ? "AES" : "DESede";
    // Two-key triple DES uses its first key again as the third.
    byte[] full =
        !aes && key.length == 2 * DES_KEY_BYTES
            ? ByteBuffer.allocate(3 * DES_KEY_BYTES).put(key).put(key, 0, DES_KEY_BYTES).array()
            : key;
    try {
      Cipher cipher = Cipher.getInstance(algorithm + (chained ? "/CBC" : "/ECB") + "/NoPadding");
      byte[] iv = new byte[cipher.getBlockSize()];
      Arrays.fill(iv, aes ? PYSIM_IV : 0);
      if (hexIv != null) {
        if (!chained || !hexIv.matches("\\p{XDigit}{" + 2 * iv.length + "}")) {
          throw ApiException.invalid("an IV is 32 hex digits for aes_cbc, and 16 for des3_cbc");
        }
        iv = HexFormat.of().parseHex(hexIv);
      }
      cipher.init(
          direction, new SecretKeySpec(full, algorithm), chained ? new IvParameterSpec(iv) : null);
      return cipher;
    } catch (GeneralSecurityException e) {
      throw ApiException.invalid("the transport key has the wrong length for " + algorithm);
    }
  }
}
