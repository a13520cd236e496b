package io.kestrel.aka;

import static io.kestrel.aka.Libcrypto.failure;
import static io.kestrel.aka.Libcrypto.function;
import static io.kestrel.aka.Libcrypto.require;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.kestrel.codec.BigEndian;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * SHA-256 of a message that fills two blocks with its padding, in one call to the host's OpenSSL.
 * That is so few instructions that the processor runs the next call beside it, unless the result is
 * read in between. The JDK's hashes do not overlap.
 */
final class ShortHash {
  private static final int PADDED_BYTES = 128;
  private static final int HASH_WORDS = 8;

  /** SHA256_CTX of openssl/sha.h, which begins with the hash so far. */
  private static final int CONTEXT_WORDS = 28;

  private static final MethodHandle UPDATE =
      function("SHA256_Update", JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG);
  private static final int[] INITIAL = new int[CONTEXT_WORDS];

  static {
    try {
      MethodHandle init = function("SHA256_Init", JAVA_INT, ADDRESS);
      require((int) init.invokeExact(MemorySegment.ofArray(INITIAL)) == 1);
    } catch (Throwable e) {
      throw failure(e);
    }
  }

  /** The caller writes the message, and leaves the padding behind it alone. */
  final byte[] message = new byte[PADDED_BYTES];

  private final MemorySegment messageSegment = MemorySegment.ofArray(message);
  private final int[] context = INITIAL.clone();
  private final MemorySegment contextSegment = MemorySegment.ofArray(context);

  /** For messages of one length, from 56 to 119 bytes. FIPS 180-4 5.1.1 gives the padding. */
  ShortHash(int messageBytes) {
    message[messageBytes] = (byte) 0x80;
    BigEndian.putLong(message, PADDED_BYTES - Long.BYTES, (long) messageBytes * Byte.SIZE);
  }

  void compute() {
    // Whole blocks leave nothing else behind but a length, which only SHA256_Final would read.
    System.arraycopy(INITIAL, 0, context, 0, HASH_WORDS);
    try {
      require((int) UPDATE.invokeExact(contextSegment, messageSegment, (long) PADDED_BYTES) == 1);
    } catch (Throwable e) {
      throw failure(e);
    }
  }

  /** Writes the 32 bytes that were last computed. */
  void copyTo(byte[] out, int offset) {
    for (int word = 0; word < HASH_WORDS; word += 2) {
      long pair = (long) context[word] << Integer.SIZE | Integer.toUnsignedLong(context[word + 1]);
      BigEndian.putLong(out, offset + word * Integer.BYTES, pair);
    }
  }
}
