package io.kestrel.agent.overload;

import io.kestrel.diameter.Message;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** One sender's waiting requests of one class, oldest first. They wait as bytes. */
final class WaitingRequests {
  /** A request follows its three times, and whether it was held up. */
  private static final int PREFIX_BYTES = 3 * Long.BYTES + 1;

  final Sender sender;

  /** Whether these have waited for their sender to read, which says nothing of our load. */
  boolean selfMade;

  private final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>(1);
  private int head;
  private int size;
  private long usedBytes;

  // The oldest's, so that a look at all backlogs touches no block.
  private long readNanos;
  private long arrivedNanos;

  WaitingRequests(Sender sender) {
    this.sender = sender;
  }

  int size() {
    return size;
  }

  long usedBytes() {
    return usedBytes;
  }

  /** How long the oldest has waited since it was read; 0 if there is none. */
  long waitNanos(long nowNanos) {
    return size == 0 ? 0 : nowNanos - readNanos;
  }

  /** The same, with the time that it may have lain in our socket. */
  long ageNanos(long nowNanos) {
    return size == 0 ? 0 : nowNanos - arrivedNanos;
  }

  void add(Message request, Arrival arrival, Blocks memory) {
    int bytes = PREFIX_BYTES + request.length();
    if (size == 0) {
      readNanos = arrival.readNanos;
      arrivedNanos = arrival.arrivedNanos;
    }
    if (size++ == 0 || blocks.getLast().remaining() < bytes) {
      blocks.add(memory.take(bytes));
      usedBytes += blocks.getLast().capacity();
    }
    blocks
        .getLast()
        .putLong(arrival.readNanos)
        .putLong(arrival.arrivedNanos)
        .putLong(arrival.echoNanos)
        .put((byte) (arrival.heldUp ? 1 : 0))
        .put(request.bytes(), request.offset(), request.length());
  }

  /** Takes the oldest out, and copies its bytes to {@code inHand}. */
  void remove(Message request, byte[] inHand, Arrival arrival, Blocks memory) {
    ByteBuffer block = blocks.getFirst();
    arrival.of(
        arrivedNanos,
        readNanos,
        block.getLong(head + 2 * Long.BYTES),
        block.get(head + 3 * Long.BYTES) != 0);
    int length = block.getInt(head + PREFIX_BYTES) & 0xffffff;
    block.get(head + PREFIX_BYTES, inHand, 0, length);
    request.wrap(inHand, 0);
    head += PREFIX_BYTES + length;
    size--;
    if (head == block.position()) {
      head = 0;
      usedBytes -= block.capacity();
      memory.give(blocks.remove());
    }
    if (size > 0) {
      readNanos = blocks.getFirst().getLong(head);
      arrivedNanos = blocks.getFirst().getLong(head + Long.BYTES);
    }
  }
}
