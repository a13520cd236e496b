package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the three sites' copies of a partition compare.
 *
 * @param unsettled subscribers that changed too often to be compared
 * @param differences the first {@link #MAX_DIFFERENCES}
 * @param addresses every static address in the first site's copy; absent from an older agent
 */
public record AuditResult(
    long compared,
    long unsettled,
    long differing,
    List<Difference> differences,
    @Nullable List<Address> addresses) {
  public static final int MAX_DIFFERENCES = 100;

  /** The subject is an IMSI, or the word "profiles". */
  public record Difference(String subject, String detail) {}

  /** The fault says why the address cannot serve, if it cannot. */
  public record Address(String imsi, String apn, String address, @Nullable String fault) {}
}
