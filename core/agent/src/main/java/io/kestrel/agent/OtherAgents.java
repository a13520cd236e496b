package io.kestrel.agent;

import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.Ways;
import io.kestrel.agent.roster.Roster;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.AgentLinks;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Timings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request to the agent of another process that holds its next hop's connection, and takes
 * such requests from them. The agent that a request came to first chooses the host, and fails over.
 *
 * <p>The other agent sends a request only until its deadline, and the first tries no other way
 * before then unless it hears the outcome. So no copy leaves us behind a later attempt.
 */
final class OtherAgents implements AgentLinks.Listener {
  /**
   * The other agent reports a silent peer after 10 s, so this ends only what a full queue dropped.
   */
  private static final long PATIENCE_NANOS = 11_000_000_000L;

  private static final long SWEEP_NANOS = 1_000_000_000;

  /** The time for a way, besides its round trips. It outlasts the pause that a way survives. */
  private static final long TRANSIT_NANOS = 520_000_000;

  /** What each request that may be queued ahead adds to that. */
  private static final long QUEUE_NANOS = 200_000;

  /** The first byte of each. */
  enum Parcel {
    LISTING,
    /** It has no deadline, so it is sent only below level 8. */
    REQUEST,
    OUTCOME,
    /** From level 8, as are those below. */
    CLOCK,
    TIMED_REQUEST,
    EVIDENCE,
    /**
     * An outcome that is a ULA. A late one could follow the CLR that has ended its registration.
     */
    TIMED_ANSWER,
    /** Another HSS's request has left for its host, so no ULA need wait for it any more. */
    SENT,
    ROSTER
  }

  private static final Parcel[] PARCELS = Parcel.values();
  private static final Relayed.Purpose[] PURPOSES = Relayed.Purpose.values();
  private static final Relayed.Fate[] FATES = Relayed.Fate.values();
  private static final Ways.Kind[] KINDS = Ways.Kind.values();

  /**
   * A request that another agent has. {@code attempt} stands for that thread and what it was asked.
   */
  private record Away(
      long id,
      Relayed relayed,
      AgentLinks.Way way,
      long attempt,
      long sentNanos,
      long deadlineNanos) {}

  /** Those whose way has gone before their deadline. */
  private final LongHashSet stranded = new LongHashSet();

  private final Long2ObjectHashMap<Away> away = new Long2ObjectHashMap<>();
  private final Encoder out = new Encoder();
  private final Message view = new Message();
  private final AgentClocks clocks = new AgentClocks();
  private final NodeClient client;
  private final Peers peers;
  private final Relay relay;
  private final Directory directory;
  private final AgentLinks links;
  private final Gossip gossip;
  private final Supplier<Roster> roster;
  private final boolean isFirstThread;
  private long lastId;
  private long sweptNanos;

  OtherAgents(Endpoint self, NodeClient client, Peers peers, Relay relay, Supplier<Roster> roster) {
    this.peers = peers;
    this.relay = relay;
    this.client = client;
    directory = new Directory(self, this::tellTime);
    links = new AgentLinks(self, this);
    gossip = new Gossip(self, peers, links);
    this.roster = roster;
    isFirstThread = self.thread() == 0;
    client.linkAgents(links);
  }

  /** Returns whether an agent that has yet to be asked has such a way to the request's host. */
  boolean send(Ways.Kind kind, Relayed relayed) {
    long code =
        relayed.detour ? Directory.asRelay(relayed.hostKey) : Ways.code(kind, relayed.hostKey);
    for (AgentLinks.Way way : directory.toward(code)) {
      Endpoint agent = way.agent();
      long attempt =
          Hashes.mix(code)
              + ((long) agent.site() << 40
                  | (long) agent.process() << 20
                  | agent.thread() * 2L
                  | (relayed.lastResort ? 1 : 0));
      // One that has already waited out a silent way does not wait out another.
      boolean worthTrying = way.isGood() || relayed.resends == Relay.MAX_RESENDS;
      if (worthTrying && !relayed.failedHops.contains(attempt) && way.takesNewWork()) {
        var request =
            new Away(++lastId, relayed, way, attempt, peers.nowNanos(), deadlineOf(relayed, agent));
        gossip.tellNews();
        way.send(parcelOf(request, kind).toBytes(), true);
        away.put(request.id, request);
        relayed.inTransit = !hasExpired(request);
        return true;
      }
    }
    return false;
  }

