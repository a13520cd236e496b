package io.kestrel.simulator.world;

import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The true time, the queue of events and the one source of randomness. */
public final class World {
  public static final long MICROSECOND = 1_000;
  public static final long MS = 1_000_000;
  public static final long SECOND = 1_000_000_000;
  private static final long POLL_NANOS = 50 * MS;

  /** Where lines go, and whether every message between processes gets one. */
  public record Trace(Consumer<String> lines, boolean messages) {}

  private record Event(long nanos, long id, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(id, other.id);
    }
  }

  private static final int EARLY_WRITES_EVERY = 11;

  /** Whether threads also start their flushes between the events of a turn. */
  final boolean writesEarly;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final @Nullable Trace trace;
  private long nowNanos;
  private long lastId;
  private long fingerprint;

  public World(long seed, @Nullable Trace trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
    writesEarly = seed % EARLY_WRITES_EVERY == 0;
  }

  public long nowNanos() {
    return nowNanos;
  }

  public void after(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), ++lastId, action));
  }

  public void run(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Runs until the condition holds, but for no longer than the limit, and says whether it does. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long endNanos = nowNanos + limitNanos;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.nanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      nowNanos = events.remove().nanos;
      note(nowNanos);
      next.action.run();
    }
    return true;
  }

  /** Like {@link #runUntil}, for a condition that is too costly to test after each event. */
  public boolean poll(BooleanSupplier condition, long limitNanos) {
    for (long left = limitNanos; left > 0 && !condition.getAsBoolean(); left -= POLL_NANOS) {
      run(POLL_NANOS);
    }
    return condition.getAsBoolean();
  }

  /** Adds to the fingerprint. */
  void note(long value) {
    fingerprint = fingerprint * 0x9e3779b97f4a7c15L + value;
  }

  /** Sums up the time of every event and the bytes of every message so far. */
  public long fingerprint() {
    return fingerprint;
  }

  /** The line is made only when a trace is wanted, so making it must change nothing. */
  public void trace(Supplier<String> line) {
    if (trace != null) {
      trace.lines.accept(String.format(Locale.ROOT, "%10.6f %s", nowNanos / 1e9, line.get()));
    }
  }

  public void traceMessage(Supplier<String> line) {
    if (trace != null && trace.messages) {
      trace(line);
    }
  }

  public SplittableRandom random() {
    return random;
  }

  public boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  /** Both bounds are included. */
  public int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  /** A duration whose order of magnitude is uniform between the bounds. */
  public long roughly(long leastNanos, long mostNanos) {
    return (long)
        (leastNanos * StrictMath.pow((double) mostNanos / leastNanos, random.nextDouble()));
  }

  public <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }
}
