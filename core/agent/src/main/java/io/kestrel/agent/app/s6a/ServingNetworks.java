package io.kestrel.agent.app.s6a;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Digits;

/**
 * The networks for which a host may have E-UTRAN vectors (TS 29.272 5.2.3.1.3). KASME is bound to
 * the network, so whoever holds it can pose as that network to the phone.
 */
final class ServingNetworks {
  private ServingNetworks() {}

  /** Whether the AIR's sender, admitted by this rule, may ask for its Visited-PLMN-Id. */
  static boolean allow(S6aFields air, PeerRule rule, AgentSettings settings) {
    air.common.require(Avp.VISITED_PLMN_ID);
    int visited = air.visitedPlmn;
    if (air.eutranVectors() == 0) {
      return true;
    }
    if (!rule.plmns().isEmpty()) {
      return Plmn.isAmong(visited, rule.plmns()) || rule.plmns().contains(PeerRule.ANY_PLMN);
    }
    int sender = networkOfSender(air, settings);
    if (sender == Plmn.NO_NETWORK) {
      // Its names say nothing, so the allow list vouches for it. A relay's entry does not.
      return rule.matches(air.common.originHost()) || isHome(air, settings);
    }
    return sender == Plmn.network(visited) || (isOurs(sender, settings) && isHome(air, settings));
  }

  /**
   * Whether the phone is outside its IMSI's network and homePlmns. An IMSI does not show the length
   * of its MNC, so a network that begins it is its own only if our settings name no other.
   */
  static boolean isRoaming(S6aFields request, AgentSettings settings) {
    int visited = request.visitedPlmn;
    long imsi = request.imsi();
    boolean own =
        Plmn.begins(visited, imsi)
            && (isOurs(Plmn.network(visited), settings) || !isOfOurs(imsi, settings));
    return !own && !Plmn.isAmong(visited, settings.homePlmns());
  }

  /** Whether an IMSI begins with a network of our realms or homePlmns. */
  private static boolean isOfOurs(long imsi, AgentSettings settings) {
    return Plmn.isOfAny(imsi, settings.homePlmns())
        || Plmn.isOfRealm(imsi, settings.realm())
        || settings.otherRealms().stream().anyMatch(realm -> Plmn.isOfRealm(imsi, realm));
  }

  /** For the log, which tells the operator what to list. */
  static String describeRefusal(S6aFields air) {
    return "Refused %s of %s vectors for network %s, which is not among its plmns"
        .formatted(
            air.common.originHost(),
            air.common.originRealm(),
            Digits.unpack(Plmn.digits(air.visitedPlmn)));
  }

  /** The allow list has checked the host, so another network's host cannot borrow a realm. */
  private static int networkOfSender(S6aFields air, AgentSettings settings) {
    int host = air.common.hostNetwork();
    int realm = air.common.realmNetwork();
    boolean byRealm =
        host == realm
            || host == Plmn.NO_NETWORK
            || (realm != Plmn.NO_NETWORK && isOurs(host, settings));
    return byRealm ? realm : host;
  }

  private static boolean isHome(S6aFields air, AgentSettings settings) {
    return !isRoaming(air, settings) || isOurs(Plmn.network(air.visitedPlmn), settings);
  }

  private static boolean isOurs(int network, AgentSettings settings) {
    return network != Plmn.NO_NETWORK
        && (network == Plmn.networkIn(settings.realm())
            || settings.otherRealms().stream().anyMatch(realm -> Plmn.networkIn(realm) == network)
            || settings.homePlmns().stream().anyMatch(plmn -> Plmn.network(plmn) == network));
  }
}
