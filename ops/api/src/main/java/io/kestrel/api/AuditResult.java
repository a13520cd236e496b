package io.kestrel.api;

import java.util.List;

/**
 * How the three sites' copies of a partition compare.
 *
 * @param unsettled subscribers that changed too often to be compared
 * @param differences the first {@link #MAX_DIFFERENCES}
 */
public record AuditResult(
    long compared, long unsettled, long differing, List<Difference> differences) {
  public static final int MAX_DIFFERENCES = 100;

  /** The subject is an IMSI, or the word "profiles". */
  public record Difference(String subject, String detail) {}
}