  Map<Endpoint, List<AgentMetrics.OpenPeer>> peers() {
    return directory.peers();
  }

  /** How many connections have this code. More than two of one thread count as two. */
  int count(long code) {
    return directory.toward(code).size() + directory.toward(Ways.asSecond(code)).size();
  }

  boolean keep(String host) {
    return directory.keeps(host);
  }

  void endTurn() {
    links.endTurn();
  }

  void poll(List<AgentMetrics.OpenPeer> open, boolean dismisses) {
    long nowNanos = peers.nowNanos();
    directory.publish(new Listing(open, peers.ways().codes(), dismisses), nowNanos);
    directory.onWays(links.best());
    gossip.poll();
    if (isFirstThread && client.level().atLeast(Level.V8)) {
      roster.get().tell(links.best(), OtherAgents::rosterParcel, nowNanos);
    }
    endStranded();
    if (Math.abs(nowNanos - sweptNanos) >= SWEEP_NANOS) {
      sweptNanos = nowNanos;
      away.values().forEach(request -> request.relayed.inTransit &= !hasExpired(request));
      endAll(request -> nowNanos - request.sentNanos > PATIENCE_NANOS, Relayed.Fate.SILENT);
    }
  }

  @Override
  public void onParcel(AgentLinks.Way way, Decoder parcel, boolean returned) {
    Parcel type = parcel.getEnum(PARCELS);
    switch (type) {
      case CLOCK -> clocks.onReading(way.agent(), parcel, peers.nowNanos());
      case EVIDENCE -> gossip.onParcel(way, parcel);
      case TIMED_ANSWER -> {
        long id = parcel.getLong();
        boolean inTime = peers.nowNanos() - clocks.getDeadline(parcel, peers.nowNanos()) < 0;
        onOutcome(id, inTime ? Relayed.Fate.ANSWERED : Relayed.Fate.SILENT, parcel);
      }
      case ROSTER ->
          roster.get().onParcel(way, parcel, OtherAgents::rosterParcel, peers.nowNanos());
      case SENT -> onSent(parcel.getLong());
      case LISTING -> directory.onListing(way.agent(), parcel);
      case REQUEST, TIMED_REQUEST -> {
        if (returned) {
          onOutcome(parcel.getLong(), Relayed.Fate.UNSENT, parcel);
        } else {
          onRequest(way, type, parcel.getLong(), parcel);
        }
      }
      case OUTCOME -> onOutcome(parcel.getLong(), parcel.getEnum(FATES), parcel);
    }
  }

  @Override
  public void onLost(AgentLinks.Way way) {
    directory.onWays(links.best());
    away.values().stream()
        .filter(request -> request.way.equals(way))
        .forEach(request -> stranded.add(request.id));
    endStranded();
  }

  private static Encoder rosterParcel() {
    return new Encoder().putEnum(Parcel.ROSTER);
  }

  private void endStranded() {
    if (!stranded.isEmpty()) {
      endAll(request -> stranded.contains(request.id) && hasExpired(request), Relayed.Fate.LOST);
    }
  }

  private boolean hasExpired(Away request) {
    return peers.nowNanos() - request.deadlineNanos >= 0;
  }

  private void tellTime(AgentLinks.Way way) {
    if (client.level().atLeast(Level.V8)) {
      Encoder parcel = new Encoder().putEnum(Parcel.CLOCK);
      clocks.putReading(parcel, way.agent(), peers.nowNanos());
      way.send(parcel.toBytes(), false);
    }
  }

  /** A last resort gets the time of the slowest link that is of use. */
  private long deadlineOf(Relayed relayed, Endpoint agent) {
    long nowNanos = peers.nowNanos();
    if (!clocks.knows(agent)) {
      return nowNanos; // It cannot be told, so there is nothing to wait for.
    }
    Timings timings = client.timings();
    long tripsNanos =
        Math.clamp(
            clocks.roundTripNanos(agent) + timings.roundTripNanos(),
            2 * timings.roundTripNanos(),
            timings.uselessNanos());
    long wayNanos =
        TRANSIT_NANOS
            + (relayed.lastResort ? timings.uselessNanos() : tripsNanos)
            + away.size() * QUEUE_NANOS;
    return nowNanos + Math.min(wayNanos, relayed.deadlineNanos - nowNanos);
  }

