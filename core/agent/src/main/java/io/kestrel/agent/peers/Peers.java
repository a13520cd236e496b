package io.kestrel.agent.peers;

import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.EventLog;
import io.kestrel.agent.watch.Traces;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.protocol.Hashes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** All the connections of one agent thread. */
public final class Peers {
  /** Takes the requests of open peers. */
  public interface Requests {
    void onRequest(PeerLink link, Message request, long arrivedNanos);
  }

  private static final int MAX_CALLERS = 1024;
  private static final int MAX_WAYS = 4096;

  private final Map<Long, PeerLink> links = new LinkedHashMap<>();

  /** Accepted connections that have yet to be admitted, oldest first. Anyone can open them. */
  private final SequencedSet<PeerLink> callers = new LinkedHashSet<>();

  private final Set<PeerLink> admitted = new HashSet<>();

  /** The connections that lead to each host that was asked for lately. */
  private final Map<String, List<PeerLink>> ways = new HashMap<>();

  private final CutOff cutOff = new CutOff();
  private final NodeClient client;
  private final AgentMetrics metrics;
  private final Traces traces;
  private final EventLog log;
  private final RandomGenerator random;
  private final Requests requests;
  private AgentSettings settings;
  private boolean stopping;

  public Peers(
      AgentSettings settings,
      NodeClient client,
      AgentMetrics metrics,
      Traces traces,
      EventLog log,
      RandomGenerator random,
      Requests requests) {
    this.settings = settings;
    this.client = client;
    this.metrics = metrics;
    this.traces = traces;
    this.log = log;
    this.random = random;
    this.requests = requests;
  }

  public Connection.Listener accept(Connection connection) {
    return add(connection, "");
  }

  public @Nullable PeerLink find(long id) {
    return links.get(id);
  }

  /** The connections that are past their capabilities exchange, and not closing. */
  public List<PeerLink> open() {
    return links.values().stream().filter(PeerLink::isOpen).toList();
  }

  /** A connection that leads to a host and can take a request now. */
  public @Nullable PeerLink toward(String host, Application application, boolean evenIfBehind) {
    List<PeerLink> leading = ways.get(host);
    if (leading == null) {
      long hostKey = Hashes.hostKey(host);
      leading = links.values().stream().filter(link -> link.leadsTo(hostKey)).toList();
      if (ways.size() >= MAX_WAYS) {
        forgetWays();
      }
      ways.put(host, leading);
    }
    for (int i = 0; i < leading.size(); i++) {
      if (leading.get(i).takes(application, evenIfBehind)) {
        return leading.get(i);
      }
    }
    return null;
  }

  public List<AgentMetrics.OpenPeer> describe() {
    return open().stream().map(PeerLink::describe).toList();
  }

  public void poll() {
    cutOff.observe(client.reachesAnOwner(), nowNanos());
    List.copyOf(links.values()).forEach(PeerLink::poll);
  }

  public void reconfigure(AgentSettings settings) {
    this.settings = settings;
    links.values().forEach(PeerLink::review);
  }

  /** Sends every peer a DPR. Each connection closes once it has nothing under way. */
  public void stop() {
    stopping = true;
    links.values().forEach(link -> link.peer().disconnect());
  }

  public boolean isEmpty() {
    return links.isEmpty();
  }

  public AgentSettings settings() {
    return settings;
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

  /** {@code dialledHost} is empty for a connection that was accepted. */
  Peer add(Connection connection, String dialledHost) {
    long id = random.nextLong(1, 1L << 60);
    PeerLink link = new PeerLink(this, id, connection, dialledHost, random);
    links.put(id, link);
    if (stopping) {
      link.peer().disconnect();
    } else if (!dialledHost.isEmpty()) {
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
    links.remove(link.id());
    forgetWays();
    callers.remove(link);
    admitted.remove(link);
    client.disconnected(link.id());
  }

  void forgetWays() {
    ways.clear();
  }

  boolean wantsConnectionTo(String host) {
    return !stopping
        && !sendsAway(host)
        && links.values().stream().noneMatch(link -> link.isWith(host));
  }

  void onRequest(PeerLink link, Message request, long arrivedNanos) {
    requests.onRequest(link, request, arrivedNanos);
  }

  LocalNode localNode() {
    return new LocalNode(
        settings.peerHost(),
        settings.realm(),
        List.of(Application.S6A, Application.S6C),
        settings.limits().watchdogSeconds() * 1_000_000_000L);
  }

  NodeClient client() {
    return client;
  }

  public EventLog log() {
    return log;
  }
}
