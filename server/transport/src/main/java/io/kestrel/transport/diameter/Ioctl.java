package io.kestrel.transport.diameter;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Asks the kernel about a socket. Netty's tcpInfo omits unsent bytes. */
final class Ioctl {
  private static final MethodHandle IOCTL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("ioctl"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
              Linker.Option.firstVariadicArg(2));

  private Ioctl() {}

  /** Loads this class, which takes too long to leave until a deadline is near. */
  static void prepare() {
    ask(-1, 0);
  }

  /** The number that the request gives, or the highest if it fails. */
  static int ask(int descriptor, long request) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment number = arena.allocate(JAVA_INT);
      int status = (int) IOCTL.invokeExact(descriptor, request, number);
      return status == 0 ? number.get(JAVA_INT, 0) : Integer.MAX_VALUE;
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call ioctl", failure);
    }
  }
}
