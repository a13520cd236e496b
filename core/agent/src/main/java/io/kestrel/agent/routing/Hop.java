package io.kestrel.agent.routing;

/** How one host is faring with the requests of one application from this thread. */
final class Hop {
  private static final int MAX_OPEN = 30_000;

  /** A quarter of what a thread may hold, so that a peer which does not read stops no other. */
  private static final int MAX_OPEN_BYTES = 8 << 20;

  private static final long STALLED_NANOS = 500_000_000;
  private static final double LEAST_SHARE = 0.01;

  final String host;
  final long key;
  final Abatement abatement = new Abatement();
  int open;

  /** A moving average. */
  long waitNanos;

  private int openBytes;

  /** When it last answered, or was given work after having none. */
  private long progressNanos;

  Hop(String host, long key) {
    this.host = host;
    this.key = key;
  }

  boolean hasRoom() {
    return open < MAX_OPEN && openBytes < MAX_OPEN_BYTES;
  }

  void begin(int bytes, long nowNanos) {
    progressNanos = open == 0 ? nowNanos : progressNanos;
    open++;
    openBytes += bytes;
  }

  void end(int bytes) {
    open--;
    openBytes -= bytes;
  }

  void onAnswer(long tookNanos, long nowNanos) {
    progressNanos = nowNanos;
    onWait(tookNanos);
  }

  /** A refusal as busy counts as the slowest answer, or it would draw more requests. */
  void onBusy(long nowNanos) {
    onAnswer(STALLED_NANOS, nowNanos);
  }

  void onWait(long tookNanos) {
    waitNanos += (tookNanos - waitNanos) / 8;
  }

  /** Forgets a little, since a host that is given nothing cannot show that it has recovered. */
  void rest() {
    waitNanos -= open == 0 ? waitNanos / 64 : 0;
  }

  /** Such a host comes after all others, and so gets one request at a time. */
  boolean isStalled(long nowNanos) {
    return open > 0 && longestNanos(nowNanos) > STALLED_NANOS;
  }

  /** The part of its weight that it keeps: all of it, unless it takes longer than is usual. */
  double share(long usualNanos, long nowNanos) {
    long longestNanos = longestNanos(nowNanos);
    if (longestNanos <= usualNanos) {
      return 1;
    }
    double ratio = (double) usualNanos / (double) longestNanos;
    return Math.max(LEAST_SHARE, ratio * ratio);
  }

  private long longestNanos(long nowNanos) {
    return Math.max(waitNanos, open == 0 ? 0 : nowNanos - progressNanos);
  }
}
