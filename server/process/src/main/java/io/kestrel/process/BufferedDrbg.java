package io.kestrel.process;

import io.kestrel.codec.BigEndian;
import io.kestrel.codec.Invariant;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * One thread's unpredictable numbers. The JDK's DRBG hashes once for every two RANDs, so it gives
 * only keys. Each makes 64 KiB with AES-256 in counter mode, and is used for nothing else.
 */
public final class BufferedDrbg implements RandomGenerator {
  /** Small, since only a cipher that is called often gets the compiler's fast code. */
  private static final int BLOCK_BYTES = 512;

  private static final int BLOCKS_A_KEY = 128;
  private static final int KEY_BYTES = 32;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final IvParameterSpec FIRST_COUNTER = new IvParameterSpec(new byte[16]);

  private final SecureRandom drbg;
  private final Cipher aes;
  private final byte[] block = new byte[BLOCK_BYTES];
  private int blocksLeft;
  private int position = BLOCK_BYTES;

  public BufferedDrbg() {
    try {
      drbg = SecureRandom.getInstance("DRBG");
      aes = Cipher.getInstance("AES/CTR/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has a DRBG and AES", e);
    }
  }

  @Override
  public long nextLong() {
    if (position == BLOCK_BYTES) {
      refill();
    }
    position += Long.BYTES;
    return BigEndian.getLong(block, position - Long.BYTES);
  }

  private void refill() {
    try {
      if (blocksLeft == 0) {
        byte[] key = new byte[KEY_BYTES];
        drbg.nextBytes(key);
        aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), FIRST_COUNTER);
        blocksLeft = BLOCKS_A_KEY;
      }
      blocksLeft--;
      Invariant.check(aes.update(ZEROS, 0, BLOCK_BYTES, block) == BLOCK_BYTES, "all bytes are new");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the key and the block have the right sizes", e);
    }
    position = 0;
  }
}
