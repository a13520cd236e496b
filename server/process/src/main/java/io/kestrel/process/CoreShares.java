package io.kestrel.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/**
 * Divides a process's cores among its busy threads. In a virtual machine, Linux often has two of
 * them share a core while another is idle. See journal/uneven-threads.md.
 */
final class CoreShares {
  private static final int MASK_BYTES = 1024;

  private static final MethodHandle GET_AFFINITY = function("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = function("sched_setaffinity");

  private CoreShares() {}

  /** Holds the calling thread, and any that it starts later, to its share. */
  static void keepToShare(int thread, int threads) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_BYTE, shareOf(cores(), thread, threads).toByteArray());
      call(SET_AFFINITY, mask);
    }
  }

  /** Each thread has as many cores of its own as the others, and all may use the remainder. */
  static BitSet shareOf(BitSet cores, int thread, int threads) {
    int[] numbers = cores.stream().toArray();
    int each = numbers.length / threads;
    var share = new BitSet();
    for (int i = 0; i < numbers.length; i++) {
      share.set(numbers[i], i >= each * threads || i / each == thread);
    }
    return share;
  }

  static BitSet cores() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(MASK_BYTES);
      call(GET_AFFINITY, mask);
      return BitSet.valueOf(mask.toArray(JAVA_BYTE));
    }
  }

  /** The result is dropped, since a kernel that refuses costs only speed. */
  private static MethodHandle function(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS));
  }

  private static void call(MethodHandle function, MemorySegment mask) {
    try {
      function.invokeExact(0, mask.byteSize(), mask); // 0 is the calling thread.
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call the C library", failure);
    }
  }
}
