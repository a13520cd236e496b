package io.kestrel.api;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A roaming agreement as the API reads and shows it.
 *
 * @param others "allow" or "deny", for the networks that no partner has
 */
public record AgreementSpec(
    @Nullable String name,
    @JsonProperty("default") @Nullable String others,
    @Nullable List<Map<String, JsonNode>> partners)
    implements ItemSpec {
  static AgreementSpec of(Agreement agreement) {
    return new AgreementSpec(
        agreement.name(),
        agreement.allowsOthers() ? "allow" : "deny",
        agreement.partners().stream().map(JsonAttributes::of).toList());
  }

  @Override
  public Agreement toItem(String checkedName, @Nullable Item earlier) {
    boolean allows = "allow".equalsIgnoreCase(others);
    if (!allows && !"deny".equalsIgnoreCase(others)) {
      throw ApiException.invalid("default must be allow or deny");
    }
    List<Attributes> checked = new ArrayList<>();
    Set<String> plmns = new HashSet<>();
    for (Map<String, JsonNode> partner :
        Objects.requireNonNullElse(partners, List.<Map<String, JsonNode>>of())) {
      checked.add(Fields.within("partners." + checked.size(), () -> partnerOf(partner, plmns)));
    }
    return new Agreement(checkedName, allows, checked);
  }

  private static Attributes partnerOf(
      @Nullable Map<String, JsonNode> fields, Set<String> seenPlmns) {
    Attributes partner =
        JsonAttributes.over(
            Attributes.NONE, Attribute.Scope.PARTNER, Objects.requireNonNullElse(fields, Map.of()));
    if (!partner.has(Attribute.PLMNS)) {
      throw ApiException.invalid("plmns must name a network");
    }
    for (String plmn : partner.list(Attribute.PLMNS)) {
      if (!seenPlmns.add(plmn)) {
        throw ApiException.invalid("plmns has " + plmn + ", as has an earlier partner");
      }
    }
    if (fields != null
        && fields.get(Attribute.ALLOWED_APNS.field) instanceof ArrayNode apns
        && apns.isEmpty()) {
      throw ApiException.invalid("apns is empty: leave it out to allow every APN, or set deny");
    }
    return partner;
  }
}
