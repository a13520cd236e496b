package io.kestrel.process;

import io.kestrel.codec.Core;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.Address;
import io.kestrel.config.Certificates;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import io.kestrel.config.ProcessConfig;
import io.kestrel.transport.LocalLink;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.link.Complaints;
import io.kestrel.transport.link.LinkSettings;
import io.kestrel.transport.link.LinkTls;
import io.kestrel.transport.link.Links;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The links of all cores of a process. An agent is linked with every shard, and a shard with those
 * after it.
 */
final class ClusterLinks {
  private static final Comparator<Endpoint> ORDER =
      Comparator.comparingInt(Endpoint::site)
          .thenComparingInt(Endpoint::process)
          .thenComparingInt(Endpoint::thread);

  private final Map<Endpoint, Links> all = new HashMap<>();
  private final List<LocalLink.End> cores = new ArrayList<>();
  private final AtomicReference<LinkTls> tls;
  private final LinkSettings settings;
  private Configuration configuration;
  private Set<PublicKey> authorities;

  /** The first thread of each process. */
  private volatile Set<Endpoint> members;

  ClusterLinks(Configuration configuration) throws IOException {
    this.configuration = configuration;
    members = membersOf(configuration);
    tls = new AtomicReference<>(loadTls(configuration));
    authorities = authoritiesOf(configuration);
    settings =
        new LinkSettings(
            configuration.cluster().partitions(),
            configuration.cluster().timings().roundTripNanos(),
            tls::get,
            this::isMember,
            new Complaints(LoggerFactory.getLogger(Links.class)::warn));
  }

  /** Starts a core, linked with the others of this process. It dials nobody yet. */
  Links start(Reactor reactor, Core core, Endpoint self) {
    Links links = Links.start(reactor, core, self, settings);
    all.put(self, links);
    var end = new LocalLink.End(reactor, core, self);
    for (LocalLink.End other : cores) {
      if (self.role() == Endpoint.Role.NODE || other.endpoint().role() == Endpoint.Role.NODE) {
        LocalLink.connect(end, other);
      }
    }
    cores.add(end);
    return links;
  }

  /**
   * Call it once the process has its ports: a second copy that was started by mistake would
   * otherwise displace the links of the first before it failed.
   */
  void dial() {
    all.forEach((self, links) -> links.dial(dialledBy(self)));
  }

  /**
   * Members' links stay; new ones use the new certificates. If this throws, nothing has changed.
   */
  void reload(Configuration next) throws IOException {
    Restarts.refuseChange(
        "roundTripMillis", configuration, next, each -> each.cluster().timings().roundTripNanos());
    Set<PublicKey> trusted = authoritiesOf(next);
    // Open links would stay, so the mistake would show only when they next broke.
    if (Collections.disjoint(authorities, trusted)) {
      throw new ConfigException(
          next.process().tls().ca()
              + " has none of the authorities in use, so these may be another cluster's files; copy this cluster's back before the next start. To change the authority, list the old and the new one first");
    }
    tls.set(loadTls(next));
    authorities = trusted;
    configuration = next;
    members = membersOf(next);
    dial();
  }

  private Map<Endpoint, InetSocketAddress> dialledBy(Endpoint self) {
    Map<Endpoint, InetSocketAddress> shards = new HashMap<>();
    for (Endpoint shard : configuration.cluster().topology().endpoints()) {
      if (!all.containsKey(shard)
          && (self.role() == Endpoint.Role.AGENT || ORDER.compare(shard, self) > 0)) {
        Address address = configuration.addressOf(shard);
        shards.put(shard, InetSocketAddress.createUnresolved(address.host(), address.port()));
      }
    }
    return shards;
  }

  private boolean isMember(Endpoint peer) {
    return members.contains(new Endpoint(peer.role(), peer.site(), peer.process(), 0));
  }

  private static Set<Endpoint> membersOf(Configuration configuration) {
    return configuration.cluster().members().stream()
        .flatMap(member ->
            member.hasAgent()
                ? Stream.of(member.endpoint(0), member.agentEndpoint(0))
                : Stream.of(member.endpoint(0)))
        .collect(Collectors.toSet());
  }

  /** By key, since an authority's certificate can be renewed. */
  private static Set<PublicKey> authoritiesOf(Configuration configuration) throws IOException {
    return Certificates.in(configuration.process().tls().ca()).stream()
        .map(X509Certificate::getPublicKey)
        .collect(Collectors.toSet());
  }

  private static LinkTls loadTls(Configuration configuration) throws IOException {
    ProcessConfig.Tls files = configuration.process().tls();
    return LinkTls.load(
        configuration.self().endpoint(0), files.ca(), files.certificate(), files.key());
  }
}
