package io.kestrel.agent.peers;

import io.kestrel.agent.border.Evidence;
import io.kestrel.agent.border.RelayRights;
import io.kestrel.agent.messages.Heading;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Sender;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ToNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The hosts that speak on one connection: the peer itself, and any behind it if it is a relay. */
final class Origins {
  /** Hosts beyond this many are served, but only their keys are remembered. */
  private static final int MAX_ORIGINS = 1024;

  private static final int MAX_FURTHER = 1 << 16;

  private final Peers peers;
  private final PeerLink link;
  private final Map<Long, Origin> origins = new LinkedHashMap<>();

  /** The origins that have passed the allow list as it is now. */
  private final Map<String, Origin> approved = new HashMap<>();

  /** The hosts beyond {@link #MAX_ORIGINS}. The one that spoke longest ago is first. */
  private final SequencedSet<Long> further = new LinkedHashSet<>();

  private final Set<Long> mmes = new HashSet<>();
  private @Nullable Host peerHost;
  private @Nullable RelayRights rights;
  private long lastMmeKey;

  private boolean leadsAnywhere;
  private boolean isListedAsRelay;
  private boolean wasRelay;
  private boolean mayRelay;

  Origins(Peers peers, PeerLink link) {
    this.peers = peers;
    this.link = link;
  }

  /**
   * Notes the peer under a new allow list, which every other host must then pass again.
   *
   * @param relay whether it is known to be one; with the role alone, it has yet to show that
   */
  Origin adopt(Host host, PeerRule rule, boolean tls, boolean relay) {
    approved.clear();
    rights = new RelayRights(host.name(), rule, tls, peers.settings());
    boolean lostHosts =
        origins
            .values()
            .removeIf(known ->
                known.hostKey() != host.key() && rights().ruleFor(known.host().name()) == null);
    if (lostHosts || (wasRelay && !relay) || (mayRelay && !rule.has(Role.RELAY))) {
      peers.forgetWays(link);
      leadsAnywhere = false;
      isListedAsRelay = false;
      origins.keySet().forEach(key -> announce(key, key == host.key()));
      if (!further.isEmpty()) {
        listAsCrowded();
      }
    }
    wasRelay = relay;
    mayRelay = rule.has(Role.RELAY);
    Origin origin = remember(host, rule, null);
    if (relay) {
      leadAnywhere();
    } else if (mayRelay) {
      peers.client().reaches(link.id(), ToNode.Reaches.MAY_RELAY);
      recallRelay();
    }
    return origin;
  }

  /** A peer that has carried a host by any connection is a relay by this one too. */
  void recallRelay() {
    if (mayRelay
        && !isListedAsRelay
        && peers.evidence().has(Evidence.Kind.RELAY, peerHost().key())) {
      listAsRelay();
    }
  }

  /** Whether the peer is known to be a relay, or has acted as one. */
  boolean isRelay() {
    return leadsAnywhere || origins.size() > 1;
  }

  /** Whether the peer may take a request of ours to another host, which must have this role. */
  boolean mayCarry(String host, Role role) {
    PeerRule rule = rights().ruleFor(host);
    return rule != null
        && rule.has(role)
        && (!rights().mustHaveHeard(host) || hasSpoken(Hashes.hostKey(host)));
  }

  boolean mayCarry(String host, long hostKey, int application) {
    PeerRule rule = rights().ruleFor(host);
    return rule != null && rule.has(application) && hasSpoken(hostKey);
  }

  /** An HSS that is no relay may have other names than that of its CER, as we do. */
  boolean maySpeakForHss(String host) {
    if (!mayRelay || Hashes.hostKey(host) == peerHost().key()) {
      return true;
    }
    PeerRule rule = rights().ruleFor(host);
    return rule != null && rule.has(Role.HSS);
  }

  Host peerHost() {
    return Objects.requireNonNull(peerHost);
  }

  /** The sender of a request. Throws, and learns nothing, unless it may use this role here. */
  Origin of(RequestFields request, Role role, Origin peer) {
    Origin origin = approved.get(request.originHost());
    return origin != null && origin.host().realm().equals(request.originRealm())
        ? origin
        : approve(
            new Host(request.originHost(), request.originRealm()), rule -> rule.has(role), peer);
  }

  /** The same for an application that we relay. */
  Origin of(Heading request, int application, Origin peer) {
    Origin origin = approved.get(request.originHost());
    if (origin != null
        && origin.host().realm().equals(request.originRealm())
        && origin.rule().has(application)) {
      return origin;
    }
    var host = new Host(request.originHost(), request.originRealm());
    origin = approve(host, rule -> rule.has(application), peer);
    if (host.key() != peer.hostKey()) {
      rights().noteCarried(link.host(), host, peers.evidence());
    }
    return origin;
  }

