package io.kestrel.agent.peers;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Sender;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ToNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The hosts that speak on one connection: the peer itself, and any behind it if it is a relay. */
final class Origins {
  /** Hosts beyond this many are served, but not remembered. */
  private static final int MAX_ORIGINS = 1024;

  private final Peers peers;
  private final long connectionId;
  private final Map<Long, Origin> origins = new LinkedHashMap<>();

  /** The origins that have passed the allow list as it is now. */
  private final Map<String, Origin> approved = new HashMap<>();

  private final Set<Long> mmes = new HashSet<>();
  private @Nullable Host peerHost;
  private long lastMmeKey;

  Origins(Peers peers, long connectionId) {
    this.peers = peers;
    this.connectionId = connectionId;
  }

  /** Notes the peer under a new allow list, which every other host must then pass again. */
  Origin adopt(Host host, PeerRule rule) {
    approved.clear();
    return remember(host, rule, null);
  }

  Host peerHost() {
    return Objects.requireNonNull(peerHost);
  }

  /** The sender of a request. Throws unless the peer may speak for it. */
  Origin of(RequestFields request, Origin peer, boolean tls) {
    Origin origin = approved.get(request.originHost());
    if (origin != null && origin.host().realm().equals(request.originRealm())) {
      return origin;
    }
    Host host = new Host(request.originHost(), request.originRealm());
    PeerRule rule = Objects.requireNonNullElse(peers.settings().ruleFor(host.name()), peer.rule());
    boolean impersonates = host.key() != peer.hostKey() && !peer.rule().has(Role.RELAY);
    if (impersonates || (rule.requireTls() && !tls)) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    origin = remember(host, rule, peer);
    if (approved.size() < 2 * MAX_ORIGINS) {
      approved.put(host.name(), origin);
    }
    return origin;
  }

  boolean has(long hostKey) {
    return origins.containsKey(hostKey);
  }

  void noteMme(Origin origin) {
    if (origin.hostKey() != lastMmeKey && mmes.size() < MAX_ORIGINS) {
      lastMmeKey = origin.hostKey();
      mmes.add(origin.hostKey());
    }
  }

  /** Those that have sent a ULR, and any that pass the test. */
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
      peers.client().reaches(connectionId, ToNode.Reaches.ANY_HOST);
      return new Origin(host, key, rule, peer.sender(), new IdSampler(false, 0));
    }
    if (known == null) {
      peers.client().reaches(connectionId, key);
      peers.forgetWays();
    }
    Origin origin =
        new Origin(
            host,
            key,
            rule,
            known == null ? new Sender(connectionId, peers.nowNanos()) : known.sender(),
            new IdSampler(rule.oneIdCounter(), peers.nowNanos()));
    origins.put(key, origin);
    if (peerHost == null || peerHost.key() == key) {
      peerHost = host;
    }
    return origin;
  }
}
