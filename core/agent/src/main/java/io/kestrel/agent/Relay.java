package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.overload.Gate;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.agent.peers.Ways;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries the requests that are not ours to another peer, and their answers back. */
final class Relay {
  private static final int MAX_RELAYED_BYTES = 32 << 20;
  private static final int MAX_SPARE = 1 << 15;
  private static final int MAX_SPARE_BYTES = 2 << 10;

  /** The request itself may be what ends each connection. */
  private static final int MAX_RESENDS = 2;

  private final DiameterException undeliverable = new DiameterException(Result.UNABLE_TO_DELIVER);
  private final MessageWriter out = new MessageWriter();
  private final Message view = new Message();
  private final ArrayDeque<Relayed> spare = new ArrayDeque<>();
  private final Peers peers;
  private final Transactions transactions;
  private final Admission admission;
  private final Consumer<Relayed> carrier;
  private final Supplier<LastRelays> lastRelays;
  private final RelayListener listener;
  private final OpenNotices notices = new OpenNotices();
  private int relayedBytes;

  /** {@code carrier} takes a request to the first of its hosts that any thread can reach. */
  Relay(
      Peers peers,
      Transactions transactions,
      Admission admission,
      RelayListener listener,
      Consumer<Relayed> carrier,
      Supplier<LastRelays> lastRelays) {
    this.lastRelays = lastRelays;
    this.listener = listener;
    this.peers = peers;
    this.transactions = transactions;
    this.admission = admission;
    this.carrier = carrier;
  }

  /** Sends the request in hand along one of the routes, when that has room for it. */
  void forwardOnRoute(PeerLink link, Origin origin, Message request, Arrival arrival, int route) {
    int maxPerSecond = origin.rule().maxRequestsPerSecond();
    switch (admission.admitToRoute(
        origin.sender(),
        maxPerSecond,
        route,
        transactions.workOf(request.command()),
        request,
        link.fields(),
        arrival)) {
      case SERVE -> {
        Route way = peers.settings().routes().get(route);
        Relayed relayed = prepare(link, request);
        if (link.isRelay()) {
          lastRelays.get().onHeard(origin.hostKey(), link.peerHost().key());
        }
        relayed.watcher = listener.onRouted(link, origin, way);
        relayed.gate = admission.routeGate(route);
        relayed.gate.enter();
        forward(relayed, way.via());
      }
      case WAIT -> link.begin();
      case REFUSE -> {
        peers.metrics().count(AgentMetrics.Event.SHED);
        transactions.reject(
            link,
            transactions.next().envelope,
            request.command(),
            link.fields().subscriber(),
            undeliverable);
      }
    }
  }

  /** Sends a prepared request that names only a number. {@code holder} has that here, if any. */
  void forwardByNumber(Relayed relayed, Route route, long msisdn, long holder) {
    relayed.watcher = listener.onRoutedByNumber(msisdn, holder);
    forward(relayed, route.via());
  }

  /** Copies the request in hand as the next hop is to see it. */
  Relayed prepare(PeerLink link, Message request) {
    Relayed relayed = spare.isEmpty() ? new Relayed(this) : spare.pop();
    relayed.sender = link;
    relayed.senderHopByHopId = request.hopByHopId();
    relayed.gate = null;
    relayed.fromHss = request.command().isFromHss();
    relayed.destinationHost = link.fields().destinationHost();
    relayed.watcher = null;
    relayed.resends = MAX_RESENDS;
    relayed.failedHops.clear();
    if (relayed.fromHss || request.command() == Command.UPDATE_LOCATION) {
      RequestFields fields = link.fields();
      String mme = relayed.fromHss ? fields.destinationHost() : fields.originHost();
      relayed.subject = Hashes.mix(fields.imsi()) + Hashes.hostKey(mme);
    }
    MessageWriter copy = relayed.request.beginLike(request, 0);
    if (peers.settings().isOurHost(link.fields().destinationHost())) {
      for (AvpReader avps = request.avps(); avps.next(); ) {
        if (avps.avp() != Avp.DESTINATION_HOST) {
          copy.putAvp(avps);
        }
      }
    } else {
      copy.putAvpsOf(request);
    }
    copy.putEncoded(link.routeRecord()).end();
    return relayed;
  }

