package io.kestrel.client;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.ClusterLevel;
import io.kestrel.codec.Core;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ClusterClock;
import io.kestrel.protocol.Contact;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.ListeningClock;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Operation;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplyHead;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One thread's way to the shards of all sites. It asks its own site's replica while that serves,
 * and another site's otherwise.
 *
 * <p>Each call gets exactly one answer, never before the method returns, and never NOT_HERE. BUSY
 * means that no attempt took effect.
 */
public final class NodeClient implements Core {
  /** Writes notices, and tells the link that a copy came by how that ended. */
  public interface NoticeWriter {
    /** The head is valid during this call alone. */
    void deliver(Link shard, DeliverHead head, Notice notice);
  }

  private record Pause(long untilNanos, long number, Runnable next) {}

  private final int site;
  private final Timings timings;
  private final ReplicaMap replicas;
  private final Dispatcher dispatcher;
  private final Window window;
  private final ReadPace readPace;
  final WriteQueue writes = new WriteQueue(this);
  private final ClusterLevel level = new ClusterLevel(_ -> {});
  private final ClusterClock clusterClock = new ClusterClock();
  private final ListeningClock listening = new ListeningClock();
  private final List<ShardLink> shards = new ArrayList<>();
  private final IdentityHashMap<Link, ShardLink> shardsByLink = new IdentityHashMap<>();
  private final Set<ToNode.Reaches> reached = new LinkedHashSet<>();

  private final Queue<Pause> pauses =
      new PriorityQueue<>((one, other) ->
          Long.signum(
              one.untilNanos == other.untilNanos
                  ? one.number - other.number
                  : one.untilNanos - other.untilNanos));
  private final List<ToNode.Sample> samples = new ArrayList<>();
  private final DeliverHead delivery = new DeliverHead();

  private @Nullable ShardLink lastHeard;
  private NoticeWriter notices = (_, _, _) -> {};
  private LongPredicate routedAway = _ -> false;
  private LongConsumer retired = _ -> {};
  private @Nullable Mender mender;
  private @Nullable AgentLinks agents;
  private Topology topology;
  private Bulkhead bulkhead = Bulkhead.none();
  private long nowNanos;
  private long lastTurnNanos;
  private long pausesBegun;

  /** How much longer heartbeats may be from before our last pause. */
  private long backlogNanos;

  private long sinceHeartbeatNanos;
  private boolean overloaded;
  private boolean othersOverloaded;
  private boolean reloadRefused;
  private int clusterFile;

  public NodeClient(int site, Topology topology, Timings timings) {
    this.site = site;
    this.topology = topology;
    this.timings = timings;
    this.replicas = new ReplicaMap(site, topology.partitions());
    this.dispatcher = new Dispatcher(this, site, this::route, replicas);
    this.window = new Window(site, shards);
    this.readPace = new ReadPace(this, site);
  }

  /** Asks any replica. The request is {@link Request.Keyed} or {@link Request.Partitioned}. */
  public void call(Request request, long arrivedNanos, Consumer<Answer> done) {
    call(Call.answering(done), request, arrivedNanos);
  }

  public void call(Call call, Request request, long arrivedNanos) {
    call.begin(request, arrivedNanos);
    call.partition = partitionOf(request);
    dispatcher.start(call, nowNanos);
  }

  /** Asks one site's replica, and no other. */
  public void callSite(int site, Request request, Consumer<Answer> done) {
    Call call = Call.answering(done).begin(request, nowNanos);
    call.partition = partitionOf(request);
    call.forbiddenSites = ~(1 << site);
    dispatcher.start(call, nowNanos);
  }

  public void callShard(Endpoint shard, Request request, Consumer<Answer> done) {
    Call call = Call.answering(done).begin(request, nowNanos);
    call.target = shard;
    dispatcher.start(call, nowNanos);
  }

