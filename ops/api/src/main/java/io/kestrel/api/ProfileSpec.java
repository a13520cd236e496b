package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A profile as the API reads and shows it. An absent field has the built-in default's value.
 *
 * @param accessRestrictions the bits of Access-Restriction-Data (TS 29.272 7.3.31)
 * @param apns the first is the default APN
 */
public record ProfileSpec(
    @Nullable String name,
    @Nullable Long uplinkBitsPerSecond,
    @Nullable Long downlinkBitsPerSecond,
    @Nullable Integer accessRestrictions,
    @Nullable Boolean roaming,
    @Nullable Boolean sms,
    @Nullable Integer periodicUpdateSeconds,
    @Nullable List<ApnSpec> apns) {
  private static final int MAX_APNS = 50;

  /** What Extended-Max-Requested-BW can hold: 32 bits of kbit/s. */
  private static final long MAX_BITS_PER_SECOND = 0xffff_ffffL * 1000;

  /**
   * Every profile.
   *
   * @param incomplete the names whose copies differ among the partitions, after an interrupted
   *     change
   */
  public record Catalogue(List<ProfileSpec> profiles, List<String> incomplete) {}

  public static ProfileSpec of(Profile profile) {
    return new ProfileSpec(
        profile.name(),
        profile.uplinkBitsPerSecond(),
        profile.downlinkBitsPerSecond(),
        profile.accessRestrictions(),
        profile.roaming(),
        profile.sms(),
        profile.periodicUpdateSeconds(),
        profile.apns().stream().map(ApnSpec::of).toList());
  }

  public static String path(String name) {
    return "/v1/profiles/" + Fields.name("profile", name);
  }

  public ProfileSpec withApns(List<ApnSpec> others) {
    return new ProfileSpec(
        name,
        uplinkBitsPerSecond,
        downlinkBitsPerSecond,
        accessRestrictions,
        roaming,
        sms,
        periodicUpdateSeconds,
        others);
  }

  /**
   * Checks the fields.
   *
   * @param earlier the APNs that this replaces, which keep their context ids because MMEs hold them
   */
  public Profile toProfile(String profileName, List<Apn> earlier) {
    if (name != null && !name.equals(profileName)) {
      throw ApiException.invalid("name differs from the one in the path");
    }
    return checked(profileName, earlier);
  }

  /** The checked profile, under any name. */
  public Profile toNamed(String other) {
    return checked(other, List.of());
  }

  private Profile checked(String profileName, List<Apn> earlier) {
    Profile usual = Profile.DEFAULT;
    return new Profile(
        Fields.name("profile", profileName),
        rate("uplinkBitsPerSecond", uplinkBitsPerSecond, usual.uplinkBitsPerSecond()),
        rate("downlinkBitsPerSecond", downlinkBitsPerSecond, usual.downlinkBitsPerSecond()),
        Fields.optional(
            "accessRestrictions",
            accessRestrictions,
            usual.accessRestrictions(),
            0,
            Integer.MAX_VALUE),
        requireNonNullElse(roaming, usual.roaming()),
        requireNonNullElse(sms, usual.sms()),
        Fields.optional(
            "periodicUpdateSeconds",
            periodicUpdateSeconds,
            usual.periodicUpdateSeconds(),
            0,
            Integer.MAX_VALUE),
        apns == null ? usual.apns() : numbered(apns, earlier));
  }

  static long rate(String field, @Nullable Long value, long usual) {
    return Fields.inRange(field, requireNonNullElse(value, usual), 0, MAX_BITS_PER_SECOND);
  }

  private static List<Apn> numbered(List<ApnSpec> specs, List<Apn> earlier) {
    Fields.inRange("the number of apns", specs.size(), 0, MAX_APNS);
    if (specs.stream().anyMatch(Objects::isNull)) {
      throw ApiException.invalid("each of apns must be an object");
    }
    int lastId =
        Stream.concat(specs.stream().map(ApnSpec::contextId), earlier.stream().map(Apn::contextId))
            .filter(Objects::nonNull)
            .reduce(0, Math::max);
    List<Apn> apns = new ArrayList<>();
    for (ApnSpec spec : specs) {
      Optional<Apn> same =
          earlier.stream().filter(apn -> apn.name().equalsIgnoreCase(spec.name())).findFirst();
      Apn apn =
          spec.toApn(
              spec.contextId() != null
                  ? spec.contextId()
                  : same.isPresent() ? same.get().contextId() : ++lastId);
      if (apns.stream()
          .anyMatch(other ->
              other.contextId() == apn.contextId() || other.name().equalsIgnoreCase(apn.name()))) {
        throw ApiException.invalid("two apns have the same name or contextId");
      }
      apns.add(apn);
    }
    return apns;
  }
}
