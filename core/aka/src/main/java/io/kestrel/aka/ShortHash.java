package io.kestrel.aka;

import static io.kestrel.aka.Libcrypto.failure;
import static io.kestrel.aka.Libcrypto.function;
import static io.kestrel.aka.Libcrypto.require;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.ref.Reference.reachabilityFence;

import java.lang.invoke.MethodHandle;

/**
 * SHA-256 of a message that fills two blocks with its padding, in one call to the host's OpenSSL.
 * That is so few instructions that the processor runs the next call beside it, unless the result is
 * read in between. The JDK's hashes do not overlap.
 */
final class ShortHash extends NativeBytes {
  private static final int PADDED_BYTES = 128;

  /** SHA256_CTX of openssl/sha.h, which begins with the hash so far, in eight native words. */
  private static final int CONTEXT = PADDED_BYTES;

  private static final int CONTEXT_BYTES = 112;

  private static final MethodHandle UPDATE =
      function("SHA256_Update", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG);
  private static final MethodHandle INIT = function("SHA256_Init", JAVA_INT, JAVA_LONG);

  /** For messages of one length, from 56 to 119 bytes. FIPS 180-4 5.1.1 gives the padding. */
  ShortHash(int messageBytes) {
    super(CONTEXT + CONTEXT_BYTES);
    putLong(messageBytes, 0x80L << 56);
    putLong(PADDED_BYTES - Long.BYTES, (long) messageBytes * Byte.SIZE);
    try {
      require((int) INIT.invokeExact(address + CONTEXT) == 1);
    } catch (Throwable e) {
      throw failure(e);
    } finally {
      reachabilityFence(this);
    }
  }

  /** The caller has written the message from offset 0, and left the padding behind it alone. */
  void compute() {
    // Whole blocks leave nothing else behind but a length, which only SHA256_Final would read.
    putInts(CONTEXT, 0x6a09e667_bb67ae85L); // FIPS 180-4 5.3.3
    putInts(CONTEXT + 8, 0x3c6ef372_a54ff53aL);
    putInts(CONTEXT + 16, 0x510e527f_9b05688cL);
    putInts(CONTEXT + 24, 0x1f83d9ab_5be0cd19L);
    try {
      long context = address + CONTEXT;
      require((int) UPDATE.invokeExact(context, address, (long) PADDED_BYTES) == 1);
    } catch (Throwable e) {
      throw failure(e);
    } finally {
      reachabilityFence(this);
    }
  }

  /** Eight of the 32 bytes that were last computed. */
  long hash(int offset) {
    return getInts(CONTEXT + offset);
  }
}
