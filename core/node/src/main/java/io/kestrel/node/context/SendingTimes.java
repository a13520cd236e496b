package io.kestrel.node.context;

import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToNode;
import java.util.OptionalLong;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * Dates a retransmission by its End-to-End id. If a host draws those from one counter, the original
 * was sent after any request with a slightly lower id, and agents sample when those were. RFC 6733
 * 3 does not demand a counter, so the operator must vouch for it, and the samples must bear it out.
 */
public final class SendingTimes {
  /** More ids than a host uses while its samples are kept, and a 512th of all that there are. */
  private static final int NEAR = 1 << 23;

  private static final int LEAST_SAMPLES = 3;
  private static final long SWEEP_NANOS = 1_000_000_000;

  private final Timings timings;

  /** By host: pairs of a time and an id, oldest first. */
  private final Long2ObjectHashMap<LongArrayQueue> samples = new Long2ObjectHashMap<>();

  private long sweptNanos;

  SendingTimes(Timings timings) {
    this.timings = timings;
  }

  public void add(ToNode.Sample sample, long nowNanos) {
    if (Math.abs(nowNanos - sweptNanos) >= SWEEP_NANOS) {
      sweptNanos = nowNanos;
      dropBefore(nowNanos - timings.retransmissionNanos());
    }
    LongArrayQueue ofHost = samples.computeIfAbsent(sample.hostKey(), _ -> new LongArrayQueue());
    ofHost.addLong(sample.sentAfterNanos());
    ofHost.addLong(sample.endToEndId());
  }

  /** A time before the host first sent this id, if its samples show one. */
  public OptionalLong before(long hostKey, int endToEndId) {
    LongArrayQueue ofHost = samples.get(hostKey);
    if (ofHost == null) {
      return OptionalLong.empty();
    }
    int rising = 0;
    int gap = NEAR;
    long lastNanos = 0;
    long lastButOneNanos = 0;
    for (var each = ofHost.iterator(); each.hasNext(); ) {
      long nanos = each.nextValue();
      int below = endToEndId - (int) each.nextValue();
      if (below <= 0 || below >= NEAR) {
        break; // All that follows is newer, or the host has more than one counter.
      }
      if (below < gap) {
        gap = below;
        rising++;
        lastButOneNanos = lastNanos;
        lastNanos = nanos;
      }
    }
    // The last may be an old request that was refused, and sent again with no T flag.
    return rising >= LEAST_SAMPLES ? OptionalLong.of(lastButOneNanos) : OptionalLong.empty();
  }

  private void dropBefore(long nanos) {
    for (var each = samples.values().iterator(); each.hasNext(); ) {
      LongArrayQueue ofHost = each.next();
      while (!ofHost.isEmpty() && ofHost.peekLong() - nanos < 0) {
        ofHost.removeLong();
        ofHost.removeLong();
      }
      if (ofHost.isEmpty()) {
        each.remove();
      }
    }
  }
}