  /** Tells every shard, now and on each new link, that a connection leads to a host. */
  public void reaches(long connection, long hostKey) {
    var reaches = new ToNode.Reaches(connection, hostKey);
    if (reached.add(reaches)) {
      broadcast(reaches);
    }
  }

  /** Tells every shard whether a relay has lately delivered to a host. */
  public void tried(ToNode.Tried tried) {
    broadcast(tried);
  }

  public void disconnected(long connection) {
    if (reached.removeIf(reaches -> reaches.connection() == connection)) {
      broadcast(new ToNode.Disconnected(connection));
    }
  }

  /** Tells every shard, with the next heartbeat, of a time before a host first sent a request. */
  public void sample(long hostKey, int endToEndId, long sentAfterNanos) {
    samples.add(new ToNode.Sample(hostKey, endToEndId, sentAfterNanos));
  }

  public void deliverTo(NoticeWriter writer) {
    notices = writer;
  }

  /** Names the IMSIs that a route gives to another HSS, which each write must say. */
  public void routeAway(LongPredicate imsis) {
    routedAway = imsis;
  }

  boolean isRoutedAway(long imsi) {
    return routedAway.test(imsi);
  }

  /** Names who hears of each peer that an operator has retired, through any agent. */
  public void onRetired(LongConsumer listener) {
    retired = listener;
  }

  /**
   * Whether some partition may have lost changes, and the numbers are yet to be mended. A number
   * that leads to nobody may then have a subscriber all the same.
   */
  public boolean doubtsNumbers() {
    return replicas.doubtsNumbers();
  }

  /** Has this thread mend the numbers when a shard asks. One thread of each agent must. */
  public void mendNumbers(Consumer<String> log) {
    mender = new Mender(this, replicas, log);
  }

  /** Keeps these links up. An agent's Diameter threads have them. */
  public void linkAgents(AgentLinks links) {
    agents = links;
  }

  /** Whether every partition has a SERVING replica at this site. */
  public boolean isReady() {
    return replicas.isServingAtHome();
  }

  /** How many have none. */
  public int unservedAtHome() {
    return replicas.unservedAtHome();
  }

  /** Whether every partition has a SERVING replica within reach, at any site. */
  public boolean reachesEveryOwner() {
    return replicas.isServingSomewhere();
  }

  /** Whether any partition has a SERVING replica within reach, at any site. */
  public boolean reachesAnOwner() {
    return replicas.isAnyServing();
  }

  /** Each call from now on is BUSY. Those under way go on to their answers. */
  public void refuseNewCalls() {
    dispatcher.close();
  }

  /** This thread may send anything of this level to any shard. */
  public Level level() {
    return level.get();
  }

  /** A shard announces its level first, so until then {@link #level} is only a guess. */
  public boolean hasHeardAShard() {
    return shards.stream().anyMatch(ShardLink::isConnected);
  }

  /** Finalizes an upgrade: every process that hears of the level takes it, and for good. */
  public void raiseLevel(Level least) {
    level.raise(least);
  }

  /** It counts all calls, and holds none back: that is the caller's to do. */
  public Window window() {
    return window;
  }

  /** That of the shard to which a call for this IMSI or number goes first, if that shard lags. */
  public @Nullable ShardWindow windowOf(long key) {
    return replicas.windowOf(topology.partitionOf(key));
  }

  /** Whoever reads many subscribers asks it for each page. */
  public ReadPace readPace() {
    return readPace;
  }

  /** Runs a {@link SimSwap}'s next step, once no {@link Round} can hold it without the last. */
  void afterSwapPause(Runnable next) {
    afterSwapPause(nowNanos, next);
  }

  void afterSwapPause(long beganNanos, Runnable next) {
    after(timings.swapPauseNanos() - (nowNanos - beganNanos), next);
  }

  void after(long nanos, Runnable next) {
    pauses.add(new Pause(nowNanos + nanos, pausesBegun++, next));
  }

  long clusterTimeAt(long nanos) {
    return clusterClock.at(nanos);
  }

