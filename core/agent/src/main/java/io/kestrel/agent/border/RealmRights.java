package io.kestrel.agent.border;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Route;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the HSS of a realm's route may speak of. Such a route names no IMSIs, so they are known from
 * names, from plmns, and from the realms to which our MMEs send ULRs.
 */
public final class RealmRights {
  /** It stands in for a subscriber without a number, and so is nobody's. */
  private static final long DUMMY_MSISDN = Digits.pack("000000000000000");

  private final Supplier<Evidence> evidence;

  /** Release 0.8.0 cannot read a route's {@link Route.Partner}, so only level 8 demands one. */
  private final Supplier<Level> level;

  public RealmRights(Supplier<Evidence> evidence, Supplier<Level> level) {
    this.level = level;
    this.evidence = evidence;
  }

  /** An MME has sent this IMSI's ULR along the route. Six digits cover any MCC and MNC. */
  public void onUlr(long imsi, Route route) {
    evidence.get().learn(Evidence.Kind.REALM_OF_IMSIS, Plmn.head(imsi, 6), route.realm());
  }

  /** Whether an IMSI, or its first digits, are of the route's realm. The surest sign counts. */
  public boolean hasImsi(Route route, long imsi, AgentSettings settings) {
    int best =
        settings.routes().stream().mapToInt(each -> claim(each, imsi, settings)).max().orElse(0);
    if (best > 0) {
      return claim(route, imsi, settings) >= best;
    }
    List<String> seen = realmsOf(imsi);
    if (!seen.isEmpty()) {
      return seen.stream().anyMatch(route.realm()::equalsIgnoreCase);
    }
    evidence.get().requireHeard();
    return Plmn.isOfAny(imsi, spellings(route))
        || route.partner().plmns().contains(Route.Partner.ANY)
        || (!level.get().atLeast(Level.V8) && mayHaveUnnamed(route, imsi, settings));
  }

  /** Traffic does not count here, since an alert may come days after a restart. */
  public boolean hasNumber(Route route, long msisdn, AgentSettings settings) {
    List<String> stated = route.partner().numbers();
    if (stated.isEmpty() ? !level.get().atLeast(Level.V8) : stated.contains(Route.Partner.ANY)) {
      return true;
    }
    Stream<String> prefixes =
        stated.isEmpty()
            ? Stream.concat(spellings(route).stream(), listedNetworks(route, settings))
                .flatMap(plmn -> CountryCodes.of(plmn).stream())
            : stated.stream();
    return msisdn == DUMMY_MSISDN || prefixes.anyMatch(Digits.unpack(msisdn)::startsWith);
  }

  /** Where the ULRs have gone. An RSR's User-Id may have only five digits. */
  private List<String> realmsOf(long imsi) {
    long head = Plmn.head(imsi, 6);
    LongStream heads =
        head == Plmn.head(imsi, 5)
            ? LongStream.range(10 * head, 10 * head + 10)
            : LongStream.of(head);
    return heads
        .boxed()
        .flatMap(
            each -> Stream.ofNullable(evidence.get().nameOf(Evidence.Kind.REALM_OF_IMSIS, each)))
        .toList();
  }

  /** An MME resets the phones of the HSS that an RSR names (TS 29.272 5.2.4.1.2). */
  public static boolean hasHost(Route route, String host) {
    return route.leadsTo(host) || Domains.has(route.realm(), host) || hasNetworkOf(route, host);
  }

  /** What a default route is to a realm. It takes no other spelling of one that has its own. */
  public static Route narrow(Route fallback, String realm, int application, List<Route> routes) {
    return routes.stream()
        .filter(each -> each.namesRealm() && each.carries(application))
        .filter(each -> hasNetworkOf(each, realm) || realm.equalsIgnoreCase(each.realm() + "."))
        .findFirst()
        .orElseGet(() -> fallback.forRealm(realm));
  }

  private static boolean hasNetworkOf(Route route, String name) {
    int network = Plmn.networkIn(name);
    return network != Plmn.NO_NETWORK && network == Plmn.networkIn(route.realm());
  }

  /**
   * How surely the route's settings name the IMSI's network, or 0. The longer network wins, and
   * then a name over a list: mnc012.mcc310 reads as 310/12, which begins the IMSIs of 310/120 too.
   */
  private static int claim(Route route, long imsi, AgentSettings settings) {
    if (route.isByImsi()) {
      return 0;
    }
    int named =
        Plmn.isOfRealm(imsi, route.realm()) ? 2 * spellings(route).getFirst().length() + 1 : 0;
    return listedNetworks(route, settings)
        .filter(plmn -> Plmn.isOf(imsi, plmn))
        .mapToInt(plmn -> 2 * plmn.length())
        .reduce(named, Math::max);
  }

  /** Those of the route, and of the peers that lead to its realm alone. */
  private static Stream<String> listedNetworks(Route route, AgentSettings settings) {
    return Stream.concat(
            route.partner().plmns().stream(),
            route.via().stream()
                .filter(hss -> !isHub(hss, route, settings))
                .flatMap(hss -> ruleOf(hss, settings).plmns().stream()))
        .filter(plmn -> !plmn.equals(PeerRule.ANY_PLMN));
  }

  private static List<String> spellings(Route route) {
    int network = Plmn.networkIn(route.realm());
    return network == Plmn.NO_NETWORK ? List.of() : Plmn.spellings(network);
  }

  /** A peer that leads to other realms too lists the networks of all, and not whose each is. */
  private static boolean isHub(String peer, Route route, AgentSettings settings) {
    return settings.routes().stream()
        .filter(each -> !each.isByImsi() && each.leadsTo(peer))
        .anyMatch(each -> each.isDefault() || !each.realm().equalsIgnoreCase(route.realm()));
  }

  /** Whether the realm names no network, and no list rules the IMSI out. */
  private static boolean mayHaveUnnamed(Route route, long imsi, AgentSettings settings) {
    List<String> listed =
        route.via().stream()
            .flatMap(hss -> ruleOf(hss, settings).plmns().stream())
            .filter(plmn -> !plmn.equals(PeerRule.ANY_PLMN))
            .toList();
    return Plmn.networkIn(route.realm()) == Plmn.NO_NETWORK
        && (listed.isEmpty() || Plmn.isOfAny(imsi, listed));
  }

  private static PeerRule ruleOf(String hss, AgentSettings settings) {
    return Objects.requireNonNull(settings.ruleFor(hss), "a route leads to listed peers");
  }
}
