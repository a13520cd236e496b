package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Where a subscriber may roam, and on what conditions.
 *
 * @param allowsOthers whether a network that no partner has is allowed, without conditions
 * @param partners each has the attributes of {@link Attribute.Scope#PARTNER}; no two share a
 *     network
 */
public record Agreement(String name, boolean allowsOthers, List<Attributes> partners)
    implements Item {
  private static final Attributes DENIED = Attributes.NONE.with(Attribute.DENY, "true");

  /** The conditions in each partner's network, by its MCC and MNC. */
  public Map<String, Attributes> conditionsByPlmn() {
    Map<String, Attributes> byPlmn = new TreeMap<>();
    for (Attributes partner : partners) {
      Attributes conditions = partner.without(Attribute.PLMNS);
      partner.list(Attribute.PLMNS).forEach(plmn -> byPlmn.putIfAbsent(plmn, conditions));
    }
    return byPlmn;
  }

  public Attributes conditionsElsewhere() {
    return allowsOthers ? Attributes.NONE : DENIED;
  }

  @Override
  public Kind kind() {
    return Kind.AGREEMENT;
  }

  static Agreement decode(Decoder in) {
    return new Agreement(in.getString(), in.getBoolean(), in.getAll(Attributes::decode));
  }

  @Override
  public void encode(Encoder out) {
    kind().begin(out).putString(name).putBoolean(allowsOthers).putAll(partners, out::put);
  }
}
