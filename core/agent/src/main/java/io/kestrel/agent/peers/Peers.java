package io.kestrel.agent.peers;

import io.kestrel.agent.app.Applications;
import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.border.Evidence;
import io.kestrel.agent.overload.LargeAnswers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.EventLog;
import io.kestrel.agent.watch.Traces;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import io.kestrel.diameter.peer.Peer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** All the connections of one agent thread. */
public final class Peers {
  /** Takes the requests of open peers. */
  public interface Requests {
    void onRequest(PeerLink link, Message request, long arrivedNanos);
  }

  private static final int MAX_CALLERS = 1024;

  private final SequencedSet<PeerLink> links = new LinkedHashSet<>();
  private final Long2ObjectHashMap<PeerLink> byId = new Long2ObjectHashMap<>();

  /** Accepted connections that have yet to be admitted, oldest first. Anyone can open them. */
  private final SequencedSet<PeerLink> callers = new LinkedHashSet<>();

  private final Set<PeerLink> admitted = new HashSet<>();
  private final List<PeerLink> unreported = new ArrayList<>();

  private final Ways ways = new Ways();
  private final CutOff cutOff = new CutOff();
  private final Dismissals dismissals = new Dismissals();
  private final Applications applications;
  private final RequestInHand inHand;
  private final NodeClient client;
  private final AgentMetrics metrics;
  private final Traces traces;
  private final EventLog log;
  private final RandomGenerator random;
  private final Requests requests;
  private AgentSettings settings;
  final LargeAnswers.Total largeAnswers = new LargeAnswers.Total();

  private Evidence evidence = new Evidence();
  private List<String> doubted = List.of();
  private boolean isAtLevel6;
  private boolean stopping;
  private volatile boolean drained;

  public Peers(
      AgentSettings settings,
      Applications applications,
      NodeClient client,
      AgentMetrics metrics,
      Traces traces,
      EventLog log,
      RandomGenerator random,
      Requests requests) {
    this.settings = settings;
    this.applications = applications;
    inHand = new RequestInHand(applications);
    this.client = client;
    this.metrics = metrics;
    this.traces = traces;
    this.log = log;
    this.random = random;
    this.requests = requests;
  }

  public Connection.Listener accept(Connection connection) {
    return add(connection, null);
  }

  public @Nullable PeerLink find(long id) {
    return byId.get(id);
  }

  /** The connections that are past their capabilities exchange, and not closing. */
  public List<PeerLink> open() {
    return links.stream().filter(PeerLink::isOpen).toList();
  }

  /** Joins the other threads of the process. Other agents may have told this one much already. */
  public void share(Evidence common) {
    common.takeOver(evidence);
    evidence = common;
  }

  public Evidence evidence() {
    return evidence;
  }

  public Ways ways() {
    return ways;
  }

  /** The open connections, and those that have come and gone since the last call. */
  public List<AgentMetrics.OpenPeer> describe() {
    unreported.removeIf(PeerLink::isOpen);
    List<AgentMetrics.OpenPeer> seen =
        Stream.concat(open().stream(), unreported.stream()).map(PeerLink::describe).toList();
    unreported.clear();
    return seen;
  }

  void onOpen(PeerLink link) {
    unreported.add(link);
  }

  public void doubt(List<String> entries) {
    doubted = entries;
  }

  /** Release 0.7.0 knows no addresses, so only its level excuses an entry that lacks them. */
  boolean doubts(PeerRule rule) {
    return !isAtLevel6 && doubted.contains(rule.host());
  }

  public void poll() {
    boolean wasAtLevel6 = isAtLevel6;
    isAtLevel6 = !client.level().atLeast(Level.V7) && (wasAtLevel6 || client.hasHeardAShard());
    if (wasAtLevel6 && !isAtLevel6 && !doubted.isEmpty()) {
      links.forEach(PeerLink::review);
    }
    cutOff.observe(client.reachesAnOwner(), nowNanos());
    List.copyOf(links).forEach(PeerLink::poll);
    drained = stopping && links.stream().allMatch(this::isRouteTarget);
  }

