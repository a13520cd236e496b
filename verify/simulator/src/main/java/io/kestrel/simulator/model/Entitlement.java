package io.kestrel.simulator.model;

import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the catalogue gives a subscriber, as the manual puts it. It shares no rule with the HSS. */
public record Entitlement(List<? extends Item> catalogue, Line line) {
  /** An MME that takes a phone abroad is in the first of these if its number is even. */
  public static final List<String> NETWORKS = List.of("310410", "20801");

  /** Whether the catalogue has all that these attributes name. */
  static boolean hasAll(List<Item> catalogue, Attributes named) {
    return Stream.of(Attribute.ROAMING, Attribute.EXTRA_APNS)
        .map(named::text)
        .allMatch(name ->
            name.matches("|true|false")
                || catalogue.stream().anyMatch(item -> item.name().equals(name)));
  }

  public Profile atHome() {
    Profile shared = named(Profile.class, line.profile());
    List<Apn> apns = new ArrayList<>(shared.apns());
    if (!apns.isEmpty() && line.own().has(Attribute.EXTRA_APNS)) {
      apns.add(named(CatalogueApn.class, line.own().text(Attribute.EXTRA_APNS)).apn());
    }
    return shared
        .with(apns, shared.attributes())
        .withRates(
            line.own().number(Attribute.UPLINK, shared.uplinkBitsPerSecond()),
            shared.downlinkBitsPerSecond())
        .withRoaming(
            line.own().has(Attribute.ROAMING)
                ? line.own().text(Attribute.ROAMING)
                : shared.roamingRule());
  }

  /** It forbids roaming where the phone may not be. */
  public Profile at(int mme, boolean abroad) {
    Profile home = atHome();
    if (!abroad || !home.attributes().has(Attribute.ROAMING)) {
      return home;
    }
    Agreement agreement = named(Agreement.class, home.roamingRule());
    Attributes partner =
        agreement.partners().stream()
            .filter(each -> each.list(Attribute.PLMNS).contains(NETWORKS.get(mme % 2)))
            .findFirst()
            .orElse(null);
    if (partner == null) {
      return home.withRoaming(String.valueOf(agreement.allowsOthers()));
    }
    List<Apn> apns =
        home.apns().stream()
            .filter(apn ->
                !partner.has(Attribute.ALLOWED_APNS)
                    || partner.list(Attribute.ALLOWED_APNS).contains(apn.name()))
            .toList();
    if (partner.has(Attribute.DENY) || apns.isEmpty()) {
      return home.withRoaming("false");
    }
    return home.with(apns, home.attributes())
        .withRates(
            Math.min(
                home.uplinkBitsPerSecond(), partner.number(Attribute.MAX_UPLINK, Long.MAX_VALUE)),
            home.downlinkBitsPerSecond())
        .withAccess(
            home.accessRestrictions()
                | (partner.has(Attribute.DENIED_RATS) ? Visit.NARROWBAND_BARRED : 0),
            true);
  }

  private <T extends Item> T named(Class<T> kind, String name) {
    return kind.cast(
        catalogue.stream().filter(item -> item.name().equals(name)).findFirst().orElseThrow());
  }
}
