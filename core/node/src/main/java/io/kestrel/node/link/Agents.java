package io.kestrel.node.link;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Link;
import io.kestrel.codec.PeerClock;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.ClusterClock;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The links to agents of all sites, and which Diameter peers each can reach. */
public final class Agents {
  /** The bound on what is remembered of relays. Forgetting costs only some copies in vain. */
  private static final int MAX_REMEMBERED = 4096;

  private static final int MAX_STRAYS = 256;

  /** How long a host may take to reconnect, before a relay that never carried it is tried. */
  private static final long RETURN_NANOS = 5_000_000_000L;

  /** The peer that led to a host, and when its connection ended. */
  private record Disconnection(long peerKey, long nanos) {}

  private final class Agent {
    final Link link;
    final PeerClock clock = new PeerClock();
    final List<Route> routes = new ArrayList<>();
    final Contact contact = context.newContact();
    final long number = linksOpened++;
    long echoNanos = ToAgent.Heartbeat.NO_ECHO;
    int missedSites;
    boolean overloaded;
    boolean reloadRefused;

    Agent(Link link) {
      this.link = link;
    }

    boolean isHeardAtThisSite() {
      return link.peer().site() == context.site() && contact.isHeard();
    }

    boolean isUsable() {
      return contact.isHeard() && link.isWritable();
    }
  }

  /** One Diameter connection through one link. What it is given is written in that order. */
  public static final class Route {
    private final Agent agent;
    private final long connection;
    private final long peerKey;
    private final LongHashSet hostKeys = new LongHashSet();

    /** By host, the number of the last failure to deliver. A later one has a higher number. */
    private final Long2LongHashMap misses = new Long2LongHashMap(0);

    /** The hosts that it is not tried for, unless it has carried them. */
    private final LongHashSet unfit = new LongHashSet();

    /** By host, the other hosts that have obeyed its notices. */
    private final Long2ObjectHashMap<LongHashSet> strays = new Long2ObjectHashMap<>();

    private boolean mayRelay;

    /** Whether it leads to more hosts than one. */
    private boolean relayed;

    /** The {@linkplain NoticeApplication#bit bits} of its applications. */
    private int offered = NoticeApplication.allAssumed();

    /** Random, so that no later route has it, at this shard or any other. */
    private final long id;

    private Route(Agent agent, long connection, long peerKey, long id) {
      this.peerKey = peerKey;
      this.agent = agent;
      this.connection = connection;
      this.id = id;
    }

    /** What the log calls it. */
    public long name() {
      return id | (relayed ? Carrier.RELAYED : 0);
    }

    /** Whether its agent is heard, and its link has room. */
    public boolean isUsable() {
      return agent.isUsable();
    }

    /** Whether its relay has failed to deliver to the host, and has not succeeded since. */
    public boolean hasMissed(long hostKey) {
      return doubt(hostKey) > 0;
    }

    /**
     * Whether its relay has given the host's notices to that other, and has not reached it since.
     */
    public boolean straysTo(long otherKey, long hostKey) {
      LongHashSet others = strays.get(hostKey);
      return others != null && others.contains(otherKey);
    }

    public void deliver(
        int partition, long copyId, long deadlineNanos, long imsi, Host target, Notice notice) {
      Encoder out = agent.link.begin();
      long deadline = agent.clock.toPeer(deadlineNanos);
      DeliverHead.put(out, partition, copyId, connection, deadline, imsi, relayed ? target : null);
      notice.encode(out);
      agent.link.end(out);
    }

    private boolean mayLeadTo(long hostKey, NoticeApplication application) {
      return (offered & application.bit()) != 0
          && (hostKey == peerKey || !unfit.contains(hostKey) || hostKeys.contains(hostKey));
    }

    private void noteStray(long hostKey, long otherKey) {
      LongHashSet others = strays.computeIfAbsent(hostKey, _ -> new LongHashSet());
      if (others.size() >= MAX_STRAYS) {
        others.clear();
      }
      others.add(otherKey);
    }

    private long doubt(long hostKey) {
      return hostKey == peerKey ? -1 : misses.get(hostKey);
    }
  }

  private final ClusterClock clusterClock = new ClusterClock();
  private final Context context;
  private final Map<Link, Agent> agents = new LinkedHashMap<>();
  private final Long2ObjectHashMap<Route> byConnection = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Route> byId = new Long2ObjectHashMap<>();

  /** This site's agents come first in each list. */
  private final Long2ObjectHashMap<List<Route>> byHost = new Long2ObjectHashMap<>();

  /** The peers that have carried other hosts, and so may lead anywhere after a reconnection. */
  private final LongHashSet relays = new LongHashSet();

  private final Long2ObjectHashMap<Disconnection> disconnections = new Long2ObjectHashMap<>();
  private final Junction junction = new Junction();
  private long linksOpened;
  private long lastMiss;

  public Agents(Context context) {
    this.context = context;
  }

  public void onOpen(Link link) {
    agents.put(link, new Agent(link));
    link.send(new ToAgent.Heartbeat(context.nowNanos(), true));
  }

