package io.kestrel.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Counts checks and violations, and keeps the evidence of the first few. */
final class Findings {
  private final long[] checks = new long[Promise.values().length];
  private final long[] violations = new long[Promise.values().length];
  private final List<List<String>> evidence = new ArrayList<>();
  private long total;

  Findings() {
    for (int i = 0; i < checks.length; i++) {
      evidence.add(new ArrayList<>());
    }
  }

  void checked(Promise promise) {
    checks[promise.ordinal()]++;
  }

  void violated(Promise promise, long nanos, Supplier<String> what) {
    total++;
    if (violations[promise.ordinal()]++ < Verdict.MAX_EVIDENCE) {
      evidence.get(promise.ordinal()).add("at " + seconds(nanos) + ": " + what.get());
    }
  }

  void violated(Promise promise, long nanos, int subscriber, Supplier<String> what) {
    violated(promise, nanos, () -> "IMSI " + TestSubscribers.imsi(subscriber) + ": " + what.get());
  }

  long violations() {
    return total;
  }

  List<Verdict> verdicts() {
    return Stream.of(Promise.values())
        .map(p ->
            new Verdict(
                p,
                checks[p.ordinal()],
                violations[p.ordinal()],
                List.copyOf(evidence.get(p.ordinal()))))
        .toList();
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.4f s", nanos / 1e9);
  }
}
