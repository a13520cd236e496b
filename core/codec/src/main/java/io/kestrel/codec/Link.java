package io.kestrel.codec;

/**
 * An open connection to another process. Messages arrive whole and in order, with no gap, until it
 * closes. A reconnection is a new link.
 */
public interface Link {
  /** No message may be longer. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  /**
   * The first byte of a message that one agent sends another through a shard, on both its links.
   */
  int PARCEL = 41;

  Endpoint peer();

  /** Whether both ends are in one process, so that it never closes. */
  default boolean isLocal() {
    return false;
  }

  default Release peerRelease() {
    return Release.CURRENT;
  }

  /**
   * Encodes the message now, and writes it at the end of the turn. A link whose queue passes its
   * hard bound closes. On a closed link this does nothing.
   */
  void send(Encodable message);

  /**
   * Begins a message that the caller appends to the link's own batch, with no object between.
   * Nothing else may be sent on this link until {@link #end}.
   */
  default Encoder begin() {
    return new Encoder();
  }

  /** Sends what was appended to the encoder since {@link #begin} returned it. */
  default void end(Encoder begun) {
    send(out -> out.putRaw(begun.array(), 0, begun.size()));
  }

  /** Drops a message that was begun, or whose encoding has thrown. */
  default void abandon() {}

  /**
   * Like {@link #send} for a heartbeat, which may wait 2 ms to share a packet with other threads'.
   */
  default void sendBeat(Encodable message) {
    send(message);
  }

  /** False while the queue is long: hold back whatever can wait or be dropped. */
  boolean isWritable();

  /** Whether the queue is so short that traffic of the lowest rank may join it. */
  default boolean hasSpareRoom() {
    return isWritable();
  }

  /** Whether a long queue is the reason for that, and not a close that is yet to be reported. */
  default boolean isFull() {
    return !isWritable();
  }

  /** Whether the queue is so near its hard bound that only small messages may join it. */
  default boolean isNearlyClosed() {
    return false;
  }

  /** Closes the link. {@link Core#onClose} follows as an event of its own. */
  void close();

  /** Closes the link because the peer's release lacks the cluster's level. */
  default void refuse(Level needed) {
    close();
  }
}
