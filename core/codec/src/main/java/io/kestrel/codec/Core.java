package io.kestrel.codec;

/**
 * Protocol logic that one thread drives with events. It does no I/O and reads no clock, so the same
 * class runs on sockets and in the simulator.
 */
public interface Core {
  /**
   * Gives the time for the events that follow. It is read after their bytes were received, from a
   * monotonic clock with any origin.
   */
  void setTime(long nowNanos);

  /** The process has begun to dial. Until then, nobody's silence means anything. */
  default void onDialling() {}

  /** Another site has answered a dial of this process after so long, so links should follow. */
  default void onDialAnswered(long roundTripNanos) {}

  void onOpen(Link link);

  /**
   * Shows the messages that come next, each behind its length, so that what they need can be
   * brought into the processor's cache together. It changes nothing, and a link need not call it.
   */
  default void expect(Decoder messages) {}

  /** The decoder is valid during this call alone. */
  void onMessage(Link link, Decoder message);

  void onClose(Link link);

  /** Starts a write to disk that the events so far need, so that it runs beside the turn's rest. */
  default void startWrites() {}

  /**
   * Ends a batch of events: run timers and send what was gathered. It is called at least every 5 ms
   * while the process runs.
   */
  void endTurn();
}
