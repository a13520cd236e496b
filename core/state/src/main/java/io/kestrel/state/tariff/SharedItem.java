package io.kestrel.state.tariff;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import java.util.List;
import java.util.Map;

/**
 * An item of the catalogue, with what is worked out of it once for all of a shard's partitions.
 *
 * @param conditionsByPlmn an agreement's, and otherwise empty
 */
public record SharedItem(
    Item item,
    Item.Ref ref,
    List<Item.Ref> references,
    byte[] encoded,
    long fingerprint,
    Map<String, Attributes> conditionsByPlmn)
    implements Encodable {
  SharedItem(Item item, byte[] encoded) {
    this(
        item,
        item.ref(),
        item.references(),
        encoded,
        item.fingerprint(),
        item instanceof Agreement agreement ? agreement.conditionsByPlmn() : Map.of());
  }

  /** What this agreement sets in a network. */
  public Attributes conditionsIn(String plmn) {
    return conditionsByPlmn.getOrDefault(plmn, ((Agreement) item).conditionsElsewhere());
  }

  @Override
  public void encode(Encoder out) {
    out.putBytes(encoded);
  }
}
