package io.kestrel.agent.app.s6a;

import io.kestrel.agent.border.HomeNetworks;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ServingNode;

/**
 * The networks that a host may name (TS 29.272 5.2.3.1.3). KASME is bound to the network, so
 * whoever holds it can pose as that network to the phone. And a ULR's network decides whether the
 * phone roams.
 */
final class ServingNetworks {
  private ServingNetworks() {}

  /** Whether the sender, admitted by this rule, may name this Visited-PLMN-Id. */
  static boolean allow(S6aFields request, PeerRule rule, AgentSettings settings) {
    request.common.require(Avp.VISITED_PLMN_ID);
    int visited = request.visitedPlmn;
    if (!rule.plmns().isEmpty()) {
      return Plmn.isAmong(visited, rule.plmns()) || rule.plmns().contains(PeerRule.ANY_PLMN);
    }
    int sender = networkOfSender(request);
    if (sender == Plmn.NO_NETWORK) {
      return isHome(request, settings);
    }
    return sender == Plmn.network(visited)
        || (HomeNetworks.include(sender, settings) && isHome(request, settings));
  }

  static boolean isRoaming(S6aFields request, AgentSettings settings) {
    return request.visited(settings).isAbroadFor(request.imsi());
  }

  /**
   * The network of a foreign sender that names a home network or another country's, as a hub or a
   * "*" lets it. Else, or if its own entry lists what it names, {@link ServingNode#NO_PLMN}.
   */
  static int otherNetworkOfSender(S6aFields request, AgentSettings settings) {
    int sender = networkOfSender(request);
    if (sender == Plmn.NO_NETWORK) {
      return ServingNode.NO_PLMN;
    }
    int visited = Plmn.network(request.visitedPlmn);
    if (sender == visited || HomeNetworks.include(sender, settings)) {
      return ServingNode.NO_PLMN;
    }
    PeerRule entry = settings.ruleFor(request.common.originHost());
    boolean listed = entry != null && Plmn.isAmong(request.visitedPlmn, entry.plmns());
    return listed || (sender / 1000 == visited / 1000 && isRoaming(request, settings))
        ? ServingNode.NO_PLMN
        : (int) Digits.pack(Plmn.spellings(sender).getFirst());
  }

  /** For the log, which tells the operator what to list. */
  static String describeRefusal(S6aFields request) {
    return "Refused a request of %s of %s for network %s, which is not among its plmns"
        .formatted(
            request.common.originHost(),
            request.common.originRealm(),
            Digits.unpack(Plmn.digits(request.visitedPlmn)));
  }

  /** The allow list has checked the host, so one that names a network cannot borrow a realm's. */
  private static int networkOfSender(S6aFields request) {
    int host = request.common.hostNetwork();
    return host == Plmn.NO_NETWORK ? request.common.realmNetwork() : host;
  }

  private static boolean isHome(S6aFields request, AgentSettings settings) {
    return !isRoaming(request, settings) || request.visited(settings).ours();
  }
}
