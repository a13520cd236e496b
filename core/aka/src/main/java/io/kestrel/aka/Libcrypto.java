package io.kestrel.aka;

import static java.lang.foreign.ValueLayout.ADDRESS;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/** The host's OpenSSL. */
final class Libcrypto {
  static final SymbolLookup LIBRARY = SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());

  private Libcrypto() {}

  /** The calls are short, so they may read the heap and need not leave Java's thread state. */
  static MethodHandle function(String name, MemoryLayout result, MemoryLayout... takes) {
    return function(LIBRARY.findOrThrow(name), result, takes);
  }

  static MethodHandle function(MemorySegment address, MemoryLayout result, MemoryLayout... takes) {
    return Linker.nativeLinker()
        .downcallHandle(
            address, FunctionDescriptor.of(result, takes), Linker.Option.critical(true));
  }

  /** One that may take a lock or read a file. */
  static MethodHandle slowFunction(String name, MemoryLayout result, MemoryLayout... takes) {
    return Linker.nativeLinker()
        .downcallHandle(LIBRARY.findOrThrow(name), FunctionDescriptor.of(result, takes));
  }

  static MethodHandle destructor(String name) {
    return Linker.nativeLinker()
        .downcallHandle(LIBRARY.findOrThrow(name), FunctionDescriptor.ofVoid(ADDRESS));
  }

  /** An object of OpenSSL's, which is freed with the arena. */
  static MemorySegment owned(MemorySegment object, Arena arena, MethodHandle destructor) {
    require(object.address() != 0);
    return object.reinterpret(
        arena,
        address -> {
          try {
            destructor.invokeExact(address);
          } catch (Throwable e) {
            throw failure(e);
          }
        });
  }

  static void require(boolean succeeded) {
    if (!succeeded) {
      throw new IllegalStateException("the call failed");
    }
  }

  static IllegalStateException failure(Throwable cause) {
    return new IllegalStateException("cannot use OpenSSL", cause);
  }
}