  public void onClose(Link link) {
    Agent agent = agents.remove(link);
    if (agent != null) {
      List.copyOf(agent.routes).forEach(this::remove);
      junction.leave(agent.number);
    }
  }

  public void onHeartbeat(Link link, ToNode.Heartbeat heartbeat) {
    Agent agent = agent(link);
    agent.clock.observe(heartbeat.nanos(), context.nowNanos());
    clusterClock.hear(heartbeat.clusterTime());
    agent.echoNanos = heartbeat.nanos();
    agent.missedSites = heartbeat.missedSites();
    agent.overloaded = heartbeat.overloaded();
    agent.reloadRefused = heartbeat.reloadRefused();
    agent.contact.onMessage(); // Calls do not count, which spares each a look-up.
  }

  public void onReaches(Link link, ToNode.Reaches reaches) {
    Agent agent = agent(link);
    Route route = byConnection.get(reaches.connection());
    if (route != null && !route.agent.link.equals(link)) {
      // The agent has reconnected, and its old link has yet to close.
      if (route.agent.number > agent.number) {
        return;
      }
      remove(route);
      route = null;
    }
    if (route == null) {
      long id = context.random.nextLong(1, 1L << 59) << 1;
      route = new Route(agent, reaches.connection(), reaches.hostKey(), id);
      byId.put(route.id, route);
      byConnection.put(route.connection, route);
      agent.routes.add(route);
    }
    NoticeApplication excepted = NoticeApplication.exceptedBy(reaches.hostKey());
    if (excepted != null && excepted.assumed) {
      route.offered &= ~excepted.bit();
    } else if (excepted != null) {
      route.offered |= excepted.bit();
    } else if (reaches.hostKey() == ToNode.Reaches.MAY_RELAY) {
      route.mayRelay = true;
      if (relays.contains(route.peerKey)) {
        add(route, ToNode.Reaches.ANY_HOST);
      }
    } else {
      add(route, reaches.hostKey());
      if (reaches.hostKey() != route.peerKey && !relays.contains(route.peerKey)) {
        noteRelay(route.peerKey);
      }
    }
  }

  /** The fault is most likely beyond the relay, so it counts against all its connections. */
  public void onTried(ToNode.Tried tried) {
    Route route = byConnection.get(tried.connection());
    if (route == null) {
      return;
    }
    lastMiss += 2;
    for (Route each : routesWith(route.peerKey)) {
      if (each.misses.size() > MAX_REMEMBERED) {
        each.misses.clear();
        each.unfit.clear();
        each.strays.clear();
      }
      if (tried.fate() == ToNode.Tried.Fate.UNFIT) {
        each.unfit.add(tried.hostKey());
        each.noteStray(tried.hostKey(), tried.obeyedBy());
      }
      if (tried.fate() == ToNode.Tried.Fate.REACHED) {
        each.misses.remove(tried.hostKey());
        each.unfit.remove(tried.hostKey());
        each.strays.remove(tried.hostKey());
      } else {
        each.misses.put(tried.hostKey(), each.equals(route) ? lastMiss : lastMiss - 1);
      }
    }
  }

  public void onDisconnected(long connection) {
    Route route = byConnection.get(connection);
    if (route != null) {
      remove(route);
    }
  }

  public void onBetweenAgents(Link link, ToNode.BetweenAgents message) {
    Agent agent = agent(link);
    switch (message) {
      case ToNode.Join _ -> junction.join(link, agent.number, agent.contact);
      case ToNode.Pass pass -> junction.pass(link, agent.number, pass);
    }
  }

  public void endTurn() {
    clusterClock.endTurn(context.nowNanos());
    junction.endTurn();
  }

  /** Whether an agent of this site is refusing new attaches. */
  public boolean isSiteOverloaded() {
    boolean overloaded = false;
    for (Agent agent : agents.values()) {
      overloaded |= agent.overloaded && agent.isHeardAtThisSite();
    }
    return overloaded;
  }

  public void sendHeartbeats() {
    junction.review();
    boolean overloaded = isSiteOverloaded();
    for (Agent agent : agents.values()) {
      agent.link.sendBeat(
          new ToAgent.Heartbeat(
              context.nowNanos(),
              agent.contact.isHeard(),
              agent.echoNanos,
              overloaded,
              clusterClock.at(context.nowNanos())));
    }
  }

  /** A bit for each site that an agent of our own site may not reach. */
  public int missedSites(Link link) {
    Agent agent = agents.get(link);
    return agent != null && link.peer().site() == context.site() ? agent.missedSites : 0;
  }

  public long heardAtThisSite() {
    return agents.values().stream().filter(Agent::isHeardAtThisSite).count();
  }

  public boolean anyAtThisSiteRefusedAReload() {
    return agents.values().stream()
        .anyMatch(agent -> agent.isHeardAtThisSite() && agent.reloadRefused);
  }

  public void broadcast(ToAgent message) {
    agents.keySet().forEach(link -> link.send(message));
  }

