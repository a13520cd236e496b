package io.kestrel.aka;

import static io.kestrel.aka.Libcrypto.failure;
import static io.kestrel.aka.Libcrypto.function;
import static io.kestrel.aka.Libcrypto.require;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.ref.Reference.reachabilityFence;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;

/**
 * AES-128 on single blocks, from the host's OpenSSL. Each AIR brings a new key, and the JDK takes
 * over three times as long to expand one, and leaves 500 bytes of garbage.
 */
final class Aes {
  static final int BLOCK_BYTES = 16;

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
          ADDRESS,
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
          ADDRESS,
          ADDRESS,
          JAVA_LONG,
          ADDRESS,
          JAVA_LONG);

  private final byte[] key = new byte[BLOCK_BYTES];
  private final MemorySegment keySegment = MemorySegment.ofArray(key);
  private final MemorySegment written = MemorySegment.ofArray(new long[1]);
  private final MemorySegment plain;
  private final MemorySegment encrypted;
  private final long context;

  /** {@link #encrypt} reads the one array and writes the other, which is as long. */
  Aes(byte[] plain, byte[] encrypted) {
    this.plain = MemorySegment.ofArray(plain);
    this.encrypted = MemorySegment.ofArray(encrypted).asSlice(0, plain.length);
    try {
      long made = (long) NEW.invokeExact(ECB.context);
      require(made != NULL);
      context = made;
      CLEANER.register(this, () -> free(made));
    } catch (Throwable e) {
      throw failure(e);
    }
    init();
  }

  /** Takes the first 16 bytes. */
  void setKey(byte[] source) {
    System.arraycopy(source, 0, key, 0, BLOCK_BYTES);
    init();
  }

  /** Encrypts the first blocks, each by itself. */
  void encrypt(int length) {
    try {
      long bytes = length;
      require(bytes >= 0 && bytes <= plain.byteSize());
      require((int) CIPHER.invokeExact(context, encrypted, written, bytes, plain, bytes) == 1);
    } catch (Throwable e) {
      throw failure(e);
    } finally {
      reachabilityFence(this);
    }
  }

  private void init() {
    try {
      require((int) INIT.invokeExact(context, keySegment, (long) BLOCK_BYTES, NULL, 0L, NULL) == 1);
    } catch (Throwable e) {
      throw failure(e);
    } finally {
      reachabilityFence(this);
    }
  }

  private static void free(long context) {
    try {
      FREE.invokeExact(context);
    } catch (Throwable e) {
      throw failure(e);
    }
  }
}
