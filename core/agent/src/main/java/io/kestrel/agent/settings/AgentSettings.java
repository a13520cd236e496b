package io.kestrel.agent.settings;

import io.kestrel.diameter.ApplicationIds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything about Diameter that an agent can be told. All but the names can change while it runs.
 *
 * @param hssHost the Origin-Host of all S6a and S6c messages, the same at every site
 * @param peerHost this agent's name in CER, DWR and DPR. It may be hssHost, unless a peer connects
 *     to several agents and allows only one connection for a name
 * @param otherRealms further values of Destination-Realm that are served here
 * @param homePlmns networks, as MCC and MNC digits, that are home besides the IMSI's own
 * @param peers the allow list; the first rule that matches counts
 * @param dial the connections that we open; each peer must also be on the allow list
 * @param routes to other HSSs; the first that matches counts
 * @param applicationRoutes the same for all other applications
 * @param awaitsRestore whether the cluster is closed to all peers until a restore has ended
 */
public record AgentSettings(
    String hssHost,
    String peerHost,
    String realm,
    List<String> otherRealms,
    List<String> homePlmns,
    List<PeerRule> peers,
    List<DialledPeer> dial,
    List<Route> routes,
    List<Route> applicationRoutes,
    Limits limits,
    boolean awaitsRestore) {

  public AgentSettings {
    Checks.requireName(hssHost);
    Checks.requireName(peerHost);
    Checks.requireName(realm);
    otherRealms.forEach(Checks::requireName);
    homePlmns.forEach(Checks::requirePlmn);
    for (DialledPeer peer : dial) {
      PeerRule rule = ruleFor(peers, peer.host());
      Checks.require(rule != null, "add the dialled peer " + peer.host() + " to the allow list");
    }
    for (Route route : routes) {
      Checks.require(
          !realm.equalsIgnoreCase(route.realm()), "route our own realm by IMSI range only");
      for (String host : route.via()) {
        PeerRule rule = ruleFor(peers, host);
        Checks.require(
            rule != null && rule.has(Role.HSS),
            "a route leads to " + host + ", so give that peer the role hss");
      }
    }
    for (Route route : applicationRoutes) {
      for (String host : route.via()) {
        PeerRule rule = ruleFor(peers, host);
        Checks.require(
            rule != null && rule.has(route.application()),
            "a route leads to %s, so list that peer with 'applications: [%s]'"
                .formatted(host, ApplicationIds.name(route.application())));
      }
    }
  }

  /** One name, an allow list, and defaults for the rest. */
  public static AgentSettings of(String hssHost, String realm, List<PeerRule> peers) {
    return new AgentSettings(
        hssHost,
        hssHost,
        realm,
        List.of(),
        List.of(),
        peers,
        List.of(),
        List.of(),
        List.of(),
        Limits.DEFAULT,
        false);
  }

  public AgentSettings with(Limits others) {
    return new AgentSettings(
        hssHost,
        peerHost,
        realm,
        otherRealms,
        homePlmns,
        peers,
        dial,
        routes,
        applicationRoutes,
        others,
        awaitsRestore);
  }

  /** The same names and limits, with nobody admitted or dialled. */
  public AgentSettings closedForRestore() {
    return new AgentSettings(
        hssHost,
        peerHost,
        realm,
        otherRealms,
        homePlmns,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        limits,
        true);
  }

  public @Nullable PeerRule ruleFor(String host) {
    return ruleFor(peers, host);
  }

  public boolean admitsAny(Role role) {
    for (PeerRule rule : peers) {
      if (rule.has(role)) {
        return true;
      }
    }
    return false;
  }

  /** The names cannot change without a restart. */
  public boolean hasNamesOf(AgentSettings other) {
    return hssHost.equals(other.hssHost)
        && peerHost.equals(other.peerHost)
        && realm.equals(other.realm);
  }

  public boolean isOurHost(String host) {
    return hssHost.equalsIgnoreCase(host) || peerHost.equalsIgnoreCase(host);
  }

  /** Whether a route gives this IMSI to another HSS. */
  public boolean routesAway(long imsi) {
    for (int i = 0; i < routes.size(); i++) {
      Route route = routes.get(i);
      if (route.isByImsi() && route.range().has(imsi)) {
        return true;
      }
    }
    return false;
  }

  public boolean servesRealm(String name) {
    return realm.equals(name)
        || realm.equalsIgnoreCase(name)
        || otherRealms.contains(name)
        || otherRealms.stream().anyMatch(name::equalsIgnoreCase);
  }

  private static @Nullable PeerRule ruleFor(List<PeerRule> rules, String host) {
    for (PeerRule rule : rules) {
      if (rule.matches(host)) {
        return rule;
      }
    }
    return null;
  }
}
