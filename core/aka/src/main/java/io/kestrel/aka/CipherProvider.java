package io.kestrel.aka;

import static io.kestrel.aka.Libcrypto.failure;
import static io.kestrel.aka.Libcrypto.require;
import static io.kestrel.aka.Libcrypto.slowFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * The functions of one cipher, from the provider that OpenSSL's configuration picks for it
 * (provider-cipher(7)). EVP would call the same, but looks parameters up by name for each key.
 *
 * <pre>
 * OSSL_ALGORITHM: names 8 | properties 8 | functions 8 | description 8
 * OSSL_DISPATCH:  id 4, and 4 unused | function 8
 * </pre>
 */
final class CipherProvider {
  // The ids of openssl/core_dispatch.h.
  static final int NEWCTX = 1;
  static final int ENCRYPT_INIT = 2;
  static final int CIPHER = 6;
  static final int FREECTX = 7;
  private static final int OP_CIPHER = 2;

  private static final long ALGORITHM_BYTES = 32;
  private static final long FUNCTIONS = 16;
  private static final long DISPATCH_BYTES = 16;

  /** What NEWCTX takes. */
  final long context;

  private final MemorySegment functions;

  /** The cipher is never freed, which keeps its provider loaded. */
  CipherProvider(String name) {
    try (Arena arena = Arena.ofConfined()) {
      long cipher =
          (long)
              slowFunction("EVP_CIPHER_fetch", JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG)
                  .invokeExact(0L, arena.allocateFrom(name), 0L);
      require(cipher != 0);
      long provider =
          (long) slowFunction("EVP_CIPHER_get0_provider", JAVA_LONG, JAVA_LONG).invokeExact(cipher);
      require(provider != 0);
      context =
          (long)
              slowFunction("OSSL_PROVIDER_get0_provider_ctx", JAVA_LONG, JAVA_LONG)
                  .invokeExact(provider);
      long algorithms =
          (long)
              slowFunction("OSSL_PROVIDER_query_operation", JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS)
                  .invokeExact(provider, OP_CIPHER, arena.allocate(JAVA_INT));
      functions = functionsOf(name, at(algorithms));
    } catch (Throwable e) {
      throw failure(e);
    }
  }

  MemorySegment function(int id) {
    long offset = 0;
    for (; functions.get(JAVA_INT, offset) != id; offset += DISPATCH_BYTES) {
      require(functions.get(JAVA_INT, offset) != 0);
    }
    return functions.get(ADDRESS, offset + Long.BYTES);
  }

  private static MemorySegment functionsOf(String name, MemorySegment algorithms) {
    for (long offset = 0; ; offset += ALGORITHM_BYTES) {
      String names = at(algorithms.get(JAVA_LONG, offset)).getString(0);
      if (List.of(names.split(":", -1)).contains(name)) {
        return at(algorithms.get(JAVA_LONG, offset + FUNCTIONS));
      }
    }
  }

  /** A text or a table that ends with zeros. */
  private static MemorySegment at(long address) {
    require(address != 0);
    return MemorySegment.ofAddress(address).reinterpret(Integer.MAX_VALUE);
  }
}
