package io.kestrel.transport.diameter;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** What one thread's connections ask of it. The thread counts, and any other may compare. */
final class Burden {
  private static final long PERIOD_NANOS = 250_000_000;

  /** Much less than this in a period says nothing of the load to come. */
  private static final long TELLING_BYTES = 1 << 20;

  private final AtomicInteger connections = new AtomicInteger();
  private volatile long usualBytes;
  private long bytes;
  private long sinceNanos;

  /**
   * Which thread should get the next connection. A relay that returns under load should avoid the
   * other heavy ones, but a crowd that comes at once should not all go to one thread. So each
   * thread's share of the bytes and its share of the connections are added.
   */
  static int lightest(List<Burden> threads) {
    double allBytes = TELLING_BYTES;
    double allConnections = 1;
    for (Burden thread : threads) {
      allBytes += thread.usualBytes;
      allConnections += thread.connections.get();
    }
    int lightest = 0;
    double least = Double.MAX_VALUE;
    for (int i = 0; i < threads.size(); i++) {
      Burden thread = threads.get(i);
      double share = thread.usualBytes / allBytes + thread.connections.get() / allConnections;
      if (share < least) {
        least = share;
        lightest = i;
      }
    }
    return lightest;
  }

  /** Any thread may call this. */
  void addConnections(int change) {
    connections.addAndGet(change);
  }

  void onRead(int readBytes) {
    bytes += readBytes;
  }

  void endTurn(long nowNanos) {
    if (Math.abs(nowNanos - sinceNanos) >= PERIOD_NANOS) {
      usualBytes = bytes;
      bytes = 0;
      sinceNanos = nowNanos;
    }
  }
}
