package io.kestrel.aka;

import static io.kestrel.aka.Libcrypto.failure;
import static io.kestrel.aka.Libcrypto.function;
import static io.kestrel.aka.Libcrypto.require;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.ref.Reference.reachabilityFence;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;

/**
 * AES-128 on single blocks, from the host's OpenSSL. Each AIR brings a new key, and the JDK takes
 * over three times as long to expand one, and leaves 500 bytes of garbage.
 */
final class Aes extends NativeBytes {
  static final int BLOCK_BYTES = 16;
  static final int MOST_BYTES = 20 * BLOCK_BYTES;

  private static final long NULL = 0;
  private static final Cleaner CLEANER = Cleaner.create();
  private static final CipherProvider ECB = new CipherProvider("AES-128-ECB");
  private static final MethodHandle NEW =
      function(ECB.function(CipherProvider.NEWCTX), JAVA_LONG, JAVA_LONG);
  private static final MethodHandle FREE =
      Linker.nativeLinker()
          .downcallHandle(
              ECB.function(CipherProvider.FREECTX), FunctionDescriptor.ofVoid(JAVA_LONG));

  /** It takes the context, a key and its length, an IV and its length, and parameters. */
  private static final MethodHandle INIT =
      function(
          ECB.function(CipherProvider.ENCRYPT_INIT),
          JAVA_INT,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG);

  /**
   * It takes the context, the output, a place for its length, its room, the input and its length.
   */
  private static final MethodHandle CIPHER =
      function(
          ECB.function(CipherProvider.CIPHER),
          JAVA_INT,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG,
          JAVA_LONG);

  private static final int PLAIN = 0;
  private static final int ENCRYPTED = PLAIN + MOST_BYTES;
  private static final int KEY = ENCRYPTED + MOST_BYTES;
  private static final int WRITTEN = KEY + BLOCK_BYTES;

  private final long context;

  Aes() {
    super(WRITTEN + Long.BYTES);
    try {
      long made = (long) NEW.invokeExact(ECB.context);
      require(made != NULL);
      context = made;
      CLEANER.register(this, () -> free(made));
    } catch (Throwable e) {
      throw failure(e);
    }
    setKey(0, 0);
  }

  void setKey(long high, long low) {
    putLong(KEY, high);
    putLong(KEY + Long.BYTES, low);
    try {
      long key = address + KEY;
      require((int) INIT.invokeExact(context, key, (long) BLOCK_BYTES, NULL, 0L, NULL) == 1);
    } catch (Throwable e) {
      throw failure(e);
    } finally {
      reachabilityFence(this);
    }
  }

  void putPlain(int offset, long high, long low) {
    putLong(PLAIN + offset, high);
    putLong(PLAIN + offset + Long.BYTES, low);
  }

  /** Encrypts the first blocks, each by itself. */
  void encrypt(int length) {
    try {
      require(length >= 0 && length <= MOST_BYTES);
      long out = address + ENCRYPTED;
      long in = address + PLAIN;
      long size = length;
      require((int) CIPHER.invokeExact(context, out, address + WRITTEN, size, in, size) == 1);
    } catch (Throwable e) {
      throw failure(e);
    } finally {
      reachabilityFence(this);
    }
  }

  /** Half a block. */
  long encrypted(int offset) {
    return getLong(ENCRYPTED + offset);
  }

  private static void free(long context) {
    try {
      FREE.invokeExact(context);
    } catch (Throwable e) {
      throw failure(e);
    }
  }
}
