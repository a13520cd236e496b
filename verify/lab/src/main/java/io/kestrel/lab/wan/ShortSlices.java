package io.kestrel.lab.wan;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;

/**
 * Asks the scheduler for short slices (sched_setattr(2)). From Linux 6.12, such a thread takes a
 * core from a busy one as soon as it wakes, and gets no larger share for that.
 */
@SuppressWarnings("restricted")
final class ShortSlices {
  private static final Map<String, Long> SCHED_SETATTR = Map.of("amd64", 314L, "aarch64", 274L);
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int RUNTIME_AT = 24;
  private static final long SLICE_NANOS = 100_000;

  private ShortSlices() {}

  /** For the calling thread. A kernel that ignores or refuses it leaves the WAN less punctual. */
  static void ask() {
    Long number = SCHED_SETATTR.get(System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, RUNTIME_AT, SLICE_NANOS);
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
              Linker.Option.firstVariadicArg(1))
          .invokeWithArguments(number, 0L, attributes, 0L);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }
}
