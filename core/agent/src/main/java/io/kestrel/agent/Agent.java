package io.kestrel.agent;

import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.messages.AnswerEncoder;
import io.kestrel.agent.messages.RequestEncoder;
import io.kestrel.agent.migration.Migration;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.PeerDialler;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.Redialler;
import io.kestrel.agent.peers.Ways;
import io.kestrel.agent.roster.Roster;
import io.kestrel.agent.routing.RouteTable;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.EventLog;
import io.kestrel.agent.watch.Traces;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.diameter.AnswerRun;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread of an agent process. It terminates Diameter, asks the nodes, and writes their answers
 * and notices to each connection in the order in which they come.
 *
 * <p>Call it on its own thread, except for {@link #metrics}.
 */
public final class Agent implements Core {
  private static final long POLL_NANOS = 50_000_000;

  final Roster roster;
  private final AgentMetrics metrics = new AgentMetrics();
  private final List<Reset> resets = new ArrayList<>();
  private final Endpoint self;
  private final LongSupplier wallMillis;
  private final NodeClient client;
  private final Traces traces;
  private final EventLog log;
  private final Peers peers;
  private final Admission admission;
  private final RequestEncoder requests;
  private final Migration migration;
  private final HomeChanges homeChanges;
  private final RouteTable table;
  private final Relay relay;
  private final OtherAgents otherAgents;
  private final OwnRequests peerRequests;
  private final Router router;
  private final Notices notices;
  private Switchboard switchboard =
      new Switchboard(List.of(new Switchboard.Line(this, Runnable::run)));
  private @Nullable Redialler redialler;
  private @Nullable FrontEnd frontEnd;
  private BooleanSupplier relieved = () -> false;
  private @Nullable Runnable stopped;
  private long polledNanos;
  private long connectedNanos;

  /**
   * Starts with no connections.
   *
   * @param random must differ between threads and between runs: it names the connections
   * @param wallMillis the time of day, for overload reports, Sh's Expiry-Time and people alone
   */
  public Agent(
      Endpoint self,
      Topology topology,
      Timings timings,
      AgentSettings settings,
      RandomGenerator random,
      LongSupplier wallMillis,
      Consumer<String> log) {
    this.self = self;
    this.wallMillis = wallMillis;
    this.log = new EventLog(log);
    client = new NodeClient(self.site(), topology, timings);
    client.containBugs(log, () -> metrics.count(AgentMetrics.Event.BUG_CONTAINED));
    traces = new Traces(wallMillis);
    peers =
        new Peers(
            settings,
            Registry.applications(this::peerRequests),
            client,
            metrics,
            traces,
            this.log,
            random,
            this::onRequest);
    admission =
        new Admission(
            timings, settings.limits(), wallMillis, client, this::onTurn, this::onLateRefusal);
    byte[] origin =
        new MessageWriter()
            .putText(Avp.ORIGIN_HOST, settings.hssHost())
            .putText(Avp.ORIGIN_REALM, settings.realm())
            .toBytes();
    requests = new RequestEncoder(self, settings.hssHost(), origin, random);
    Transactions transactions =
        new Transactions(peers, client, admission, new AnswerEncoder(origin), wallMillis);
    roster = new Roster(self);
    migration = new Migration(peers, client, () -> switchboard.roster(), wallMillis);
    homeChanges = new HomeChanges(client, roster, settings.homePlmns());
    client.onRetired(this::forget);
    table = new RouteTable(settings, timings.roundTripNanos());
    var rejections = new Rejections(transactions, origin);
    relay =
        new Relay(
            peers,
            table,
            rejections,
            relayed -> switchboard.carry(this, relayed),
            () -> switchboard.lastRelays,
            new Switchboard.View(this, () -> switchboard));
    otherAgents = new OtherAgents(self, client, peers, relay, () -> switchboard.roster());
    notices = new Notices(peers, client, requests, wallMillis);
    client.deliverTo(notices::deliver);
    peerRequests = new OwnRequests(relay, requests, client::nowNanos);
    var hssRoutes = new HssRoutes(peers, transactions, admission, table, relay, migration);
    router =
        new Router(
            peers,
            transactions,
            hssRoutes,
            new Forwarder(peers, admission, table, relay, rejections),
            new OtherHss(peers, client, relay, hssRoutes));
  }

  /**
   * Joins the other threads of the process, and from now on opens the dialled peers' connections.
   */
  public void join(Switchboard switchboard, PeerDialler dialler) {
    this.switchboard = switchboard;
    peers.share(switchboard.evidence);
    admission.share(switchboard.repeats);
    redialler = new Redialler(peers, dialler, host -> switchboard.dials(this, host));
  }

  /** Gives a front end its turns and its notices from now on. */
  public FrontEnd.Seat attach(FrontEnd other) {
    frontEnd = other;
    client.deliverTo((shard, head, notice) -> {
      if (notice instanceof Notice.ToAmf callback) {
        other.deliver(shard, head, callback);
      } else {
        notices.deliver(shard, head, notice);
      }
    });
    return new FrontEnd.Seat(client, peers.settings(), log, metrics.http(), traces, wallMillis);
  }

  /** Peers that have another agent are sent there, and kept out, while this holds. */
  public void dismissPeersWhile(BooleanSupplier condition) {
    relieved = condition;
  }

  /** Takes a connection that a peer opened. */
  public Connection.Listener accept(Connection connection) {
    return peers.accept(connection);
  }

  public void reconfigure(Topology topology) {
    client.reconfigure(topology);
  }

  /** Takes the first thread of each agent in the cluster file. */
  public void expectAgents(List<Endpoint> agents) {
    roster.expect(agents);
  }

  /** Applies new settings, with the same names. Peers that are no longer allowed are closed. */
  public void reconfigure(AgentSettings settings) {
    Invariant.check(settings.hasNamesOf(peers.settings()), "an agent keeps its names");
    if (!settings.homePlmns().equals(peers.settings().homePlmns())) {
      homeChanges.onChanged(settings.homePlmns());
    }
    peers.reconfigure(settings);
    table.reconfigure(settings);
    admission.reconfigure(settings.limits());
  }

  /** These entries of the allow list admit peers only while the level is known to be 6. */
  public void doubt(List<String> entries) {
    peers.doubt(entries);
  }

  /** Says goodbye to every peer, and finishes what is under way. It takes a few seconds at most. */
  public void stop(Runnable stopped) {
    this.stopped = stopped;
    connectedNanos = client.nowNanos();
    peers.stop();
  }

  public PeerRequests peerRequests() {
    return peerRequests;
  }

  /** Sends a Reset to each MME that this thread can reach. */
  public void reset(Reset.Order order, Consumer<List<Reset.Outcome>> done) {
    resets.add(new Reset(peers, requests, order, done));
  }

  /** The MMEs that a Reset would find on this thread's connections. */
  public List<Host> connectedMmes() {
    return Reset.connectedMmes(peers);
  }

  /** Takes a retired MME off the list of those that a Reset must reach. */
  public void forget(long hostKey) {
    migration.forget(hostKey);
    metrics.sightings().forget(hostKey);
  }

  /** What a Reset needs to know of the HSS that we replace. */
  public Migration.Seen migration() {
    return migration.seen();
  }

  /** Copies a subscriber's messages for a while. Either number may be {@link Digits#NONE}. */
  public void trace(long imsi, long msisdn, Duration duration, Consumer<Traces.Traced> sink) {
    traces.start(imsi, msisdn, client.nowNanos() + duration.toNanos(), sink);
  }

  /** Whether every partition is served at this site. */
  public boolean isReady() {
    return client.isReady();
  }

  public Level level() {
    return client.level();
  }

  public AgentMetrics metrics() {
    return metrics;
  }

  @Override
  public void setTime(long nowNanos) {
    client.setTime(nowNanos);
  }

  @Override
  public void onOpen(Link link) {
    client.onOpen(link);
  }

  @Override
  public void expect(Decoder messages) {
    client.expect(messages);
  }

  @Override
  public void onMessage(Link link, Decoder message) {
    client.onMessage(link, message);
  }

  @Override
  public void onClose(Link link) {
    client.onClose(link);
  }

  @Override
  public void endTurn() {
    long nowNanos = client.nowNanos();
    if (frontEnd != null) {
      frontEnd.endTurn();
    }
    admission.endTurn(nowNanos);
    client.endTurn();
    otherAgents.endTurn();
    if (Math.abs(nowNanos - polledNanos) >= POLL_NANOS) {
      polledNanos = nowNanos;
      poll(nowNanos);
    }
  }

  OtherAgents otherAgents() {
    return otherAgents;
  }

  Relay relay() {
    return relay;
  }

  /** Any thread may call this and the next. */
  Ways ways() {
    return peers.ways();
  }

  boolean isDrained() {
    return peers.isDrained();
  }

  private void poll(long nowNanos) {
    peers.poll();
    router.poll();
    if (switchboard.isDrained()) {
      peers.stopRouteTargets();
    }
    peerRequests.poll();
    migration.poll(nowNanos, self.thread() == 0);
    if (self.thread() == 0) {
      homeChanges.poll(nowNanos);
    }
    traces.poll(nowNanos);
    log.poll(nowNanos);
    for (Reset reset : List.copyOf(resets)) {
      if (reset.poll(nowNanos)) {
        resets.remove(reset);
      }
    }
    if (redialler != null) {
      redialler.poll();
    }
    client.setOverloaded(admission.isFull());
    admission.setFullEverywhere(client.isOverloadedEverywhere());
    table.poll(nowNanos);
    List<AgentMetrics.OpenPeer> open = peers.describe();
    boolean dismisses = relieved.getAsBoolean();
    otherAgents.poll(open, dismisses);
    peers.dismiss(dismisses, otherAgents::keep);
    publish(open);
    if (!peers.isEmpty()) {
      connectedNanos = nowNanos;
    }
    // A node may have sent a notice before it heard of the close, and must be told of its fate.
    if (stopped != null && nowNanos - connectedNanos > 2 * client.timings().roundTripNanos()) {
      stopped.run();
      stopped = null;
    }
  }

  /** The first thread of a process also speaks for the other agents. */
  private void publish(List<AgentMetrics.OpenPeer> open) {
    metrics.publish(new AgentMetrics.Gauges(admission.isOverloaded(), client.inFlight(), open));
    metrics.publish(table.describe(client.nowNanos()), peers.settings().peers());
    Map<Endpoint, List<AgentMetrics.OpenPeer>> connected =
        new LinkedHashMap<>(self.thread() == 0 ? otherAgents.peers() : Map.of());
    connected.put(self, open);
    metrics.sightings().update(connected, wallMillis.getAsLong());
  }

  private void onRequest(PeerLink link, Message request, long arrivedNanos) {
    router.onRequest(link, request, arrivedNanos);
  }

  private void onLateRefusal(long connection, MessageWriter answer, AnswerRun run) {
    Doorway.sendLate(peers.find(connection), answer, run);
  }

  private void onTurn(long connection, Message request, Arrival arrival) {
    router.onTurn(connection, request, arrival);
  }
}
