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

  void onOpen(Link link);

  /** The decoder is valid during this call alone. */
  void onMessage(Link link, Decoder message);

  void onClose(Link link);

  /**
   * Ends a batch of events: run timers and send what was gathered. It is called at least every 5 ms
   * while the process runs.
   */
  void endTurn();
}
