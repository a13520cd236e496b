package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Slices;
import io.kestrel.protocol.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A profile as the API reads and shows it. An absent field has the built-in default's value.
 *
 * @param accessRestrictions the bits of Access-Restriction-Data (TS 29.272 7.3.31)
 * @param deniedRats the same by name
 * @param apns the first is the default APN
 */
public record ProfileSpec(
    @Nullable String name,
    @Nullable Long uplinkBitsPerSecond,
    @Nullable Long downlinkBitsPerSecond,
    @Nullable Integer accessRestrictions,
    @Nullable JsonNode deniedRats,
    @Nullable Boolean sms,
    @Nullable Integer periodicUpdateSeconds,
    @Nullable List<ApnSpec> apns,
    @OtherFields Map<String, JsonNode> attributes)
    implements ItemSpec {
  private static final int MAX_APNS = 50;

  public ProfileSpec {
    attributes = JsonAttributes.known(Attribute.Scope.PROFILE, attributes);
  }

  /**
   * Every profile.
   *
   * @param incomplete the names whose copies differ among the partitions, after an interrupted
   *     change
   */
  public record Catalogue(List<ProfileSpec> profiles, List<String> incomplete) {}

  public static ProfileSpec of(Profile profile) {
    String rats = Syntax.RATS.ofBits(profile.accessRestrictions());
    return new ProfileSpec(
        profile.name(),
        profile.uplinkBitsPerSecond(),
        profile.downlinkBitsPerSecond(),
        profile.accessRestrictions(),
        rats.isEmpty() ? null : JsonAttributes.nodeOf(Attribute.DENIED_RATS, rats),
        profile.sms(),
        profile.periodicUpdateSeconds(),
        profile.apns().stream().map(ApnSpec::of).toList(),
        JsonAttributes.of(profile.attributes().with(Attribute.ROAMING, profile.roamingRule())));
  }

  public static String path(String name) {
    return ItemSpec.pathOf(Item.Kind.PROFILE, name);
  }

  public ProfileSpec withApns(List<ApnSpec> others) {
    return new ProfileSpec(
        name,
        uplinkBitsPerSecond,
        downlinkBitsPerSecond,
        accessRestrictions,
        deniedRats,
        sms,
        periodicUpdateSeconds,
        others,
        attributes);
  }

  /** APNs keep their context ids, because MMEs hold them. */
  @Override
  public Profile toItem(String checkedName, @Nullable Item earlier) {
    return checked(checkedName, earlier instanceof Profile was ? was.apns() : List.of());
  }

  /** The checked profile, under any name. */
  public Profile toNamed(String other) {
    return checked(other, List.of());
  }

  private Profile checked(String profileName, List<Apn> earlier) {
    Profile usual = Profile.DEFAULT;
    Attributes given = JsonAttributes.over(Attributes.NONE, Attribute.Scope.PROFILE, attributes);
    var profile =
        new Profile(
            Fields.name("profile", profileName),
            rate("uplinkBitsPerSecond", uplinkBitsPerSecond, usual.uplinkBitsPerSecond()),
            rate("downlinkBitsPerSecond", downlinkBitsPerSecond, usual.downlinkBitsPerSecond()),
            restrictions(),
            usual.roaming(),
            requireNonNullElse(sms, usual.sms()),
            Fields.optional(
                "periodicUpdateSeconds",
                periodicUpdateSeconds,
                usual.periodicUpdateSeconds(),
                0,
                Integer.MAX_VALUE),
            apns == null ? usual.apns() : numbered(apns, earlier),
            given);
    Fields.inRange(
        "the number of apns and extraApns",
        profile.apns().size() + given.list(Attribute.EXTRA_APNS).size(),
        0,
        MAX_APNS);
    for (Apn apn : profile.apns()) {
      if (!Slices.of(profile).containsAll(apn.attributes().list(Attribute.SLICES))) {
        throw ApiException.invalid(
            "the APN %s names a slice that the profile lacks".formatted(apn.name()));
      }
    }
    return profile.withRoaming(profile.roamingRule());
  }

  private int restrictions() {
    int bits = Fields.optional("accessRestrictions", accessRestrictions, 0, 0, Integer.MAX_VALUE);
    if (deniedRats == null || deniedRats.isNull()) {
      return bits;
    }
    int named = Syntax.RATS.bitsOf(JsonAttributes.valueOf(Attribute.DENIED_RATS, deniedRats));
    if (accessRestrictions != null && named != bits) {
      throw ApiException.invalid(
          "deniedRats and accessRestrictions disagree: leave one of them out");
    }
    return named;
  }

  static long rate(String field, @Nullable Long value, long usual) {
    return Fields.inRange(field, requireNonNullElse(value, usual), 0, Syntax.MAX_BITS_PER_SECOND);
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
      int id =
          spec.contextId() != null
              ? spec.contextId()
              : same.isPresent() ? same.get().contextId() : ++lastId;
      Apn apn = spec.toApn(id);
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