  /** The shards show it in their status. */
  public void setReloadRefused(boolean refused) {
    reloadRefused = refused;
  }

  /** The shards compare this fingerprint with their own. */
  public void setClusterFile(int id) {
    clusterFile = id;
  }

  /** The shards tell the other sites' agents. */
  public void setOverloaded(boolean overloaded) {
    this.overloaded = overloaded;
  }

  /**
   * Whether this thread is overloaded, and so is each other site that it hears, if it hears any.
   */
  public boolean isOverloadedEverywhere() {
    return overloaded && othersOverloaded;
  }

  /** Shows the unanswered calls that began since a mark, or since 0. Returns the next mark. */
  public long forEachCallSince(long mark, Consumer<Call> ofCall, FlatCalls.Visitor ofSlot) {
    return dispatcher.forEachCallSince(mark, ofCall, ofSlot);
  }

  public FlatCalls flatCalls() {
    return dispatcher.flat;
  }

  public int inFlight() {
    return dispatcher.inFlight();
  }

  public long nowNanos() {
    return nowNanos;
  }

  public Timings timings() {
    return timings;
  }

  public Topology topology() {
    return topology;
  }

  public void reconfigure(Topology next) {
    Invariant.check(next.partitions() == topology.partitions(), "the partition count is fixed");
    topology = next;
  }

  @Override
  public void setTime(long nowNanos) {
    this.nowNanos = nowNanos;
  }

  @Override
  public void onOpen(Link link) {
    level.onOpen(link);
    ShardLink shard = new ShardLink(link, new Contact(listening, timings));
    shards.add(shard);
    shardsByLink.put(link, shard);
    link.send(new ToNode.Heartbeat(nowNanos));
    reached.forEach(link::send);
  }

  @Override
  public void expect(Decoder messages) {
    dispatcher.expect(messages);
  }

  @Override
  public void onMessage(Link link, Decoder message) {
    ShardLink shard = shardOf(link);
    if (shard == null || level.onMessage(message)) {
      return;
    }
    shard.contact.onMessage();
    if (!takesReplyOrNotice(shard, message)) {
      onOther(shard, ToAgent.decode(message));
    }
  }

  /** From now on a bug that one call or notice runs into is logged, and ends nothing else. */
  public void containBugs(Consumer<String> log, Runnable count) {
    bulkhead =
        new Bulkhead(
            log,
            () -> {
              level.links().forEach(Link::abandon);
              count.run();
            });
  }

  public Bulkhead bulkhead() {
    return bulkhead;
  }

  /** If one throws, its call ends at its deadline, and its notice is sent again. */
  private boolean takesReplyOrNotice(ShardLink shard, Decoder message) {
    try {
      if (message.takeIf(ReplyHead.TAG)) {
        dispatcher.onReply(shard, message, nowNanos);
      } else if (message.takeIf(DeliverHead.TAG)) {
        notices.deliver(shard.link, delivery.read(message), Notice.decode(message));
      } else {
        return false;
      }
    } catch (RuntimeException | StackOverflowError fault) {
      bulkhead.containUnlessMalformed(fault, shard.link, "a reply or a notice is lost");
    }
    return true;
  }

