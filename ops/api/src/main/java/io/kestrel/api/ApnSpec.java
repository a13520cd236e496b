package io.kestrel.api;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.util.List;
import java.util.Locale;
import java.util.Map;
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
    @Nullable Long downlinkBitsPerSecond,
    @OtherFields Map<String, JsonNode> attributes)
    implements ItemSpec {
  /** In the order of PDN-Type's values (TS 29.272 7.3.62), and then {@link Apn#NON_IP}. */
  public static final List<String> PDN_TYPES =
      List.of("ipv4", "ipv6", "ipv4v6", "ipv4-or-ipv6", "non-ip");

  /**
   * The Context-Identifiers of the catalogue's APNs begin here, far above those that profiles give
   * out.
   */
  private static final int FIRST_SHARED_ID = 1000;

  private static final int SHARED_IDS = 60_000;

  public ApnSpec {
    attributes = JsonAttributes.known(Attribute.Scope.APN, attributes);
  }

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
        apn.downlinkBitsPerSecond(),
        JsonAttributes.of(apn.attributes()));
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
        downlinkBitsPerSecond,
        attributes);
  }

  /**
   * Its id follows from its name, so a subscriber's other APNs keep theirs as this comes and goes.
   */
  @Override
  public CatalogueApn toItem(String checkedName, @Nullable Item earlier) {
    int usual =
        earlier instanceof CatalogueApn(Apn was)
            ? was.contextId()
            : FIRST_SHARED_ID + Math.floorMod(checkedName.hashCode(), SHARED_IDS);
    return new CatalogueApn(named(checkedName).toApn(requireNonNullElse(contextId, usual)));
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
        Apn.WILDCARD.equals(name) ? Apn.WILDCARD : Fields.apn(name),
        type,
        Fields.optional("qci", qci, usual.qci(), 1, 254),
        Fields.optional("priorityLevel", priorityLevel, usual.priorityLevel(), 1, 15),
        requireNonNullElse(mayPreempt, usual.mayPreempt()),
        requireNonNullElse(preemptable, usual.preemptable()),
        ProfileSpec.rate("uplinkBitsPerSecond", uplinkBitsPerSecond, usual.uplinkBitsPerSecond()),
        ProfileSpec.rate(
            "downlinkBitsPerSecond", downlinkBitsPerSecond, usual.downlinkBitsPerSecond()),
        JsonAttributes.over(Attributes.NONE, Attribute.Scope.APN, attributes));
  }
}
