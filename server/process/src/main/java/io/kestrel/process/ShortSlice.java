package io.kestrel.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;

/**
 * From Linux 6.12 on, a thread that asks for a short time slice gets a busy core as it wakes, and
 * not at the next tick. It gets no larger share, so this needs no privilege.
 */
final class ShortSlice {
  static final long NANOS = 100_000;

  /** Of sched_setattr, which only the newest C libraries have. That of sched_getattr follows. */
  private static final Map<String, Long> SET_CALLS = Map.of("amd64", 314L, "aarch64", 274L);

  private static final int ATTRIBUTE_BYTES = 48;
  private static final int RUNTIME_OFFSET = 24;

  private ShortSlice() {}

  /** Asks for the calling thread. A kernel that declines costs only speed. */
  static void request() {
    Long set = SET_CALLS.get(System.getProperty("os.arch"));
    if (set == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle call =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if ((long) call.invokeExact(set + 1, 0L, attributes, attributes.byteSize(), 0L) == 0) {
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, NANOS);
        var _ = (long) call.invokeExact((long) set, 0L, attributes, 0L, 0L);
      }
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call the C library", failure);
    }
  }
}
