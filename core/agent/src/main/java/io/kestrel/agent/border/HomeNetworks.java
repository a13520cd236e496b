package io.kestrel.agent.border;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import java.util.List;
import java.util.stream.Stream;

/** The networks that our realms' names and homePlmns say are ours. */
public final class HomeNetworks {
  private HomeNetworks() {}

  /** For a {@linkplain Plmn#network network}. */
  public static boolean include(int network, AgentSettings settings) {
    if (network == Plmn.NO_NETWORK) {
      return false;
    }
    boolean ours = isInARealm(network, settings);
    List<String> plmns = settings.homePlmns();
    for (int i = 0; i < plmns.size() && !ours; i++) {
      ours = network == Plmn.network(plmns.get(i));
    }
    return ours;
  }

  /** Whether one of our realms names it. homePlmns may also list a national roaming partner. */
  static boolean isInARealm(int network, AgentSettings settings) {
    boolean ours = network == Plmn.networkIn(settings.realm());
    List<String> realms = settings.otherRealms();
    for (int i = 0; i < realms.size() && !ours; i++) {
      ours = network == Plmn.networkIn(realms.get(i));
    }
    return ours && network != Plmn.NO_NETWORK;
  }

  /** Whether a host's or realm's name lies in our realms, or has their network. */
  public static boolean haveName(String name, AgentSettings settings) {
    return settings.isOurHost(name.substring(0, Plmn.lengthOf(name)))
        || isInARealm(Plmn.networkIn(name), settings)
        || Stream.concat(Stream.of(settings.realm()), settings.otherRealms().stream())
            .anyMatch(realm -> Domains.has(realm, "any." + name));
  }

  /** Whether a host with this network in its name, and this entry, may be one of ours. */
  public static boolean haveHost(int named, PeerRule rule, AgentSettings settings) {
    if (named != Plmn.NO_NETWORK && !include(named, settings)) {
      return false;
    }
    return rule.plmns().isEmpty()
        || rule.plmns().stream()
            .anyMatch(
                plmn -> plmn.equals(PeerRule.ANY_PLMN) || include(Plmn.network(plmn), settings));
  }

  /** Whether an IMSI begins with one of them. */
  public static boolean haveImsi(long imsi, AgentSettings settings) {
    boolean ours =
        Plmn.isOfAny(imsi, settings.homePlmns()) || Plmn.isOfRealm(imsi, settings.realm());
    List<String> realms = settings.otherRealms();
    for (int i = 0; i < realms.size() && !ours; i++) {
      ours = Plmn.isOfRealm(imsi, realms.get(i));
    }
    return ours;
  }
}
