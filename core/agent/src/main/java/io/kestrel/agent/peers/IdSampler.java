package io.kestrel.agent.peers;

/** Picks the few requests of one host by which the nodes can date its retransmissions. */
public final class IdSampler {
  private static final long GAP_NANOS = 200_000_000;

  private long sampledNanos;

  IdSampler(long nowNanos) {
    sampledNanos = nowNanos - GAP_NANOS;
  }

  public boolean takes(long nowNanos) {
    boolean due = nowNanos - sampledNanos >= GAP_NANOS;
    sampledNanos = due ? nowNanos : sampledNanos;
    return due;
  }
}
