package io.kestrel.api;

import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which static addresses a phone can have, and which the profile lets its MME hear of. */
public final class StaticAddresses {
  private record Block(StaticAddress first, int bits, String use) {
    Block(String first, int bits, String use) {
      this(new StaticAddress("", first), bits, use);
    }

    boolean holds(StaticAddress fixed) {
      return fixed.isIpv6() == first.isIpv6()
          && Long.numberOfLeadingZeros(fixed.prefix() ^ first.prefix()) >= bits;
    }
  }

  /** RFC 6890 and RFC 4291. No router delivers a packet for one of these to a single host. */
  private static final List<Block> UNUSABLE =
      List.of(
          new Block("0.0.0.0", 8, "unspecified"),
          new Block("127.0.0.0", 8, "loopback"),
          new Block("169.254.0.0", 16, "link-local"),
          new Block("224.0.0.0", 4, "multicast"),
          new Block("240.0.0.0", 4, "reserved or broadcast"),
          new Block("::", 8, "unspecified, loopback or embedded IPv4"),
          new Block("100::", 64, "discard-only"),
          new Block("fe80::", 10, "link-local"),
          new Block("ff00::", 8, "multicast"));

  private StaticAddresses() {}

  /** Why the address cannot serve. A null profile is one that is not known. */
  public static Optional<String> faultOf(StaticAddress fixed, @Nullable Profile profile) {
    return unusable(fixed).or(() -> unsent(fixed, profile));
  }

  /**
   * Refuses the faults that a write would add, by a new address or by another plan.
   *
   * @param earlier the plan under which the stored addresses stand
   */
  static void check(
      List<StaticAddress> wanted,
      List<StaticAddress> stored,
      @Nullable Profile profile,
      @Nullable Profile earlier) {
    Set<String> seen = new HashSet<>();
    for (StaticAddress fixed : wanted) {
      if (!seen.add(fixed.apn() + " " + familyOf(fixed))) {
        throw ApiException.invalid(
            "an APN can have one static IPv4 address and one static IPv6 address");
      }
      if (fixed.address().startsWith("[") && !stored.contains(fixed)) {
        throw ApiException.invalid("a static address takes no brackets");
      }
      Optional<String> fault =
          stored.contains(fixed)
              ? stranded(fixed, profile).filter(_ -> stranded(fixed, earlier).isEmpty())
              : faultOf(fixed, profile);
      if (fault.isPresent()) {
        throw ApiException.invalid(fault.get());
      }
    }
  }

  /** A profile without APNs cuts a subscriber off, and its addresses wait for its return. */
  private static Optional<String> stranded(StaticAddress fixed, @Nullable Profile profile) {
    return profile != null && profile.apns().isEmpty() ? Optional.empty() : unsent(fixed, profile);
  }

  private static Optional<String> unusable(StaticAddress fixed) {
    return UNUSABLE.stream()
        .filter(block -> block.holds(fixed))
        .findFirst()
        .map(block ->
            "no phone can have the static address on APN %s: it is in %s/%d (%s)"
                .formatted(
                    Json.printable(fixed.apn()), block.first.address(), block.bits, block.use));
  }

  /** An address goes out in the APN-Configuration of its name, so a wildcard carries none. */
  private static Optional<String> unsent(StaticAddress fixed, @Nullable Profile profile) {
    if (profile == null) {
      return Optional.empty();
    }
    for (Apn apn : profile.apns()) {
      if (apn.name().equalsIgnoreCase(fixed.apn())) {
        return apn.carries(fixed)
            ? Optional.empty()
            : Optional.of(
                "APN %s is %s in the profile, so it cannot have a static %s address"
                    .formatted(apn.name(), ApnSpec.PDN_TYPES.get(apn.pdnType()), familyOf(fixed)));
      }
    }
    return Optional.of(
        "staticAddresses names APN %s, which the profile %s lacks"
            .formatted(Json.printable(fixed.apn()), profile.name()));
  }

  private static String familyOf(StaticAddress fixed) {
    return fixed.isIpv6() ? "ipv6" : "ipv4";
  }
}
