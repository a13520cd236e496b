package io.kestrel.store;

import io.kestrel.codec.Encoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;

/**
 * Seals or opens the frames of one file, in order. A record is one or more frames.
 *
 * <pre>
 * frame: word 4 | AES-GCM ciphertext | tag 16      word: length &lt;&lt; 2 | kind
 * nonce: the frame's index 8 | word 4
 * </pre>
 */
final class FrameCipher {
  /** Small, because the JDK's AES-GCM is fast only once it has been called often. */
  static final int MAX_LENGTH = 8 << 10;

  static final int TAG_BYTES = 16;
  static final int OVERHEAD_BYTES = Integer.BYTES + TAG_BYTES;

  // No kind is 0, so that reserved space never reads as a frame.
  static final int RECORD_GOES_ON = 1;
  static final int RECORD_ENDS = 2;
  static final int FILE_ENDS = 3;

  private final SecretKey key;
  private final Cipher cipher;
  private final ByteBuffer nonce = ByteBuffer.allocate(12).order(ByteOrder.LITTLE_ENDIAN);
  private long index;

  FrameCipher(SecretKey key) {
    this.key = key;
    try {
      cipher = Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has AES-GCM", e);
    }
  }

  static int word(int length, int kind) {
    return length << 2 | kind;
  }

  static int length(int word) {
    return word >>> 2;
  }

  static int kind(int word) {
    return word & 3;
  }

  /** Puts a whole frame into {@code out}. */
  void seal(int word, byte[] plain, int offset, Encoder out) {
    int at = out.putInt(word).claim(length(word) + TAG_BYTES);
    try {
      start(Cipher.ENCRYPT_MODE, word);
      cipher.doFinal(plain, offset, length(word), out.array(), at);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt a frame", e);
    }
  }

  /**
   * Returns false unless the bytes from {@code start}, behind the word, are the file's next frame.
   */
  boolean open(int word, byte[] sealed, int start, byte[] plain, int offset) {
    try {
      start(Cipher.DECRYPT_MODE, word);
      cipher.doFinal(sealed, start, length(word) + TAG_BYTES, plain, offset);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot decrypt a frame", e);
    }
  }

  private void start(int mode, int word) throws GeneralSecurityException {
    nonce.putLong(0, index++).putInt(Long.BYTES, word);
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.array()));
  }
}
