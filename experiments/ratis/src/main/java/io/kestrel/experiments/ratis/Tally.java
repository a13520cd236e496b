package io.kestrel.experiments.ratis;

import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** The outcomes of the requests that fell due in one phase. */
final class Tally {
  private final Map<String, Histogram> waitsMicros = new TreeMap<>();
  private long offered;
  private long answered;
  private long stale;

  synchronized void offer(int count) {
    offered += count;
  }

  synchronized void answer(String kind, long[] dueNanos, long nowNanos) {
    Histogram waits = waitsMicros.computeIfAbsent(kind, _ -> new Histogram(3));
    for (long due : dueNanos) {
      waits.recordValue((nowNanos - due) / 1000);
    }
    answered += dueNanos.length;
  }

  synchronized void staleAnswer() {
    stale++;
  }

  synchronized long offered() {
    return offered;
  }

  synchronized void print(String phase) {
    waitsMicros.forEach((kind, waits) ->
        System.out.printf(
            "%s %s p50_ms=%.1f p99_ms=%.1f max_ms=%.0f%n",
            phase,
            kind,
            waits.getValueAtPercentile(50) / 1e3,
            waits.getValueAtPercentile(99) / 1e3,
            waits.getMaxValue() / 1e3));
    System.out.printf(
        "%s offered=%d unanswered=%d stale=%d%n", phase, offered, offered - answered, stale);
  }
}