  /** Call it at each poll. The routes' targets stay, since the peers that are left need them. */
  public void dismiss(boolean on, Predicate<String> hasAnotherAgent) {
    dismissals.observe(on, hasAnotherAgent.and(host -> !isRouteTarget(host)), nowNanos());
    dismissals.proceed(links, nowNanos());
  }

  public void reconfigure(AgentSettings settings) {
    this.settings = settings;
    links.forEach(PeerLink::review);
  }

  /**
   * Sends a DPR to every peer but the routes' targets, which the others' last requests still need.
   * Each connection closes once it has nothing under way.
   */
  public void stop() {
    stopping = true;
    links.stream().filter(link -> !isRouteTarget(link)).forEach(link -> link.peer().disconnect());
  }

  /** Whether it is stopping, and only the routes' targets are left. Any thread may ask. */
  public boolean isDrained() {
    return drained;
  }

  public void stopRouteTargets() {
    links.forEach(link -> link.peer().disconnect());
  }

  public boolean isEmpty() {
    return links.isEmpty();
  }

  public AgentSettings settings() {
    return settings;
  }

  public Applications applications() {
    return applications;
  }

  public AgentMetrics metrics() {
    return metrics;
  }

  public Traces traces() {
    return traces;
  }

  public long nowNanos() {
    return client.nowNanos();
  }

  /** {@code dialled} is null for a connection that was accepted. */
  Peer add(Connection connection, @Nullable DialledPeer dialled) {
    long id = random.nextLong(1, 1L << 60);
    PeerLink link = new PeerLink(this, id, connection, dialled, random);
    links.add(link);
    byId.put(id, link);
    if (stopping) {
      link.peer().disconnect();
    } else if (dialled != null) {
      link.peer().initiate();
    } else {
      awaitCer(link);
    }
    return link.peer();
  }

  /** Gives a peer one of the maxConnections places, or says why it cannot have one now. */
  String admit(PeerLink link, String host) {
    callers.remove(link);
    if (sendsAway(host)) {
      return CutOff.REASON;
    }
    if (dismissals.keepsOut(host)) {
      return Dismissals.REASON;
    }
    if (admitted.size() >= settings.limits().maxConnections()) {
      return "maxConnections is reached";
    }
    admitted.add(link);
    return "";
  }

  boolean sendsAway(String host) {
    return cutOff.keepsOut(settings, host);
  }

  private void awaitCer(PeerLink link) {
    callers.add(link);
    if (callers.size() > MAX_CALLERS) {
      metrics.count(AgentMetrics.Event.PEER_REFUSED);
      callers.removeFirst().peer().reset("it had sent no CER when newer callers needed its place");
    }
  }

  void remove(PeerLink link) {
    links.remove(link);
    byId.remove(link.id());
    callers.remove(link);
    if (admitted.remove(link)) {
      forgetWays(link);
    }
  }

  void forgetWays(PeerLink link) {
    ways.remove(link);
    client.disconnected(link.id());
  }

  private boolean isRouteTarget(PeerLink link) {
    return link.isOpen() && isRouteTarget(link.host());
  }

  private boolean isRouteTarget(String host) {
    return Stream.concat(settings.routes().stream(), settings.applicationRoutes().stream())
        .flatMap(route -> route.via().stream())
        .anyMatch(host::equalsIgnoreCase);
  }

  boolean wantsConnectionTo(String host) {
    return !stopping
        && !sendsAway(host)
        && !dismissals.keepsOut(host)
        && links.stream().noneMatch(link -> link.isWith(host));
  }

  void onRequest(PeerLink link, Message request, long arrivedNanos) {
    requests.onRequest(link, request, arrivedNanos);
  }

  LocalNode localNode() {
    return new LocalNode(
        settings.peerHost(),
        settings.realm(),
        applications.all().stream()
            .filter(app -> app.isOffered(settings))
            .map(DiameterApp::application)
            .toList(),
        settings.limits().watchdogSeconds() * 1_000_000_000L);
  }

  RequestInHand inHand() {
    return inHand;
  }

  public NodeClient client() {
    return client;
  }

  public EventLog log() {
    return log;
  }
}
