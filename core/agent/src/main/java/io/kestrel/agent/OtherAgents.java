package io.kestrel.agent;

import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.Ways;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.AgentLinks;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.MalformedException;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Hashes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a request to the agent of another process that holds its next hop's connection, and takes
 * such requests from them. The agent that a request came to first chooses the host, and fails over.
 */
final class OtherAgents implements AgentLinks.Listener {
  /**
   * The other agent reports a silent peer after 10 s, so this ends only what a full queue dropped.
   */
  private static final long PATIENCE_NANOS = 11_000_000_000L;

  private static final long SWEEP_NANOS = 1_000_000_000;

  /** The first byte of each. */
  enum Parcel {
    LISTING,
    REQUEST,
    OUTCOME
  }

  private static final Parcel[] PARCELS = Parcel.values();
  private static final Relayed.Purpose[] PURPOSES = Relayed.Purpose.values();
  private static final Relayed.Fate[] FATES = Relayed.Fate.values();
  private static final Ways.Kind[] KINDS = Ways.Kind.values();

  /**
   * A request that another agent has. {@code attempt} stands for that thread and what it was asked.
   */
  private record Away(long id, Relayed relayed, AgentLinks.Way way, long attempt, long sentNanos) {}

  private final Long2ObjectHashMap<Away> away = new Long2ObjectHashMap<>();
  private final Encoder out = new Encoder();
  private final Message view = new Message();
  private final Peers peers;
  private final Relay relay;
  private final Directory directory;
  private final AgentLinks links;
  private long lastId;
  private long sweptNanos;

  OtherAgents(Endpoint self, NodeClient client, Peers peers, Relay relay) {
    this.peers = peers;
    this.relay = relay;
    directory = new Directory(self);
    links = new AgentLinks(self, this);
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
      if (!relayed.failedHops.contains(attempt) && way.takesNewWork()) {
        way.send(parcelOf(++lastId, kind, relayed).toBytes(), true);
        away.put(lastId, new Away(lastId, relayed, way, attempt, peers.nowNanos()));
        return true;
      }
    }
    return false;
  }

  Map<Endpoint, List<AgentMetrics.OpenPeer>> peers() {
    return directory.peers();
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
    if (Math.abs(nowNanos - sweptNanos) >= SWEEP_NANOS) {
      sweptNanos = nowNanos;
      endAll(request -> nowNanos - request.sentNanos > PATIENCE_NANOS, Relayed.Fate.SILENT);
    }
  }

  @Override
  public void onParcel(AgentLinks.Way way, Decoder parcel, boolean returned) {
    switch (parcel.getEnum(PARCELS)) {
      case LISTING -> directory.onListing(way.agent(), parcel);
      case REQUEST -> {
        if (returned) {
          onOutcome(parcel.getLong(), Relayed.Fate.UNSENT, parcel);
        } else {
          onRequest(way, parcel.getLong(), parcel);
        }
      }
      case OUTCOME -> onOutcome(parcel.getLong(), parcel.getEnum(FATES), parcel);
    }
  }

  @Override
  public void onLost(AgentLinks.Way way) {
    directory.onWays(links.best());
    endAll(request -> request.way.equals(way), Relayed.Fate.LOST);
  }

  private Encoder parcelOf(long id, Ways.Kind kind, Relayed relayed) {
    out.clear();
    out.putEnum(Parcel.REQUEST).putLong(id).putEnum(kind).putEnum(relayed.purpose);
    out.putString(relayed.host)
        .putLong(relayed.hostKey)
        .putLong(relayed.senderKey)
        .putLong(relayed.subject);
    out.putBoolean(relayed.detour).putBoolean(relayed.lastResort);
    return out.putRaw(relayed.request.array(), 0, relayed.request.length());
  }

  private void onRequest(AgentLinks.Way way, long id, Decoder parcel) {
    Ways.Kind kind = parcel.getEnum(KINDS);
    Relayed relayed = relay.open(parcel.getEnum(PURPOSES));
    relayed.host = parcel.getString();
    relayed.hostKey = parcel.getLong();
    relayed.senderKey = parcel.getLong();
    relayed.subject = parcel.getLong();
    relayed.detour = parcel.getBoolean();
    relayed.lastResort = parcel.getBoolean();
    Message request = messageIn(parcel);
    relayed.request.beginLike(request, 0).putAvpsOf(request).end();
    relayed.asker = (fate, answer) -> report(way, id, fate, answer);
    relay.host(kind, relayed);
  }

  private void report(AgentLinks.Way way, long id, Relayed.Fate fate, @Nullable Message answer) {
    out.clear();
    out.putEnum(Parcel.OUTCOME).putLong(id).putEnum(fate);
    if (answer != null) {
      out.putRaw(answer.bytes(), answer.offset(), answer.length());
    }
    way.send(out.toBytes(), false);
  }

  /** One that we have given up is no longer listed. */
  private void onOutcome(long id, Relayed.Fate fate, Decoder parcel) {
    Message answer = fate == Relayed.Fate.ANSWERED ? messageIn(parcel) : null;
    Away request = away.remove(id);
    if (request != null) {
      if (answer == null) {
        request.relayed.failedHops.add(request.attempt);
      }
      relay.finish(request.relayed, fate, answer);
    }
  }

  private void endAll(Predicate<Away> over, Relayed.Fate fate) {
    for (Away request :
        away.values().stream().filter(over).sorted(Comparator.comparingLong(Away::id)).toList()) {
      away.remove(request.id);
      relay.finish(request.relayed, fate, null);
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