  void forward(Relayed relayed, List<String> hosts) {
    boolean full = relayedBytes > MAX_RELAYED_BYTES;
    relayedBytes += relayed.request.length();
    relayed.sender.begin();
    relayed.hosts = namedFirst(hosts, relayed.destinationHost);
    if (relayed.fromHss) {
      notices.add(relayed);
    }
    if (full) {
      finish(relayed, null, false);
    } else {
      peers.metrics().count(AgentMetrics.Event.FORWARDED);
      carrier.accept(relayed);
    }
  }

  /** RFC 6733 6.1.5. */
  private static List<String> namedFirst(List<String> hosts, String named) {
    return hosts.size() == 1
        ? hosts
        : hosts.stream()
            .sorted(Comparator.comparing(host -> !host.equalsIgnoreCase(named)))
            .toList();
  }

  /**
   * Sends a request that any thread has prepared, if this one has a way to the host.
   *
   * @param lastResort whether it may join a long queue or, if another HSS sent it, take any relay
   */
  boolean send(Ways.Kind kind, String host, Relayed relayed, boolean lastResort) {
    boolean anyWay = !relayed.fromHss || lastResort || kind == Ways.Kind.OWN;
    LastRelays.Word word =
        anyWay ? LastRelays.Word.NONE : lastRelays.get().of(Hashes.hostKey(host));
    MessageWriter request = relayed.request;
    Application application = view.wrap(request.array(), 0).command().application();
    PeerLink link =
        peers
            .ways()
            .find(
                kind,
                Hashes.hostKey(host),
                way ->
                    way.takes(application, lastResort && !relayed.fromHss)
                        && word.favours(way.peerHost().key())
                        && !relayed.failedHops.contains(way.peerHost().key())
                        && (relayed.fromHss ? way.mayDeliver(host, application) : way.has(Role.HSS))
                        && (kind != Ways.Kind.ANY_RELAY || !way.equals(relayed.sender)));
    if (link == null) {
      return false;
    }
    relayed.nextHop = link;
    relayed.nextHopsNotices = notices;
    link.connection().send(request.setHopByHopId(link.nextHopByHopId()));
    link.await(view, Digits.NONE, relayed);
    return true;
  }

  /** Notes how a relay has fared with another HSS's request. It runs on the relay's thread. */
  void onTried(PeerLink relay, long hostKey, @Nullable Message answer) {
    if (answer != null && relay.senderOf(answer) == hostKey) {
      lastRelays.get().onHeard(hostKey, relay.peerHost().key());
    } else {
      lastRelays.get().onFailed(hostKey, relay.peerHost().key());
    }
  }

  /** Answers a prepared request with an error. */
  void refuse(Relayed relayed, DiameterException fault) {
    view.wrap(relayed.request.setHopByHopId(relayed.senderHopByHopId).array(), 0);
    transactions.reject(relayed.sender, Envelope.of(view), view.command(), Digits.NONE, fault);
  }

  /** A request whose way is lost takes another (RFC 6733 5.5.4). */
  void finish(Relayed relayed, @Nullable Message answer, boolean wayLost) {
    if (wayLost && relayed.resends-- > 0 && !relayed.sender.isGone()) {
      relayed.request.markRetransmitted();
      carrier.accept(relayed);
      return;
    }
    if (answer == null) {
      fail(relayed, undeliverable);
    } else if (relayed.watcher != null) {
      relayed.watcher.onAnswer(answer, relayed);
    } else {
      pass(relayed, answer);
    }
  }

  void pass(Relayed relayed, Message answer) {
    relayed
        .sender
        .connection()
        .send(out.beginLike(answer, relayed.senderHopByHopId).putAvpsOf(answer).end());
    release(relayed);
  }

  void fail(Relayed relayed, DiameterException fault) {
    refuse(relayed, fault);
    release(relayed);
  }

  private void release(Relayed relayed) {
    if (relayed.fromHss) {
      notices.remove(relayed);
    }
    relayed.sender.end();
    relayedBytes -= relayed.request.length();
    Gate gate = relayed.gate;
    if (gate != null) {
      gate.leave();
    }
    if (spare.size() < MAX_SPARE && relayed.request.array().length <= MAX_SPARE_BYTES) {
      spare.push(relayed);
    }
  }
}
