package io.kestrel.transport.diameter;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.unix.Errors;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Moves a socket's bytes in one direction, straight between the kernel and the heap, where Netty
 * and the JDK would copy them twice. The collector waits for such a call, so none may block or be
 * long.
 */
final class TcpBytes {
  private static final int MOST_BYTES = 256 << 10;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int MSG_NOSIGNAL = 0x4000;
  private static final int FLAGS = MSG_DONTWAIT | MSG_NOSIGNAL;

  private static final MethodHandle SEND = link("send");
  private static final MethodHandle RECV = link("recv");

  private final int descriptor;

  /** On Linux the captured state is errno alone. */
  private final int[] errno = new int[1];

  private final MemorySegment state = MemorySegment.ofArray(errno);

  // Most calls begin where the last one did, and so need no new segment.
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private int position;
  private MemorySegment memory = MemorySegment.NULL;

  TcpBytes(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Links the calls, which takes too long to leave until a deadline is near. */
  static void prepare() {
    var nowhere = new TcpBytes(-1);
    nowhere.call(true, ByteBuffer.allocate(1), 1);
    nowhere.call(false, ByteBuffer.allocate(1), 1);
  }

  /** Returns how many bytes it has read, or -1 at the end. The buffer must have room. */
  int receive(ByteBuffer into) throws IOException {
    int bytes = call(false, into, into.remaining());
    return bytes == 0 ? -1 : advance(into, bytes, "recv");
  }

  /** Writes as much as the kernel takes. */
  void send(ByteBuffer from) throws IOException {
    for (boolean room = true; room && from.hasRemaining(); ) {
      int offered = Math.min(from.remaining(), MOST_BYTES);
      room = advance(from, call(true, from, offered), "send") == offered;
    }
  }

  private int advance(ByteBuffer moved, int bytes, String call) throws IOException {
    if (bytes < 0) {
      return Errors.ioResult(call, -errno[0]); // It is 0 if the call would block.
    }
    moved.position(moved.position() + bytes);
    return bytes;
  }

  @SuppressWarnings("ReferenceEquality")
  private int call(boolean sends, ByteBuffer bytes, long length) {
    if (bytes != buffer || bytes.position() != position) {
      buffer = bytes;
      position = bytes.position();
      memory = MemorySegment.ofBuffer(bytes.duplicate().limit(bytes.capacity()));
    }
    try {
      return (int)
          (sends
              ? (long) SEND.invokeExact(state, descriptor, memory, length, FLAGS)
              : (long) RECV.invokeExact(state, descriptor, memory, length, FLAGS));
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call the C library", failure);
    }
  }

  private static MethodHandle link(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT),
        Linker.Option.critical(true),
        Linker.Option.captureCallState("errno"));
  }
}
