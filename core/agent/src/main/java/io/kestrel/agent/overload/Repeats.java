package io.kestrel.agent.overload;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds out whether a host has any way but to us. It follows one refused request at a time, by the
 * End-to-End id that a repeat keeps. A lost race between two threads spoils only that sample.
 */
public final class Repeats {
  private static final long SAMPLE_NANOS = 500_000_000;
  private static final long FINDING_NANOS = 4 * SAMPLE_NANOS;

  /** A host with two connections to us may try both before it turns to another site. */
  private static final int RETURNS = 2;

  /** The hosts of one process, whose connections may be on any of its threads. */
  public static final class ByHost {
    private static final int MAX_HOSTS = 1 << 16;

    private final Map<Long, Repeats> hosts = new ConcurrentHashMap<>();

    Repeats of(long hostKey, long nowNanos) {
      if (hosts.size() >= MAX_HOSTS) {
        hosts.clear();
      }
      return hosts.computeIfAbsent(hostKey, _ -> new Repeats(nowNanos));
    }
  }

  private volatile int sampleId;
  private volatile int returns;
  private volatile long sampledNanos;
  private volatile long foundNanos;

  private Repeats(long nowNanos) {
    sampledNanos = nowNanos - SAMPLE_NANOS;
    foundNanos = nowNanos - FINDING_NANOS;
  }

  public void onRefusal(int endToEndId, long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      sampledNanos = nowNanos;
      sampleId = endToEndId;
      returns = 0;
    } else if (endToEndId == sampleId) {
      int seen = returns + 1;
      returns = seen;
      if (seen >= RETURNS) {
        foundNanos = nowNanos;
      }
    }
  }

  /** A sample is refused again as it returns, or it could show no more. */
  boolean isSample(int endToEndId, long nowNanos) {
    return endToEndId == sampleId && nowNanos - sampledNanos < SAMPLE_NANOS;
  }

  /** Whether this request would only come back if it were sent on. A sample always may. */
  public boolean wouldReturn(int endToEndId, long nowNanos) {
    return nowNanos - foundNanos < FINDING_NANOS && endToEndId != sampleId;
  }
}
