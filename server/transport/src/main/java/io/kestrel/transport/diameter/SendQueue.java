package io.kestrel.transport.diameter;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** The way to a wire. What the kernel does not take at once waits here, off the heap. */
final class SendQueue {
  /** The queue is long from the one until it is back at the other. */
  static final int LONG_BYTES = 1 << 20;

  private static final int SHORT_BYTES = 256 << 10;

  private final Wire wire;
  private final ArrayDeque<ByteBuf> waiting = new ArrayDeque<>(0);
  private long bytes;
  private long position;
  private boolean isLong;

  SendQueue(Wire wire) {
    this.wire = wire;
  }

  void write(ByteBuffer from) throws IOException {
    position += from.remaining();
    if (bytes == 0) {
      wire.write(from);
    }
    if (from.hasRemaining()) {
      bytes += from.remaining();
      isLong |= bytes > LONG_BYTES;
      waiting.add(ByteBufAllocator.DEFAULT.directBuffer(from.remaining()).writeBytes(from));
    }
  }

  /** The kernel has room again. */
  void proceed() throws IOException {
    for (ByteBuf first; (first = waiting.peek()) != null; waiting.remove().release()) {
      ByteBuffer from = first.nioBuffer();
      int offered = from.remaining();
      wire.write(from);
      first.skipBytes(offered - from.remaining());
      bytes -= offered - from.remaining();
      if (first.isReadable()) {
        break;
      }
    }
    isLong &= bytes >= SHORT_BYTES;
  }

  void discard() {
    waiting.forEach(ByteBuf::release);
    waiting.clear();
    bytes = 0;
  }

  long bytes() {
    return bytes;
  }

  /** How many bytes it has been given in all. */
  long position() {
    return position;
  }

  boolean isLong() {
    return isLong;
  }
}
