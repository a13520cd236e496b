package io.kestrel.agent.overload;

import org.jspecify.annotations.Nullable;

/** When the request in hand came, and what its connection could then tell of its age. */
public final class Arrival {
  long arrivedNanos;
  long readNanos;
  long echoNanos;
  boolean heldUp;

  boolean waited;
  boolean excess;

  /** Whether a gate of a lagging shard has had it. */
  boolean atShard;

  /** What a gate has decided, once it has. */
  Admission.@Nullable Verdict verdict;

  /** Describes a request that has just been read. */
  public Arrival of(long arrivedNanos, long readNanos, long echoNanos, boolean heldUp) {
    this.arrivedNanos = arrivedNanos;
    this.readNanos = readNanos;
    this.echoNanos = echoNanos;
    this.heldUp = heldUp;
    verdict = null;
    waited = false;
    excess = false;
    atShard = false;
    return this;
  }

  /** Describes the next request of the same read. */
  public Arrival renew() {
    return of(arrivedNanos, readNanos, echoNanos, heldUp);
  }

  /** Whether a gate has just kept it. */
  public boolean waits() {
    return verdict == Admission.Verdict.WAIT;
  }

  /** The earliest time at which it can have reached our socket. */
  public long arrivedNanos() {
    return arrivedNanos;
  }

  public boolean hasWaited() {
    return waited;
  }

  /** Whether it was refused for a reason that also holds for its like in the same read. */
  public boolean isExcess() {
    return excess;
  }

  public long readNanos() {
    return readNanos;
  }

  /** It was sent no earlier than this. */
  public long echoNanos() {
    return echoNanos;
  }

  /** Whether it may have been sent long before it arrived. */
  public boolean isHeldUp() {
    return heldUp;
  }
}
