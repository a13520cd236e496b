package io.kestrel.agent.peers;

/** Picks the few requests of one host by which the nodes can date its retransmissions. */
public final class IdSampler {
  private static final long GAP_NANOS = 200_000_000;

  private final boolean wanted;
  private long sampledNanos;

  IdSampler(boolean wanted, long nowNanos) {
    this.wanted = wanted;
    sampledNanos = nowNanos - GAP_NANOS;
  }

  public boolean takes(long nowNanos) {
    boolean due = wanted && nowNanos - sampledNanos >= GAP_NANOS;
    sampledNanos = due ? nowNanos : sampledNanos;
    return due;
  }
}
