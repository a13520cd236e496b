package io.kestrel.process;

import io.kestrel.codec.Core;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Configuration;
import io.kestrel.config.Member;
import io.kestrel.config.ProcessConfig;
import io.kestrel.node.SupersededException;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/** The links of all cores of a process. An agent is linked with every shard, and so is a shard. */
final class ClusterLinks {
  private final Links links;
  private final TrunkPlans.Shape self;
  private final List<LocalLink.End> cores = new ArrayList<>();
  private final AtomicReference<LinkTls> tls;
  private final List<Endpoint> ownThreads;
  private Configuration configuration;
  private Set<PublicKey> authorities;

  /** A new cluster file does not make this host its own successor. */
  private final int ownReplacements;

  /** By the first thread of each process: how often its host has been replaced. */
  private volatile Map<Endpoint, Integer> members;

  ClusterLinks(Configuration configuration) throws IOException {
    this.configuration = configuration;
    members = membersOf(configuration);
    ownThreads = firstThreadsOf(configuration.self());
    ownReplacements = replacementsOf(configuration.self(), configuration.cluster());
    tls = new AtomicReference<>(loadTls(configuration));
    authorities = authoritiesOf(configuration);
    self = shapeOf(configuration.self());
    var settings =
        new LinkSettings(
            configuration.cluster().partitions(),
            configuration.cluster().timings().roundTripNanos(),
            configuration.cluster().timings().uselessNanos(),
            tls::get,
            this::isMember,
            this::replacementsOf,
            () -> NodeProcess.onFailure(SupersededException.byReplacement()),
            new Complaints(LoggerFactory.getLogger(Links.class)::warn));
    links = new Links(settings);
  }

  /** Starts a core, linked with the others of this process. It dials nobody yet. */
  void start(Reactor reactor, Core core, Endpoint endpoint) {
    links.add(reactor, core, endpoint);
    var end = new LocalLink.End(reactor, core, endpoint);
    for (LocalLink.End other : cores) {
      if (endpoint.role() == Endpoint.Role.NODE || other.endpoint().role() == Endpoint.Role.NODE) {
        LocalLink.connect(end, other);
      }
    }
    cores.add(end);
  }

  /**
   * Listens and dials, once every core has been started. It dials last: a second copy that was
   * started by mistake would otherwise displace the links of the first before it failed.
   */
  void open() throws IOException {
    for (int shard = 0; shard < self.shards(); shard++) {
      links.listen(self.shard(shard), configuration.node().address(shard).resolve());
    }
    dial();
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

  private void dial() {
    links.dial(
        configuration.cluster().members().stream()
            .filter(member ->
                member.isNode() && !member.endpoint(0).equals(configuration.self().endpoint(0)))
            .flatMap(node -> TrunkPlans.of(self, shapeOf(node), this::addressOf).stream())
            .toList());
  }

  private TrunkPlans.Shape shapeOf(Member member) {
    ClusterConfig cluster = configuration.cluster();
    int shards = member.isNode() ? cluster.node(member.site(), member.id()).shards() : 0;
    int loops = member.hasAgent() ? cluster.agent(member.site(), member.id()).threads() : 0;
    return new TrunkPlans.Shape(member.site(), member.id(), shards, loops);
  }

  private InetSocketAddress addressOf(Endpoint shard) {
    Address address = configuration.addressOf(shard);
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  private boolean isMember(Endpoint peer) {
    return members.containsKey(firstThreadOf(peer));
  }

  private int replacementsOf(Endpoint core) {
    Endpoint first = firstThreadOf(core);
    return ownThreads.contains(first) ? ownReplacements : members.getOrDefault(first, 0);
  }

  private static int replacementsOf(Member member, ClusterConfig cluster) {
    return member.isNode() ? cluster.node(member.site(), member.id()).replacements() : 0;
  }

  private static Endpoint firstThreadOf(Endpoint core) {
    return new Endpoint(core.role(), core.site(), core.process(), 0);
  }

  private static List<Endpoint> firstThreadsOf(Member member) {
    return member.hasAgent()
        ? List.of(member.endpoint(0), member.agentEndpoint(0))
        : List.of(member.endpoint(0));
  }

  private static Map<Endpoint, Integer> membersOf(Configuration configuration) {
    Map<Endpoint, Integer> members = new HashMap<>();
    for (Member member : configuration.cluster().members()) {
      int replacements = replacementsOf(member, configuration.cluster());
      firstThreadsOf(member).forEach(thread -> members.put(thread, replacements));
    }
    return members;
  }

  /** By key, since an authority's certificate can be renewed. */
  private static Set<PublicKey> authoritiesOf(Configuration configuration) throws IOException {
    return Authorities.in(configuration.process().tls().ca()).stream()
        .map(X509Certificate::getPublicKey)
        .collect(Collectors.toSet());
  }

  private static LinkTls loadTls(Configuration configuration) throws IOException {
    ProcessConfig.Tls files = configuration.process().tls();
    return LinkTls.load(
        configuration.self().endpoint(0), files.ca(), files.certificate(), files.key());
  }
}
