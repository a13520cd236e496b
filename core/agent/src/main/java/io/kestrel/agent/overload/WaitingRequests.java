package io.kestrel.agent.overload;

import io.kestrel.diameter.Message;

/** One sender's waiting requests of one class, oldest first. They wait as bytes. */
final class WaitingRequests {
  private static final int READ = 0;
  private static final int ARRIVED = 1;
  private static final int ECHO = 2;
  private static final int HELD_UP = 3;
  private static final int TAGS = 4;

  final Sender sender;

  /** Whether these have waited for their sender to read, which says nothing of our load. */
  boolean selfMade;

  private final MessageQueue queue = new MessageQueue(TAGS);
  private final long[] tags = new long[TAGS];

  WaitingRequests(Sender sender) {
    this.sender = sender;
  }

  int size() {
    return queue.size();
  }

  long usedBytes() {
    return queue.usedBytes();
  }

  /** How long the oldest has waited since it was read; 0 if there is none. */
  long waitNanos(long nowNanos) {
    return size() == 0 ? 0 : nowNanos - queue.tag(READ);
  }

  /** The same, with the time that it may have lain in our socket. */
  long ageNanos(long nowNanos) {
    return size() == 0 ? 0 : nowNanos - queue.tag(ARRIVED);
  }

  void add(Message request, Arrival arrival, Blocks memory) {
    tags[READ] = arrival.readNanos;
    tags[ARRIVED] = arrival.arrivedNanos;
    tags[ECHO] = arrival.echoNanos;
    tags[HELD_UP] = arrival.heldUp ? 1 : 0;
    queue.add(tags, request.bytes(), request.offset(), request.length(), memory);
  }

  /** Takes the oldest out, and copies its bytes to {@code inHand}. */
  void remove(Message request, byte[] inHand, Arrival arrival, Blocks memory) {
    arrival.of(queue.tag(ARRIVED), queue.tag(READ), queue.tag(ECHO), queue.tag(HELD_UP) != 0);
    System.arraycopy(queue.bytes(), 0, inHand, 0, queue.length());
    request.wrap(inHand, 0);
    queue.remove(memory);
  }
}