  private Encoder parcelOf(Away request, Ways.Kind kind) {
    Relayed relayed = request.relayed;
    boolean timed = clocks.knows(request.way.agent());
    out.clear();
    out.putEnum(timed ? Parcel.TIMED_REQUEST : Parcel.REQUEST);
    out.putLong(request.id).putEnum(kind).putEnum(relayed.purpose);
    out.putString(relayed.host)
        .putLong(relayed.hostKey)
        .putLong(relayed.senderKey)
        .putLong(relayed.subject);
    out.putBoolean(relayed.detour).putBoolean(relayed.lastResort);
    if (timed) {
      clocks.putDeadline(out, request.way.agent(), request.deadlineNanos);
      out.putLong(relayed.failOverNanos).putLong(relayed.failOverWithinNanos);
    }
    return out.putRaw(relayed.request.array(), 0, relayed.request.length());
  }

  private void onRequest(AgentLinks.Way way, Parcel type, long id, Decoder parcel) {
    Ways.Kind kind = parcel.getEnum(KINDS);
    Relayed relayed = relay.open(parcel.getEnum(PURPOSES));
    relayed.host = parcel.getString();
    relayed.hostKey = parcel.getLong();
    relayed.senderKey = parcel.getLong();
    relayed.subject = parcel.getLong();
    relayed.detour = parcel.getBoolean();
    relayed.lastResort = parcel.getBoolean();
    if (type == Parcel.TIMED_REQUEST) {
      relayed.deadlineNanos = clocks.getDeadline(parcel, peers.nowNanos());
      relayed.failOverNanos = parcel.getLong();
      relayed.failOverWithinNanos = parcel.getLong();
    }
    Message request = messageIn(parcel);
    relayed.request.beginLike(request, 0).putAvpsOf(request).end();
    relayed.asker = (fate, answer) -> report(way, id, fate, answer);
    if (relay.host(kind, relayed) && type == Parcel.TIMED_REQUEST && relayed.isFromHss()) {
      out.clear();
      way.send(out.putEnum(Parcel.SENT).putLong(id).toBytes(), false);
    }
  }

  private void onSent(long id) {
    Away request = away.get(id);
    if (request != null) {
      request.relayed.inTransit = false;
      relay.releaseUlas();
    }
  }

  private void report(AgentLinks.Way way, long id, Relayed.Fate fate, @Nullable Message answer) {
    out.clear();
    if (answer != null
        && answer.command() == Command.UPDATE_LOCATION
        && clocks.knows(way.agent())) {
      out.putEnum(Parcel.TIMED_ANSWER).putLong(id);
      clocks.putDeadline(out, way.agent(), peers.nowNanos() + client.timings().answerNanos());
    } else {
      out.putEnum(Parcel.OUTCOME).putLong(id).putEnum(fate);
    }
    if (answer != null) {
      out.putRaw(answer.bytes(), answer.offset(), answer.length());
    }
    way.send(out.toBytes(), false);
  }

  /** One that we have given up is no longer listed. */
  private void onOutcome(long id, Relayed.Fate fate, Decoder parcel) {
    Message answer = fate == Relayed.Fate.ANSWERED ? messageIn(parcel) : null;
    Away request = away.get(id);
    if (request != null) {
      // A silent way stays a last resort, since the host's others may be silent too.
      if (answer == null && !(fate == Relayed.Fate.SILENT && request.relayed.lastResort)) {
        request.relayed.failedHops.add(request.attempt);
      }
      end(request, fate, answer);
      relay.releaseUlas();
    }
  }

  private void endAll(Predicate<Away> over, Relayed.Fate fate) {
    for (Away request :
        away.values().stream().filter(over).sorted(Comparator.comparingLong(Away::id)).toList()) {
      end(request, fate, null);
    }
    relay.releaseUlas();
  }

  private void end(Away request, Relayed.Fate fate, @Nullable Message answer) {
    away.remove(request.id);
    stranded.remove(request.id);
    request.relayed.inTransit = false;
    if (fate == Relayed.Fate.UNSENT) {
      relay.offerAgain(request.relayed);
    } else {
      relay.finish(request.relayed, fate, answer);
    }
  }

  private Message messageIn(Decoder parcel) {
    if (parcel.remaining() < Message.HEADER_BYTES
        || Message.lengthAt(parcel.array(), parcel.position()) != parcel.remaining()) {
      throw new MalformedException("an agent passed on a part of a Diameter message");
    }
    return view.wrap(parcel.array(), parcel.position());
  }
}
