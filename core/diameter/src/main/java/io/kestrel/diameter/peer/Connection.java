package io.kestrel.diameter.peer;

import io.kestrel.diameter.AnswerRun;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** An ordered stream of messages to one peer. Sockets and the simulator implement it. */
public interface Connection {
  String UNKNOWN_ADDRESS = "an unknown address";

  /** A connection ends once more than this waits for its peer. */
  int MAX_QUEUED_BYTES = 64 << 20;

  /** A connection's events, on the thread that owns it. */
  interface Listener {
    /**
     * The message is valid during this call alone.
     *
     * @param arrivedNanos the earliest time at which its bytes can have arrived
     */
    void onMessage(Message message, long arrivedNanos);

    /** The last event, whoever closed. It never runs inside a call to the connection. */
    void onClose();
  }

  /** Our own address, for Host-IP-Address: 4 or 16 octets. */
  byte[] localAddress();

  /** All of them, since an SCTP association can have several (RFC 6733 5.3.5). */
  default List<byte[]> localAddresses() {
    return List.of(localAddress());
  }

  /** Where the peer is, for the log. */
  default String remoteAddress() {
    return UNKNOWN_ADDRESS;
  }

  /** Every address that the peer uses, of 4 or 16 octets each. None if they are unknown. */
  default List<byte[]> remoteAddresses() {
    return List.of();
  }

  default boolean isTls() {
    return false;
  }

  /** The DNS names in the peer's verified certificate; none without TLS. */
  default List<String> certifiedNames() {
    return List.of();
  }

  /** Copies a whole message, to be written within a few turns. Does nothing once closed. */
  void send(MessageWriter message);

  /** Sends each answer of a run. It may turn the one that it is given into any other. */
  default void sendEach(MessageWriter answer, AnswerRun run) {
    for (int i = 0, count = run.count(); i < count; i++) {
      run.address(i, answer.array(), 0);
      send(answer);
    }
  }

  /**
   * As {@link #send}, unless the deadline passes first, as when the process is paused. Then the
   * connection's one {@code ifLate} gets the message, in a later turn.
   */
  default void sendBy(MessageWriter message, long deadlineNanos, Consumer<Message> ifLate) {
    send(message);
  }

  /** The position in the stream, after the messages of all earlier turns. */
  default long writtenBytes() {
    return 0;
  }

  /** Whether the peer's transport is known to have the stream up to a position. It is not cheap. */
  default boolean hasDelivered(long position) {
    return false;
  }

  /** Has the connection end when a message has waited this long, even if this process is paused. */
  default void limitDelivery(long nanos) {}

  /**
   * While this is on, the peer is read however long our queue to it is. A peer that owes us answers
   * may read no more until we have taken them.
   */
  default void keepReading(boolean on) {}

  /** From now on it no longer gives way to lighter peers while the thread is short of time. */
  default void readInFull() {}

  /** False while the queue is long: hold back whatever can wait or be dropped. */
  boolean isWritable();

  /** About how much has been sent, and has yet to reach the kernel. */
  default long queuedBytes() {
    return 0;
  }

  /** Whether the room that is left must be kept for refusals. */
  default boolean isNearlyFull() {
    return queuedBytes() > MAX_QUEUED_BYTES / 8 * 7;
  }

  /** Whether earlier messages still wait for the peer, so that one more would wait long. */
  default boolean isBehind() {
    return false;
  }

  /** Why the connection ended by itself, if that is known. */
  default Optional<String> fault() {
    return Optional.empty();
  }

  /** Closes once what was sent has been delivered. No more messages are read. */
  void close();

  /** Closes at once, and drops whatever is undelivered. */
  void reset();
}
