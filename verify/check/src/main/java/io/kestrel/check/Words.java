package io.kestrel.check;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;

/**
 * A large array of longs that start as 0, off the heap and on huge pages. With small ones, a visit
 * to a random subscriber misses the page tables as well as the caches.
 */
@SuppressWarnings("restricted")
final class Words {
  private static final long LINE_BYTES = 64;
  private static final long PAGE_BYTES = 4 << 10;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final VarHandle WORDS = JAVA_LONG.varHandle();
  private static final MethodHandle CALLOC =
      function("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private final MemorySegment memory;

  /** Returns at once, unlike an arena, which clears its memory. A page comes when it is used. */
  Words(long count) {
    long bytes = count * Long.BYTES;
    var block = (MemorySegment) call(CALLOC, bytes + LINE_BYTES, 1L);
    if (block.address() == 0) {
      throw new OutOfMemoryError("the system has no memory left for the checker");
    }
    if (bytes > HUGE_PAGE_BYTES) {
      call(MADVISE, block.address() & -PAGE_BYTES, bytes, MADV_HUGEPAGE);
    }
    memory =
        block
            .reinterpret(bytes + LINE_BYTES, Arena.ofAuto(), unused -> call(FREE, unused))
            .asSlice(-block.address() & LINE_BYTES - 1, bytes);
  }

  /** With all its pages. */
  static Words resident(long count) {
    var words = new Words(count);
    words.makeResident();
    return words;
  }

  long get(long index) {
    return memory.getAtIndex(JAVA_LONG, index);
  }

  void set(long index, long value) {
    memory.setAtIndex(JAVA_LONG, index, value);
  }

  /** The first use of a page takes longer than a request. Any thread may call this, at any time. */
  void makeResident() {
    for (long at = 0; at < memory.byteSize(); at += PAGE_BYTES) {
      var _ = (long) WORDS.getAndAdd(memory, at, 0L);
    }
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
