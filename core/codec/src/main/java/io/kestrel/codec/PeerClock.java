package io.kestrel.codec;

/**
 * Translates our times into a peer's, trusting only that both clocks run at one rate. A translated
 * time is never later than the truth, so a deadline can only shrink and an age only grow.
 */
public final class PeerClock {
  private long offsetNanos;
  private long heardNanos;
  private boolean known;

  /** The peer's clock read {@code peerNanos} at some moment before {@code nowNanos}. */
  public void observe(long peerNanos, long nowNanos) {
    offsetNanos = peerNanos - nowNanos;
    heardNanos = nowNanos;
    known = true;
  }

  public boolean heardWithin(long spanNanos, long nowNanos) {
    return known && nowNanos - heardNanos <= spanNanos;
  }

  public long toPeer(long localNanos) {
    Invariant.check(known, "a peer's clock is observed before it is used");
    return localNanos + offsetNanos;
  }
}
