package io.kestrel.transport.diameter;

import io.kestrel.diameter.Message;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;

/** The messages for a connection's next write, back to back, and by when some must be written. */
final class Gathered {
  private static final int LEAST_BYTES = 1 << 10;

  /** An array that shrank and grew with each burst would fill the old generation. */
  private static final int FADING_WRITES = 4096;

  /** Pairs of a message's offset and its deadline, by offset. */
  private final LongArrayList deadlines = new LongArrayList();

  private byte[] bytes = new byte[LEAST_BYTES];
  private ByteBuffer buffer = ByteBuffer.wrap(bytes);
  private int size;

  /** The most that one write has had lately. It fades, and the array then shrinks. */
  private int peakBytes;

  int size() {
    return size;
  }

  /** The array, with room for so many bytes behind {@link #size}. */
  byte[] claim(int mostBytes) {
    if (size + mostBytes > bytes.length) {
      resize(2 * Integer.highestOneBit(size + mostBytes));
    }
    return bytes;
  }

  /** So many bytes have been put there. */
  void extend(int length) {
    size += length;
  }

  /** For the message that is added next. */
  void setDeadline(long deadlineNanos) {
    deadlines.addLong(size);
    deadlines.addLong(deadlineNanos);
  }

  boolean hasDeadlines() {
    return !deadlines.isEmpty();
  }

  /** Takes all out: the late messages one by one, and the others as the result. */
  ByteBuffer take(long nowNanos, Consumer<Message> late) {
    if (hasDeadlines()) {
      cutLate(nowNanos, late);
    }
    ByteBuffer taken = buffer.limit(size).position(0);
    peakBytes = Math.max(Math.max(size, LEAST_BYTES), peakBytes - peakBytes / FADING_WRITES);
    size = 0;
    if (bytes.length > 8L * peakBytes) {
      resize(2 * peakBytes);
    }
    return taken;
  }

  private void cutLate(long nowNanos, Consumer<Message> late) {
    int kept = 0;
    int next = 0;
    for (int i = 0; i < deadlines.size(); i += 2) {
      if (nowNanos - deadlines.getLong(i + 1) >= 0) {
        int start = (int) deadlines.getLong(i);
        int end = start + Message.lengthAt(bytes, start);
        late.accept(new Message().wrap(Arrays.copyOfRange(bytes, start, end), 0));
        System.arraycopy(bytes, next, bytes, kept, start - next);
        kept += start - next;
        next = end;
      }
    }
    deadlines.clear();
    if (next > 0) {
      System.arraycopy(bytes, next, bytes, kept, size - next);
    }
    size += kept - next;
  }

  private void resize(int length) {
    bytes = Arrays.copyOf(bytes, length);
    buffer = ByteBuffer.wrap(bytes);
  }
}
