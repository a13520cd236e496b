package io.kestrel.check;

import java.util.List;
import java.util.stream.Stream;

/**
 * How one promise fared.
 *
 * @param checks how often it was put to the test; at 0 the history says nothing about it
 * @param evidence the first few violations, a line each
 */
public record Verdict(Promise promise, long checks, long violations, List<String> evidence) {
  static final int MAX_EVIDENCE = 10;

  /** Adds up the verdicts on histories of different subscribers, promise by promise. */
  public static List<Verdict> merge(List<List<Verdict>> histories) {
    return Stream.of(Promise.values())
        .map(promise ->
            histories.stream()
                .map(verdicts -> verdicts.get(promise.ordinal()))
                .reduce(new Verdict(promise, 0, 0, List.of()), Verdict::plus))
        .toList();
  }

  private Verdict plus(Verdict other) {
    return new Verdict(
        promise,
        checks + other.checks,
        violations + other.violations,
        Stream.concat(evidence.stream(), other.evidence.stream()).limit(MAX_EVIDENCE).toList());
  }
}
