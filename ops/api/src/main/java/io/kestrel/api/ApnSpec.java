package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An APN as the API reads and shows it. An absent field has the built-in default's value. */
public record ApnSpec(
    @Nullable String name,
    @Nullable Integer contextId,
    @Nullable String pdnType,
    @Nullable Integer qci,
    @Nullable Integer priorityLevel,
    @Nullable Boolean mayPreempt,
    @Nullable Boolean preemptable,
    @Nullable Long uplinkBitsPerSecond,
    @Nullable Long downlinkBitsPerSecond) {
  /** In the order of PDN-Type's values (TS 29.272 7.3.62). */
  public static final List<String> PDN_TYPES = List.of("ipv4", "ipv6", "ipv4v6", "ipv4-or-ipv6");

  private static final String ANY_APN = "*";

  public static ApnSpec of(Apn apn) {
    return new ApnSpec(
        apn.name(),
        apn.contextId(),
        PDN_TYPES.get(apn.pdnType()),
        apn.qci(),
        apn.priorityLevel(),
        apn.mayPreempt(),
        apn.preemptable(),
        apn.uplinkBitsPerSecond(),
        apn.downlinkBitsPerSecond());
  }

  public ApnSpec named(String other) {
    return new ApnSpec(
        other,
        contextId,
        pdnType,
        qci,
        priorityLevel,
        mayPreempt,
        preemptable,
        uplinkBitsPerSecond,
        downlinkBitsPerSecond);
  }

  Apn toApn(int id) {
    Apn usual = Profile.DEFAULT.apns().getFirst();
    int type =
        pdnType == null ? usual.pdnType() : PDN_TYPES.indexOf(pdnType.toLowerCase(Locale.ROOT));
    if (type < 0) {
      throw ApiException.invalid("pdnType must be one of " + PDN_TYPES);
    }
    return new Apn(
        (int) Fields.inRange("contextId", id, 1, Integer.MAX_VALUE),
        ANY_APN.equals(name) ? ANY_APN : Fields.apn(name),
        type,
        Fields.optional("qci", qci, usual.qci(), 1, 254),
        Fields.optional("priorityLevel", priorityLevel, usual.priorityLevel(), 1, 15),
        requireNonNullElse(mayPreempt, usual.mayPreempt()),
        requireNonNullElse(preemptable, usual.preemptable()),
        ProfileSpec.rate("uplinkBitsPerSecond", uplinkBitsPerSecond, usual.uplinkBitsPerSecond()),
        ProfileSpec.rate(
            "downlinkBitsPerSecond", downlinkBitsPerSecond, usual.downlinkBitsPerSecond()));
  }
}
