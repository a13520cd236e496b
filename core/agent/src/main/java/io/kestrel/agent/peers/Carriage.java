package io.kestrel.agent.peers;

import io.kestrel.diameter.peer.Connection;

/**
 * The relayed requests that await their answers on one connection, and whether it seems to hang.
 */
public final class Carriage {
  /** Above one thread's share for a host, and below the queue that ends a connection. */
  private static final int MAX_OPEN_BYTES = 12 << 20;

  private static final long HUNG_NANOS = 2_000_000_000;

  private final Connection connection;
  private int openBytes;
  private boolean silent;
  private boolean failedOver;
  private long silentSinceNanos;
  private long lastEchoNanos;

  Carriage(Connection connection) {
    this.connection = connection;
  }

  public boolean hasRoom() {
    return openBytes < MAX_OPEN_BYTES;
  }

  public boolean isHung(long nowNanos) {
    return (silent && failedOver) || silenceNanos(nowNanos) > HUNG_NANOS;
  }

  /** Call it once for each request that the link has {@linkplain PeerLink#carry carried}. */
  public void end(int bytes) {
    openBytes -= bytes;
    if (openBytes == 0) {
      connection.keepReading(false);
    }
  }

  void begin(int bytes, long nowNanos, long echoNanos) {
    if (openBytes == 0) {
      connection.keepReading(true);
    }
    openBytes += bytes;
    if (!silent) {
      silent = true;
      failedOver = false;
      silentSinceNanos = nowNanos;
      lastEchoNanos = echoNanos;
    }
  }

  /** A request has left it for its silence, and must not find it sound again at once. */
  void onFailOver() {
    failedOver = true;
  }

  void onMessage() {
    silent = false;
  }

  /** A DWA shows only as a new echo. */
  void onEcho(long echoNanos) {
    silent &= echoNanos == lastEchoNanos;
  }

  /** How long the peer has said nothing, since it was given a request. */
  long silenceNanos(long nowNanos) {
    return silent ? nowNanos - silentSinceNanos : 0;
  }
}
