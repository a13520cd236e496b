package io.kestrel.state.tariff;

import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.TariffFeatures;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** What is left of a profile abroad, or at an MME that lacks features. */
final class Narrowing {
  private Narrowing() {}

  /** The result forbids roaming if the phone may not be served in this network. */
  static Profile abroad(Profile home, Attributes conditions, int features) {
    List<String> allowed = conditions.list(Attribute.ALLOWED_APNS);
    List<Apn> apns =
        home.apns().stream()
            .filter(
                apn -> allowed.isEmpty() || allowed.contains(apn.name().toLowerCase(Locale.ROOT)))
            .map(apn -> abroad(apn, conditions))
            .toList();
    // TS 29.272 7.3.10: an MME that would ignore a roamer's bar may be refused.
    boolean ignoresBar =
        (Tariff.barringFeatures(home.attributes()) & TariffFeatures.BARRING_OF_ROAMERS & ~features)
            != 0;
    // Zone codes are those of one network (7.3.52).
    Profile visiting = keeping(home, apns, home.attributes().without(Attribute.ZONE_CODES));
    if (conditions.has(Attribute.DENY) || ignoresBar || visiting.apns().isEmpty()) {
      return home.withRoaming("false");
    }
    return visiting
        .withAccess(
            home.accessRestrictions() | conditions.bits(Attribute.DENIED_RATS), home.roaming())
        .withRates(
            capped(home.uplinkBitsPerSecond(), conditions, Attribute.MAX_UPLINK),
            capped(home.downlinkBitsPerSecond(), conditions, Attribute.MAX_DOWNLINK));
  }

  /** TS 29.272 7.3.10: nothing of a feature is sent to an MME that has not announced it. */
  static Profile forFeatures(Profile whole, int features) {
    int barring = (Tariff.barringFeatures(whole.attributes()) & features) << 1;
    Attributes sent =
        whole.attributes().with(Attribute.BARRING, Attribute.BARRING.syntax.ofBits(barring));
    for (Attribute each : whole.attributes().values().keySet()) {
      sent = (each.feature() & ~features) == 0 ? sent : sent.without(each);
    }
    boolean nonIp = (features & TariffFeatures.NON_IP_APNS) != 0;
    return keeping(
        whole, whole.apns().stream().filter(apn -> nonIp || !apn.isNonIp()).toList(), sent);
  }

  /** If the default APN has gone, the first with a name takes its place (TS 29.272 5.2.1.1.3). */
  private static Profile keeping(Profile whole, List<Apn> apns, Attributes attributes) {
    List<Apn> kept = new ArrayList<>(apns);
    if (kept.size() < whole.apns().size()
        && !kept.isEmpty()
        && kept.getFirst().name().equals(Apn.WILDCARD)) {
      Apn wildcard = kept.removeFirst();
      if (!kept.isEmpty()) {
        kept.add(wildcard);
      }
    }
    return whole.with(kept, attributes);
  }

  private static Apn abroad(Apn apn, Attributes conditions) {
    Attributes attributes = apn.attributes();
    if (conditions.list(Attribute.BREAKOUT_APNS).contains(apn.name().toLowerCase(Locale.ROOT))) {
      // An MME would prefer a static gateway to any of its own network.
      attributes = attributes.with(Attribute.LOCAL_BREAKOUT, "true").without(Attribute.GATEWAY);
    }
    return apn.with(attributes)
        .withRates(
            capped(apn.uplinkBitsPerSecond(), conditions, Attribute.MAX_UPLINK),
            capped(apn.downlinkBitsPerSecond(), conditions, Attribute.MAX_DOWNLINK));
  }

  private static long capped(long rate, Attributes conditions, Attribute cap) {
    return Math.min(rate, conditions.number(cap, rate));
  }
}
