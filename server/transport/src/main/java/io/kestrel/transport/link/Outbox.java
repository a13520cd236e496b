package io.kestrel.transport.link;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Link;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** The batches that wait for a trunk's sockets. Any thread adds to it. */
final class Outbox {
  /** Small, because a heartbeat waits behind whatever is queued. */
  private static final int SOFT_BOUND_BYTES = 1 << 20;

  private static final int HARD_BOUND_BYTES = 4 * Link.MAX_MESSAGE_BYTES;
  private static final int USUAL_BYTES = 4 << 10;

  /** What the caller of {@link #add} has to see to. */
  enum Duty {
    NONE,
    /** A write within moments, of what has come by then. */
    LINGER,
    WRITE,
    CLOSE
  }

  private final ByteBuf bytes = Unpooled.buffer(USUAL_BYTES);

  /** Whether a caller has been told to write what waits. */
  private boolean due;

  private volatile boolean full;
  private volatile boolean filling;
  private volatile boolean closed;

  synchronized Duty add(int link, Encoder batch, boolean hurried) {
    if (closed) {
      return Duty.NONE;
    }
    int before = bytes.readableBytes();
    if (before + batch.size() > HARD_BOUND_BYTES) {
      close();
      return Duty.CLOSE;
    }
    bytes.writeIntLE(Short.BYTES + batch.size()).writeShortLE(link);
    bytes.writeBytes(batch.array(), 0, batch.size());
    noteSize();
    if (hurried) {
      return hurry() ? Duty.WRITE : Duty.NONE;
    }
    return before == 0 ? Duty.LINGER : Duty.NONE;
  }

  /** Returns whether the caller has to see to a write. */
  synchronized boolean hurry() {
    boolean first = !due && bytes.isReadable();
    due |= first;
    return first;
  }

  synchronized int size() {
    return bytes.readableBytes();
  }

  /** Moves up to so many bytes, and returns how many. */
  synchronized int moveTo(byte[] target, int most) {
    int length = Math.min(most, bytes.readableBytes());
    bytes.readBytes(target, 0, length);
    bytes.discardSomeReadBytes();
    due &= bytes.isReadable();
    if (!bytes.isReadable() && bytes.capacity() > 2 * SOFT_BOUND_BYTES) {
      bytes.capacity(USUAL_BYTES);
    }
    noteSize();
    return length;
  }

  synchronized void close() {
    closed = true;
    bytes.clear().capacity(0);
  }

  boolean hasRoom() {
    return !closed && !full;
  }

  boolean isShort() {
    return !closed && !filling;
  }

  boolean isFull() {
    return !closed && full;
  }

  boolean isNearlyClosed() {
    return isFull() && size() > HARD_BOUND_BYTES / 8 * 7;
  }

  /** Senders read the flags for each message, so they are written only when they change. */
  private void noteSize() {
    boolean now = bytes.readableBytes() >= SOFT_BOUND_BYTES;
    if (full != now) {
      full = now;
    }
    boolean quarter = bytes.readableBytes() >= SOFT_BOUND_BYTES / 4;
    if (filling != quarter) {
      filling = quarter;
    }
  }
}
