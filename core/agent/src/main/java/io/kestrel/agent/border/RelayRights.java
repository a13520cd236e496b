package io.kestrel.agent.border;

import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Screening;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The hosts for which one peer may stand, in both directions, and what is left of their rights
 * behind it. A relay can put any name into a request, so a name never adds to the relay's rights.
 */
public final class RelayRights {
  private final PeerRule relay;
  private final boolean tls;
  private final AgentSettings settings;

  /** The networks to which the relay is limited. With none, it is trusted as one of our own. */
  private final List<String> plmns;

  public RelayRights(String name, PeerRule relay, boolean tls, AgentSettings settings) {
    this.relay = relay;
    this.tls = tls;
    this.settings = settings;
    int named = Plmn.networkIn(name);
    if (!relay.plmns().isEmpty()) {
      plmns = listsNetworks(relay) ? relay.plmns() : List.of();
    } else if (named == Plmn.NO_NETWORK || isNamedAsOurs(named)) {
      plmns = List.of();
    } else {
      plmns = Plmn.spellings(named);
    }
  }

  /** A network in homePlmns may be a national roaming partner's, so it is the last resort. */
  private boolean isNamedAsOurs(int network) {
    return HomeNetworks.isInARealm(network, settings)
        || (relay.screening() == null && hasOurs(Plmn.spellings(network)));
  }

  public boolean isLimited() {
    return !plmns.isEmpty();
  }

  /** The entry that holds for a host behind this relay, or null if the relay may not carry it. */
  public @Nullable PeerRule ruleFor(String host) {
    PeerRule entry = settings.ruleFor(host);
    PeerRule rule = Objects.requireNonNullElse(entry, relay);
    if (!relay.has(Role.RELAY) || (rule.requireTls() && !tls)) {
      return null;
    }
    List<String> networks = isLimited() ? networksOf(host, entry) : rule.plmns();
    return isLimited() && networks.isEmpty()
        ? null
        : rule.limitedTo(networks, lowerRate(rule.maxRequestsPerSecond()));
  }

  /**
   * Whether nothing says whose the host is, though that matters. It may be another partner's, so
   * its notices leave only by a connection on which it has spoken.
   */
  public boolean mustHaveHeard(String host) {
    return isHeldToItsHosts() && isNobodys(host);
  }

  /** Whether it is kept from the names of others' hosts. Screening that only logs does not. */
  public boolean isHeldToItsHosts() {
    return isLimited() || relay.screening() == Screening.ENFORCE;
  }

  /**
   * Whether the relay, which has this name, may use a host's. One that says nothing belongs to us
   * if a relay of ours has carried it, and else to the first partner that did.
   */
  public boolean claims(String relayHost, String hostName, Evidence evidence) {
    if (!isNobodys(hostName)) {
      return true;
    }
    if (isHeldToItsHosts()) {
      evidence.requireHeard();
    }
    long key = Hashes.hostKey(hostName);
    RelayRights holder = ofRelay(evidence.nameOf(Evidence.Kind.RELAY_OF_HOST, key));
    if (holder == null || (holder.isPartners() && !isPartners())) {
      evidence.learn(Evidence.Kind.RELAY_OF_HOST, key, relayHost);
      return true;
    }
    return !isPartners()
        || (holder.isPartners()
            && !(isLimited() && holder.isLimited() && Collections.disjoint(plmns, holder.plmns)));
  }

  /** Notes a way to a host that outlasts its connection. {@link #claims} notes the nameless. */
  public void noteCarried(String relayHost, Host host, Evidence evidence) {
    if (!isNobodys(host.name())) {
      evidence.learn(Evidence.Kind.RELAY_OF_HOST, host.key(), relayHost);
    }
  }

  /** The relay that has carried a host, if it still may. */
  public static @Nullable String carrierOf(
      String host, long hostKey, int application, AgentSettings settings, Evidence evidence) {
    String name = evidence.nameOf(Evidence.Kind.RELAY_OF_HOST, hostKey);
    PeerRule relay = name == null ? null : settings.ruleFor(name);
    if (name == null || relay == null) {
      return null;
    }
    PeerRule rule = new RelayRights(name, relay, relay.requireTls(), settings).ruleFor(host);
    return rule != null && rule.has(application) ? name : null;
  }

  private @Nullable RelayRights ofRelay(@Nullable String name) {
    PeerRule rule = name == null ? null : settings.ruleFor(name);
    return name == null || rule == null ? null : new RelayRights(name, rule, tls, settings);
  }

  private boolean isPartners() {
    return isLimited() || relay.screening() != null;
  }

  private boolean isNobodys(String host) {
    return Plmn.networkIn(host) == Plmn.NO_NETWORK
        && settings.ruleFor(host) == null
        && !isInOurRealms(host);
  }

  /** Those of the relay's networks that the host may name. None if it is another network's. */
  private List<String> networksOf(String host, @Nullable PeerRule entry) {
    if (entry != null && listsNetworks(entry)) {
      return hasOurs(entry.plmns()) && !hasOurs(plmns)
          ? List.of()
          : plmns.stream().filter(entry.plmns()::contains).toList();
    }
    int named = Plmn.networkIn(host);
    if (named == Plmn.NO_NETWORK) {
      // Such a host on the allow list may name any network, and so counts as ours.
      return (entry == null && !isInOurRealms(host)) || hasOurs(plmns) ? plmns : List.of();
    }
    if (plmns.stream().noneMatch(plmn -> Plmn.network(plmn) == named)) {
      return List.of();
    }
    return entry == null || !entry.plmns().isEmpty()
        ? plmns
        : plmns.stream().filter(plmn -> isKin(named, Plmn.network(plmn))).toList();
  }

  private boolean isKin(int network, int other) {
    return network == other
        || (HomeNetworks.include(network, settings) && HomeNetworks.include(other, settings));
  }

  /** Our realm's name decides if it can, since homePlmns may list a national roaming partner. */
  private boolean hasOurs(List<String> networks) {
    int own = Plmn.networkIn(settings.realm());
    return networks.stream()
        .map(Plmn::network)
        .anyMatch(
            each -> own == Plmn.NO_NETWORK ? HomeNetworks.include(each, settings) : each == own);
  }

  private boolean isInOurRealms(String host) {
    return settings.isOurHost(host)
        || Domains.has(settings.realm(), host)
        || settings.otherRealms().stream().anyMatch(realm -> Domains.has(realm, host));
  }

  /** A rate of 0 is no limit. */
  private int lowerRate(int rate) {
    int most = relay.maxRequestsPerSecond();
    return most != 0 && (rate == 0 || most < rate) ? most : rate;
  }

  private static boolean listsNetworks(PeerRule rule) {
    return !rule.plmns().isEmpty() && !rule.plmns().contains(PeerRule.ANY_PLMN);
  }
}
