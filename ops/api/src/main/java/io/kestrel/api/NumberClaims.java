package io.kestrel.api;

import java.util.List;

/**
 * What came of checking the numbers of a partition's subscribers against the directory.
 *
 * @param restored numbers that did not lead to their subscriber, and now do
 */
public record NumberClaims(long checked, long restored, List<Shared> shared) {
  /** A number that two subscribers have. Its texts go to the holder. */
  public record Shared(String msisdn, String holder, String other) {}
}