  /** A link gives many messages in a row. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable ShardLink shardOf(Link link) {
    if (lastHeard == null || lastHeard.link != link) {
      lastHeard = shardsByLink.get(link);
    }
    return lastHeard;
  }

  private void onOther(ShardLink shard, ToAgent message) {
    Link link = shard.link;
    switch (message) {
      case ToAgent.Reply _, ToAgent.Deliver _ -> throw new IllegalStateException("read in place");
      case ToAgent.Retired(long hostKey) -> retired.accept(hostKey);
      case ToAgent.Mend(int partition) -> {
        if (mender != null) {
          mender.onAsked(partition);
        }
      }
      case ToAgent.FinishSwap(SwapIntent intent) -> {
        if (mender != null) {
          mender.finish(intent);
        }
      }
      case ToAgent.Present present -> Objects.requireNonNull(agents).onPresent(shard, present);
      case ToAgent.Passed passed -> Objects.requireNonNull(agents).onPassed(shard, passed);
      case ToAgent.Hosting hosting -> onHosting(shard, hosting);
      case ToAgent.Heartbeat(
              long nanos,
              boolean hearsYou,
              long echoNanos,
              boolean overloaded,
              long clusterTime) -> {
        clusterClock.hear(clusterTime);
        shard.siteOverloaded = overloaded;
        // One that waited out a pause of ours would make every new call look as old as the pause.
        boolean fresh = backlogNanos == 0 && !endsAPause();
        if (!shard.connected || fresh) {
          shard.clock.observe(nanos, nowNanos);
        }
        shard.connected = true;
        long ageNanos = echoNanos == ToAgent.Heartbeat.NO_ECHO ? 0 : nowNanos - echoNanos;
        shard.contact.onEchoOfAge(ageNanos);
        // A node gives such a link up first, and then keeps the AIRs that it would send along it.
        // An echo waits for a heartbeat, so without the band a link at the limit would flap.
        int spareTrips = shard.tooSlow ? 1 : 2;
        shard.tooSlow =
            fresh && ageNanos >= timings.uselessNanos() + spareTrips * timings.roundTripNanos();
        if (hearsYou) {
          shard.heardUsNanos = listening.nanos();
        }
        // A pause of ours looks like a cut in one direction, until our next heartbeat arrives.
        boolean heardUsLately = listening.nanos() - shard.heardUsNanos < timings.suspectNanos();
        shard.contact.onHeartbeat(
            link.peer().site() == site
                ? heardUsLately
                : hearsYou && !shard.tooSlow && !shard.contact.isReplaying());
        if (!shard.isUsable()) {
          avoid(shard);
        }
      }
    }
  }

  @Override
  public void onClose(Link link) {
    level.onClose(link);
    lastHeard = null;
    ShardLink shard = shardsByLink.remove(link);
    if (shard != null) {
      shards.remove(shard);
      replicas.forget(shard);
      shard.connected = false;
      avoid(shard);
      if (agents != null) {
        agents.onClose(shard);
      }
    }
  }

  @Override
  public void endTurn() {
    long turnNanos = Math.clamp(nowNanos - lastTurnNanos, 0, timings.heartbeatNanos());
    backlogNanos = endsAPause() ? timings.suspectNanos() : Math.max(0, backlogNanos - turnNanos);
    lastTurnNanos = nowNanos;
    listening.advance(nowNanos);
    clusterClock.endTurn(nowNanos);
    sinceHeartbeatNanos += turnNanos;
    if (sinceHeartbeatNanos >= timings.heartbeatNanos()) {
      sinceHeartbeatNanos = nowNanos - Timings.beatOf(nowNanos, timings.heartbeatNanos());
      sendHeartbeats();
      othersOverloaded = areOthersOverloaded();
      if (agents != null && level().atLeast(Level.V7)) {
        agents.tick(shards, listening.nanos());
      }
    }
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      if (shard.wasUsable && !shard.isUsable()) {
        if (shard.link.peer().site() != site) {
          shard.contact.onHeartbeat(false); // Until it says otherwise, after this silence.
        }
        avoid(shard);
      }
      shard.wasUsable = shard.isUsable();
      if (shard.demoted) {
        shard.demoted = false;
        dispatcher.abandon(shard, call -> isBetterElsewhere(call, shard), nowNanos);
      }
    }
    if (mender != null) {
      mender.tick();
    }
    readPace.tick();
    while (!pauses.isEmpty() && nowNanos - pauses.element().untilNanos >= 0) {
      pauses.remove().next.run();
    }
    dispatcher.endTurn(nowNanos);
  }

  private boolean endsAPause() {
    return nowNanos - lastTurnNanos >= timings.suspectNanos();
  }

  private void onHosting(ShardLink shard, ToAgent.Hosting hosting) {
    shard.demoted |= hosting.readiness() == Readiness.ISOLATED;
    ShardLink superseded = replicas.learn(shard, hosting);
    if (level().atLeast(Level.V8)) {
      replicas.tellOfReplacedKeys(hosting.partition());
    }
    if (superseded != null) {
      dispatcher.abandon(superseded, call -> call.partition == hosting.partition(), nowNanos);
    }
  }

  /** A replica behind a stalled disk may sit on a call that another site can finish now. */
  private boolean isBetterElsewhere(Call call, ShardLink shard) {
    if (!call.operation().failover.followsBestReplica) {
      return false;
    }
    ShardLink best = route(call);
    return best != null && best != shard;
  }

