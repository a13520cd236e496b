package io.kestrel.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Large blocks from the C library. The JDK's own allocator would touch all of each, count it
 * against {@code MaxDirectMemorySize}, and leave it on small pages.
 */
public final class Chunks {
  private static final long PAGE_BYTES = 4 << 10;
  static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final MethodHandle ALIGNED_ALLOC =
      function("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private Chunks() {}

  /** The address of a block, of a power of two in size, that is freed with the arena. */
  static long allocate(long bytes, Arena lifetime) {
    return allocate(bytes, bytes > HUGE_PAGE_BYTES, lifetime).address();
  }

  /** One huge page, if the kernel has one. It is freed once it is unreachable. */
  public static ByteBuffer hugePage() {
    return allocate(HUGE_PAGE_BYTES, true, Arena.ofAuto()).asByteBuffer();
  }

  private static MemorySegment allocate(long bytes, boolean huge, Arena lifetime) {
    MemorySegment chunk;
    try {
      chunk = (MemorySegment) ALIGNED_ALLOC.invokeExact(huge ? HUGE_PAGE_BYTES : PAGE_BYTES, bytes);
      if (huge && chunk.address() != 0) {
        // Only advice: where the kernel declines, small pages serve.
        MADVISE.invokeExact(chunk, bytes, MADV_HUGEPAGE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
    if (chunk.address() == 0) {
      throw new OutOfMemoryError("the system has no memory left for subscribers");
    }
    return chunk.reinterpret(bytes, lifetime, Chunks::free);
  }

  /** The system takes this part of a block back, until it is next touched. */
  static void discard(long address, long bytes) {
    try {
      MADVISE.invokeExact(MemorySegment.ofAddress(address), bytes, MADV_DONTNEED);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }

  private static void free(MemorySegment chunk) {
    try {
      FREE.invokeExact(chunk);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
