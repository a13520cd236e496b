package io.kestrel.agent.ballot;

import io.kestrel.protocol.Hashes;
import java.util.LinkedHashMap;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Keeps one process's routed ULRs apart from our {@linkplain Ballots parting cancels}, for the same
 * phone and MME. Whichever comes first holds the other off. Any thread may call it.
 */
public final class Returns {
  private record Fence(long subject, long ballot) {}

  private final Long2LongCounterMap objections = new Long2LongCounterMap(0);
  private final Long2LongCounterMap fenced = new Long2LongCounterMap(0);
  private final LinkedHashMap<Fence, Long> endNanos = new LinkedHashMap<>();

  /** Stands for a phone and an MME. */
  public static long subject(long imsi, long hostKey) {
    return Hashes.mix(imsi) + hostKey;
  }

  /** The phone may be at the MME, until a matching {@link #withdraw}. */
  public synchronized void object(long subject) {
    objections.incrementAndGet(subject);
  }

  public synchronized void withdraw(long subject) {
    objections.decrementAndGet(subject);
  }

  /** Whether a CLR may be on its way. */
  public synchronized boolean isFenced(long subject) {
    return fenced.containsKey(subject);
  }

  /** Returns false, and does nothing, if there is an objection. */
  synchronized boolean fence(long subject, long ballot, long untilNanos) {
    if (objections.containsKey(subject)) {
      return false;
    }
    if (endNanos.put(new Fence(subject, ballot), untilNanos) == null) {
      fenced.incrementAndGet(subject);
    }
    return true;
  }

  synchronized boolean stands(long subject, long ballot) {
    return endNanos.containsKey(new Fence(subject, ballot));
  }

  synchronized void lift(long subject, long ballot) {
    if (endNanos.remove(new Fence(subject, ballot)) != null) {
      fenced.decrementAndGet(subject);
    }
  }

  synchronized void expire(long nowNanos) {
    while (!endNanos.isEmpty() && nowNanos - endNanos.firstEntry().getValue() >= 0) {
      fenced.decrementAndGet(endNanos.pollFirstEntry().getKey().subject);
    }
  }
}