  private void avoid(ShardLink shard) {
    dispatcher.abandon(shard, call -> route(call) != shard, nowNanos);
  }

  private @Nullable ShardLink route(Call call) {
    if (call.target == null) {
      int excludedSites = call.forbiddenSites | call.declinedSites;
      if (call.operation().access == Operation.Access.LOCAL_READ) {
        return replicas.chooseToRead(call.partition, excludedSites);
      }
      ShardLink best =
          replicas.choose(call.partition, call.operation().needsOwner(), excludedSites);
      return best != null && wouldUseOldKeys(call, best) ? null : best;
    }
    for (ShardLink shard : shards) {
      if (shard.isUsable() && call.declinedSites == 0 && shard.link.peer().equals(call.target)) {
        return shard;
      }
    }
    return null;
  }

  /** A node that has just started takes its late links for a split, and asks nobody. */
  private boolean wouldUseOldKeys(Call call, ShardLink shard) {
    return call.operation().issuesVectors()
        && shard.contact.stampNanos() < timings.relinkNanos()
        && replicas.missesLaterKeys(call.partition, shard.link.peer().site());
  }

  private int partitionOf(Request request) {
    return switch (request) {
      case Request.Keyed keyed -> topology.partitionOf(keyed.key());
      case Request.Partitioned partitioned -> partitioned.partition();
      default -> throw new IllegalArgumentException(request + " is for one shard");
    };
  }

  private boolean areOthersOverloaded() {
    int heard = 0;
    int full = 0;
    for (ShardLink shard : shards) {
      int bit =
          shard.isUsable() && shard.link.peer().site() != site ? 1 << shard.link.peer().site() : 0;
      heard |= bit;
      full |= shard.siteOverloaded ? bit : 0;
    }
    return heard != 0 && heard == full;
  }

  private int missedSites() {
    int[] lacking = new int[Endpoint.SITES];
    topology.nodes().forEach(node -> lacking[node.site()] += node.shards());
    int missed = 0;
    for (ShardLink shard : shards) {
      lacking[shard.link.peer().site()] -= shard.isUsable() ? 1 : 0;
    }
    for (int other = 0; other < Endpoint.SITES; other++) {
      missed |= lacking[other] > 0 ? 1 << other : 0;
    }
    return missed;
  }

  private void sendHeartbeats() {
    int missedSites = missedSites();
    for (ShardLink shard : shards) {
      List<ToNode.Sample> translated = new ArrayList<>();
      if (shard.isConnected()) {
        for (ToNode.Sample one : samples) {
          long nanos = shard.clock.toPeer(one.sentAfterNanos());
          translated.add(new ToNode.Sample(one.hostKey(), one.endToEndId(), nanos));
        }
      }
      shard.link.sendBeat(
          new ToNode.Heartbeat(
              nowNanos,
              translated,
              missedSites,
              overloaded,
              reloadRefused,
              clusterClock.at(nowNanos),
              clusterFile));
    }
    samples.clear();
  }

  private void broadcast(ToNode message) {
    for (ShardLink shard : shards) {
      shard.link.send(message);
    }
  }
}