  /** Sends to every thread of the first agent that is heard, of our own site if there is one. */
  public void sendToOneProcess(ToAgent message) {
    ToIntFunction<Link> rank =
        link ->
            Math.floorMod(link.peer().site() - context.site(), Endpoint.SITES) << Short.SIZE
                | link.peer().process();
    agents.values().stream()
        .filter(agent -> agent.contact.isHeard())
        .mapToInt(agent -> rank.applyAsInt(agent.link))
        .min()
        .ifPresent(first ->
            agents.keySet().stream()
                .filter(link -> rank.applyAsInt(link) == first)
                .forEach(link -> link.send(message)));
  }

  /** The log's name for the route of a connection, or {@link Carrier#ANY_ROUTE} if it has none. */
  public long routeOf(long connection) {
    Route route = byConnection.get(connection);
    return route == null ? Carrier.ANY_ROUTE : route.name();
  }

  /** The route with this name, unless it has gone for good or was never ours. */
  public @Nullable Route route(long name) {
    return name == Carrier.ANY_ROUTE ? null : byId.get(name & ~Carrier.RELAYED);
  }

  /**
   * The best usable way that offers the notice's application: the host's own connection, a relay
   * that has carried it, any other relay, and last the relay whose failure is oldest. Attempts take
   * equals in turn.
   */
  public @Nullable Route toward(long hostKey, Owed.Kind kind, int attempt) {
    NoticeApplication application = kind.application;
    Route seen = pick(hostKey, hostKey, application, attempt);
    if (seen != null && !seen.hasMissed(hostKey)) {
      return seen;
    }
    Disconnection left = seen == null ? disconnections.get(hostKey) : null;
    if (left != null) {
      List<Route> same =
          routesWith(left.peerKey).stream()
              .filter(route -> route.hostKeys.contains(ToNode.Reaches.ANY_HOST))
              .toList();
      Route again = pick(same, hostKey, application, attempt);
      if (again == null
          ? context.nanosSince(left.nanos) < RETURN_NANOS
          : !again.hasMissed(hostKey)) {
        return again;
      }
    }
    Route any = pick(ToNode.Reaches.ANY_HOST, hostKey, application, attempt);
    return seen == null || (any != null && any.doubt(hostKey) < seen.doubt(hostKey)) ? any : seen;
  }

  /** Whether this route's relay has lost the host, which has been heard by a sound other way. */
  public boolean hasMovedFrom(Route route, long hostKey, Owed.Kind kind) {
    Route seen = route.hasMissed(hostKey) ? pick(hostKey, hostKey, kind.application, 0) : null;
    return seen != null && seen.peerKey != route.peerKey && !seen.hasMissed(hostKey);
  }

  /** Whether an agent of a site is heard, and knows a way to the host. */
  public boolean reachesAt(int site, long hostKey) {
    for (Route route : byHost.getOrDefault(hostKey, List.of())) {
      if (route.agent.link.peer().site() == site && route.agent.contact.isHeard()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Route pick(
      long listedUnder, long hostKey, NoticeApplication application, int attempt) {
    return pick(byHost.getOrDefault(listedUnder, List.of()), hostKey, application, attempt);
  }

  private static @Nullable Route pick(
      List<Route> routes, long hostKey, NoticeApplication application, int attempt) {
    Route best = null;
    for (int i = 0; i < routes.size(); i++) {
      Route route = routes.get(attempt == 0 ? i : (attempt + i) % routes.size());
      if (route.isUsable()
          && route.mayLeadTo(hostKey, application)
          && (best == null || route.doubt(hostKey) < best.doubt(hostKey))) {
        best = route;
        if (hostKey == route.peerKey) {
          break; // The host's own connection has the least doubt.
        }
      }
    }
    return best;
  }

  private void add(Route route, long hostKey) {
    if (route.hostKeys.add(hostKey)) {
      route.relayed = route.hostKeys.size() > 1;
      List<Route> routes = byHost.computeIfAbsent(hostKey, _ -> new ArrayList<>());
      routes.add(route.agent.link.peer().site() == context.site() ? 0 : routes.size(), route);
    }
  }

  private void noteRelay(long peerKey) {
    if (relays.size() >= MAX_REMEMBERED) {
      relays.clear();
    }
    relays.add(peerKey);
    for (Route route : routesWith(peerKey)) {
      if (route.mayRelay) {
        add(route, ToNode.Reaches.ANY_HOST);
      }
    }
  }

  private List<Route> routesWith(long peerKey) {
    return byHost.getOrDefault(peerKey, List.of()).stream()
        .filter(route -> route.peerKey == peerKey)
        .toList();
  }

  private void remove(Route route) {
    byConnection.remove(route.connection);
    byId.remove(route.id);
    route.agent.routes.remove(route);
    if (disconnections.size() > MAX_REMEMBERED) {
      disconnections.clear();
    }
    var disconnection = new Disconnection(route.peerKey, context.nowNanos());
    route.hostKeys.forEachLong(hostKey -> {
      disconnections.put(hostKey, disconnection);
      List<Route> routes = byHost.get(hostKey);
      routes.remove(route);
      if (routes.isEmpty()) {
        byHost.remove(hostKey);
      }
    });
  }

  private Agent agent(Link link) {
    return Objects.requireNonNull(agents.get(link));
  }
}
