package io.kestrel.agent;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Puts our deadlines into other agents' clocks, trusting only that all run at one rate. A reading
 * that was slow to arrive can only make a deadline earlier, so the best of the last few counts.
 */
final class AgentClocks {
  private static final int READINGS = 8;

  private static final class Clock {
    final long run;
    final long[] offsets = new long[READINGS];
    long bestOffset;
    long roundTripNanos;
    int next;

    Clock(long run, long offset) {
      this.run = run;
      Arrays.fill(offsets, offset);
    }

    void observe(long offset) {
      offsets[next] = offset;
      next = (next + 1) % READINGS;
      bestOffset = offset + Arrays.stream(offsets).map(each -> each - offset).max().orElseThrow();
    }
  }

  private final Map<Endpoint, Clock> clocks = new HashMap<>();

  /** Our first reading. It tells this run from an earlier one, which may have had another clock. */
  private long run;

  void putReading(Encoder out, Endpoint agent, long nowNanos) {
    run = run == 0 ? nowNanos : run;
    out.putLong(run).putLong(nowNanos);
    Clock its = clocks.get(agent);
    out.putLong(its == null ? 0 : its.run).putLong(its == null ? 0 : its.bestOffset);
  }

  void onReading(Endpoint agent, Decoder in, long nowNanos) {
    long itsRun = in.getLong();
    long offset = in.getLong() - nowNanos;
    Clock clock = clocks.get(agent);
    if (clock == null || clock.run != itsRun) {
      clock = new Clock(itsRun, offset);
      clocks.put(agent, clock);
    }
    clock.observe(offset);
    // Each side's offset is short by the delay of one way, and the true offsets cancel out.
    boolean knowsOurs = in.getLong() == run && run != 0;
    long itsOffset = in.getLong();
    clock.roundTripNanos = knowsOurs ? -(clock.bestOffset + itsOffset) : 0;
  }

  boolean knows(Endpoint agent) {
    return clocks.containsKey(agent);
  }

  /** The best of late, or 0 until both have read the other's clock. */
  long roundTripNanos(Endpoint agent) {
    return of(agent).roundTripNanos;
  }

  private Clock of(Endpoint agent) {
    return Objects.requireNonNull(clocks.get(agent), "its clock is known");
  }

  void putDeadline(Encoder out, Endpoint agent, long deadlineNanos) {
    Clock clock = of(agent);
    out.putLong(clock.run).putLong(deadlineNanos + clock.bestOffset);
  }

  /** One that was meant for an earlier run has passed. */
  long getDeadline(Decoder in, long nowNanos) {
    boolean ours = in.getLong() == run;
    long deadlineNanos = in.getLong();
    return ours ? deadlineNanos : nowNanos;
  }
}