  private Origin approve(Host host, Predicate<PeerRule> allows, Origin peer) {
    PeerRule rule = host.key() == peer.hostKey() ? peer.rule() : rights().ruleFor(host.name());
    if (rule == null && rights().isLimited() && peer.rule().has(Role.RELAY)) {
      peers
          .log()
          .add(
              "Refused %s behind %s, whose plmns do not cover that host"
                  .formatted(host.name(), link.host()));
    }
    if (rule == null || !allows.test(rule)) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    if (host.key() != peer.hostKey()) {
      if (!rights().claims(link.host(), host.name(), peers.evidence())) {
        onBorrowedName(host);
      }
      peers.evidence().learn(Evidence.Kind.RELAY, peer.hostKey(), "");
    }
    Origin origin = remember(host, rule, peer);
    if (approved.size() < 2 * MAX_ORIGINS) {
      approved.put(host.name(), origin);
    }
    return origin;
  }

  private void onBorrowedName(Host host) {
    if (rights().isHeldToItsHosts()) {
      peers
          .log()
          .add(
              "Refused %s behind %s: another network's relay has carried it, and it has no entry"
                  .formatted(host.name(), link.host()));
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    link.screen().onBorrowedName(host.name());
  }

  @Nullable Origin known(String host) {
    return approved.get(host);
  }

  void leave() {
    origins.values().forEach(origin -> origin.sender().leave());
  }

  void noteMme(Origin origin) {
    if (origin.hostKey() != lastMmeKey && mmes.size() < MAX_ORIGINS) {
      lastMmeKey = origin.hostKey();
      mmes.add(origin.hostKey());
    }
  }

  void forgetMme(long hostKey) {
    mmes.remove(hostKey);
    lastMmeKey = 0;
  }

  /** Whether the host has spoken S6a here, in its own name. */
  boolean isMme(long hostKey) {
    return mmes.contains(hostKey);
  }

  /** Those that have, and any that pass the test. */
  List<Host> mmes(Predicate<Origin> alsoMme) {
    return origins.values().stream()
        .filter(origin -> mmes.contains(origin.hostKey()) || alsoMme.test(origin))
        .map(Origin::host)
        .toList();
  }

  private Origin remember(Host host, PeerRule rule, @Nullable Origin peer) {
    long key = host.key();
    Origin known = origins.get(key);
    if (known == null && peer != null && origins.size() >= MAX_ORIGINS) {
      leadAnywhere();
      if (further.isEmpty()) {
        listAsCrowded();
      }
      further.addLast(key);
      if (further.size() > MAX_FURTHER) {
        further.removeFirst();
      }
      return new Origin(host, key, rule, peer.sender(), new IdSampler(false, 0));
    }
    if (known == null) {
      announce(key, peer == null);
    } else if (!known.host().equals(host)) {
      link.revise();
    }
    Origin origin =
        new Origin(
            host,
            key,
            rule,
            known == null ? new Sender(link.id(), peers.nowNanos()) : known.sender(),
            new IdSampler(rule.oneIdCounter(), peers.nowNanos()));
    origins.put(key, origin);
    if (peerHost == null || peerHost.key() == key) {
      peerHost = host;
    }
    return origin;
  }

  /** Whether the host is beyond those that are remembered for good. */
  boolean mayForget(long hostKey) {
    return further.contains(hostKey);
  }

  private boolean hasSpoken(long hostKey) {
    return origins.containsKey(hostKey) || further.contains(hostKey);
  }

  private RelayRights rights() {
    return Objects.requireNonNull(rights, "the peer is adopted first");
  }

  private void announce(long hostKey, boolean isPeer) {
    peers.client().reaches(link.id(), hostKey);
    peers.ways().add(isPeer ? Ways.Kind.OWN : Ways.Kind.SEEN_BEHIND, hostKey, link);
  }

  private void leadAnywhere() {
    if (!leadsAnywhere) {
      leadsAnywhere = true;
      peers.client().reaches(link.id(), ToNode.Reaches.ANY_HOST);
      listAsRelay();
    }
  }

  private void listAsCrowded() {
    peers.ways().add(Ways.Kind.CROWDED_RELAY, ToNode.Reaches.ANY_HOST, link);
  }

  private void listAsRelay() {
    if (!isListedAsRelay) {
      isListedAsRelay = true;
      peers.ways().add(Ways.Kind.ANY_RELAY, ToNode.Reaches.ANY_HOST, link);
    }
  }
}
