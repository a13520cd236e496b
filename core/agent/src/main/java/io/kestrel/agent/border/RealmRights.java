package io.kestrel.agent.border;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Route;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the HSS of a realm's route may speak of. Such a route names no IMSIs, so they are known from
 * names, from plmns, and from the realms to which our MMEs send ULRs. All threads share it.
 */
public final class RealmRights {
  private static final int MAX_NETWORKS = 1 << 16;

  /** By an IMSI's first six digits, which cover any MCC and MNC. */
  private final Map<Long, String> lastRealms = new ConcurrentHashMap<>();

  /** An MME has sent this IMSI's ULR along the route. */
  public void onUlr(long imsi, Route route) {
    if (lastRealms.size() >= MAX_NETWORKS) {
      lastRealms.clear();
    }
    lastRealms.put(Plmn.head(imsi, 6), route.realm());
  }

  /** Whether an IMSI, or its first digits, are of the route's realm. The surest sign counts. */
  public boolean hasImsi(Route route, long imsi, AgentSettings settings) {
    if (Plmn.isOfRealm(imsi, route.realm())) {
      return true;
    }
    if (settings.routes().stream().anyMatch(other -> Plmn.isOfRealm(imsi, other.realm()))) {
      return false;
    }
    if (lists(route, imsi, settings)) {
      return true;
    }
    if (settings.routes().stream().anyMatch(other -> lists(other, imsi, settings))) {
      return false;
    }
    String last = lastRealms.get(Plmn.head(imsi, 6));
    return last == null ? saysNothing(route, settings) : last.equalsIgnoreCase(route.realm());
  }

  /** An MME resets the phones of the HSS that an RSR names (TS 29.272 5.2.4.1.2). */
  public static boolean hasHost(Route route, String host) {
    int network = Plmn.networkIn(host);
    return route.leadsTo(host)
        || Domains.has(route.realm(), host)
        || (network != Plmn.NO_NETWORK && network == Plmn.networkIn(route.realm()));
  }

  private static boolean lists(Route route, long imsi, AgentSettings settings) {
    return !route.isByImsi()
        && route.via().stream()
            .flatMap(hss -> ruleOf(hss, settings).plmns().stream())
            .anyMatch(plmn -> !plmn.equals(PeerRule.ANY_PLMN) && Plmn.isOf(imsi, plmn));
  }

  private static boolean saysNothing(Route route, AgentSettings settings) {
    return Plmn.networkIn(route.realm()) == Plmn.NO_NETWORK
        && route.via().stream()
            .flatMap(hss -> ruleOf(hss, settings).plmns().stream())
            .allMatch(PeerRule.ANY_PLMN::equals);
  }

  private static PeerRule ruleOf(String hss, AgentSettings settings) {
    return Objects.requireNonNull(settings.ruleFor(hss), "a route leads to listed peers");
  }
}
