package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a subscriber is sold: a profile, and the attributes that the subscriber has of its own. */
public record Plan(String profile, Attributes own) implements Encodable {
  /** Many subscribers share a plan, so it leaves out what belongs to the one card. */
  public static Plan of(String profile, Attributes ofSubscriber) {
    return new Plan(profile, ofSubscriber.without(Attribute.ICCID).without(Attribute.SWAPPED_TO));
  }

  /** The items that it names itself, the profile first. */
  public List<Item.Ref> references() {
    List<Item.Ref> named = new ArrayList<>();
    named.add(Item.Kind.PROFILE.named(profile));
    named.addAll(own.references());
    return named;
  }

  /**
   * The profile with its extra APNs and the subscriber's own attributes worked in, or null if the
   * catalogue lacks any of these. A SIM that is not active has no APN, and so no service.
   */
  public @Nullable Profile resolve(Function<Item.Ref, @Nullable Item> catalogue) {
    if (!(catalogue.apply(Item.Kind.PROFILE.named(profile)) instanceof Profile base)) {
      return null;
    }
    if (own.has(Attribute.STATUS)) {
      Profile sold = new Plan(profile, own.without(Attribute.STATUS)).resolve(catalogue);
      return sold == null ? null : sold.with(List.of(), sold.attributes());
    }
    List<Apn> apns = new ArrayList<>(base.apns());
    for (Attributes source : List.of(base.attributes(), own)) {
      for (String name : source.list(Attribute.EXTRA_APNS)) {
        if (!(catalogue.apply(Item.Kind.APN.named(name)) instanceof CatalogueApn extra)) {
          return null;
        }
        add(apns, extra.apn());
      }
      if (apns.isEmpty()) {
        break; // A profile without APNs cuts a subscriber off, whatever it has of its own.
      }
    }
    Attributes attributes = withOwnBarring(base.attributes().without(Attribute.EXTRA_APNS));
    return withOwnRoaming(withOwnRates(base.with(apns, attributes)));
  }

  private Attributes withOwnBarring(Attributes base) {
    int categories = base.bits(Attribute.BARRING) | own.bits(Attribute.EXTRA_BARRING);
    return base.with(Attribute.BARRING, Attribute.BARRING.syntax.ofBits(categories));
  }

  /** It takes the place and the Context-Identifier of one with its name. */
  private static void add(List<Apn> apns, Apn extra) {
    for (int at = 0; at < apns.size(); at++) {
      if (apns.get(at).name().equalsIgnoreCase(extra.name())) {
        apns.set(at, extra.withContextId(apns.get(at).contextId()));
        return;
      }
    }
    List<Integer> taken = apns.stream().map(Apn::contextId).toList();
    int id = extra.contextId();
    while (taken.contains(id)) {
      id = id % Integer.MAX_VALUE + 1;
    }
    apns.add(extra.withContextId(id));
  }

  /** An APN that had the profile's full rate rises with it, or it would undo a higher one. */
  private Profile withOwnRates(Profile base) {
    long up = base.uplinkBitsPerSecond();
    long down = base.downlinkBitsPerSecond();
    List<Apn> apns =
        base.apns().stream()
            .map(apn ->
                apn.withRates(
                    raised(apn.uplinkBitsPerSecond(), up, Attribute.UPLINK),
                    raised(apn.downlinkBitsPerSecond(), down, Attribute.DOWNLINK)))
            .toList();
    return base.withRates(own.number(Attribute.UPLINK, up), own.number(Attribute.DOWNLINK, down))
        .with(apns, base.attributes());
  }

  private long raised(long ofApn, long ofProfile, Attribute rate) {
    return ofApn < ofProfile ? ofApn : Math.max(ofApn, own.number(rate, 0));
  }

  private Profile withOwnRoaming(Profile base) {
    String rule = own.text(Attribute.ROAMING);
    return rule.isEmpty() ? base : base.withRoaming(rule);
  }

  public static Plan decode(Decoder in) {
    return new Plan(in.getString(), Attributes.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.putString(profile).put(own);
  }
}
