package io.kestrel.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kestrel.agent.border.RelayRights;
import io.kestrel.agent.messages.RelayedAnswer;
import io.kestrel.agent.overload.Gate;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.RetryCodes;
import io.kestrel.agent.peers.Ways;
import io.kestrel.agent.routing.Itinerary;
import io.kestrel.agent.routing.Reach;
import io.kestrel.agent.routing.RouteTable;
import io.kestrel.agent.settings.Role;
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
import io.kestrel.protocol.Hashes;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to other peers, and their answers back. One that loses its way takes another.
 */
final class Relay {
  private static final int MAX_RELAYED_BYTES = 32 << 20;
  private static final int MAX_SPARE = 1 << 15;
  private static final int MAX_SPARE_BYTES = 2 << 10;

  /** The request itself may be what ends each connection. */
  static final int MAX_RESENDS = 2;

  private static final long LIFE_NANOS = 10_000_000_000L;

  /** How long a request waits at a target that says nothing at all, if its route has another. */
  private static final long FAIL_OVER_NANOS = 4_000_000_000L;

  final DiameterException shed = DiameterException.shed(Result.UNABLE_TO_DELIVER);
  private final DiameterException undeliverable = new DiameterException(Result.UNABLE_TO_DELIVER);

  private final MessageWriter out = new MessageWriter();
  private final Message view = new Message();
  private final RelayedAnswer seen = new RelayedAnswer();
  private final ArrayDeque<Relayed> spare = new ArrayDeque<>();
  private final OpenNotices notices = new OpenNotices();
  private final Peers peers;
  private final RouteTable table;
  private final Rejections rejections;
  private final Consumer<Relayed> carrier;
  private final Supplier<LastRelays> lastRelays;
  private final Reach reach;
  private int relayedBytes;

  /** {@code carrier} takes a request to a thread or an agent that reaches its host. */
  Relay(
      Peers peers,
      RouteTable table,
      Rejections rejections,
      Consumer<Relayed> carrier,
      Supplier<LastRelays> lastRelays,
      Reach reach) {
    this.peers = peers;
    this.table = table;
    this.rejections = rejections;
    this.carrier = carrier;
    this.lastRelays = lastRelays;
    this.reach = reach;
  }

  /** A record with no request, sender or itinerary yet. */
  Relayed open(Relayed.Purpose purpose) {
    Relayed relayed = spare.isEmpty() ? new Relayed(this, table) : spare.pop();
    relayed.purpose = purpose;
    relayed.sender = null;
    relayed.senderKey = 0;
    relayed.guest = false;
    relayed.crossedOthers = false;
    relayed.hidesDoic = false;
    relayed.gate = null;
    relayed.watcher = null;
    relayed.refusal = null;
    relayed.wayHome = null;
    relayed.lastResort = false;
    relayed.lastRound = false;
    relayed.resends = MAX_RESENDS;
    relayed.subject = 0;
    relayed.mayHaveActed = false;
    relayed.overtaken = false;
    relayed.deadlineNanos = peers.nowNanos() + LIFE_NANOS;
    relayed.failOverNanos = FAIL_OVER_NANOS;
    relayed.failOverWithinNanos = 0;
    relayed.failedHops.clear();
    return relayed;
  }

  /**
   * Copies a peer's request as the next hop is to see it (RFC 6733 6.1.9).
   *
   * @param namesUs whether it has a Destination-Host of ours, which is left out
   */
  Relayed prepare(Relayed.Purpose purpose, PeerLink link, Message request, boolean namesUs) {
    Relayed relayed = open(purpose);
    relayed.sender = link;
    relayed.senderKey = link.peerHost().key();
    relayed.senderHopByHopId = request.hopByHopId();
    relayed.mayHaveActed = request.isRetransmitted();
    relayed.crossedOthers = request.avps().find(Avp.ROUTE_RECORD);
    if (request.command() == Command.UPDATE_LOCATION
        || request.command() == Command.CANCEL_LOCATION) {
      // A late one would undo a newer registration.
      long lifeNanos = peers.client().timings().answerNanos();
      relayed.deadlineNanos = peers.nowNanos() + lifeNanos;
      relayed.failOverNanos = Math.min(FAIL_OVER_NANOS, lifeNanos * 3 / 4);
    }
    MessageWriter copy = relayed.request.beginLike(request, 0);
    if (namesUs) {
      putAllBut(copy, request, avp -> avp == Avp.DESTINATION_HOST);
    } else {
      copy.putAvpsOf(request);
    }
    copy.putEncoded(link.routeRecord()).end();
    return relayed;
  }

  /** Sends it along its itinerary. */
  void forward(Relayed relayed) {
    boolean fits = hold(relayed);
    relayed.itinerary.start(relayed.request.length(), peers.nowNanos());
    if (fits) {
      peers.metrics().count(AgentMetrics.Event.FORWARDED);
      advance(relayed);
    } else {
      giveUp(relayed);
    }
  }

  /** Gives another agent's request one attempt, by this thread. Returns whether it has left. */
  boolean host(Ways.Kind kind, Relayed relayed) {
    relayed.guest = true;
    boolean sent = hold(relayed) && send(kind, relayed);
    if (!sent) {
      finish(relayed, Relayed.Fate.UNSENT, null);
    }
    return sent;
  }

  /** Sends a request that any thread has prepared, if this one has such a way to its host. */
  boolean send(Ways.Kind kind, Relayed relayed) {
    MessageWriter request = relayed.request;
    view.wrap(request.array(), 0);
    relayed.applicationId = view.applicationId();
    List<PeerLink> ways = peers.ways().all(kind, relayed.hostKey);
    PeerLink link = isInTime(relayed) ? choose(ways, kind, relayed) : null;
    if (link == null) {
      return false;
    }
    relayed.nextHop = link;
    relayed.nextHopsNotices = notices;
    link.sendBy(request.setHopByHopId(link.nextHopByHopId()), relayed.deadlineNanos);
    link.carry(view, relayed.failOverNanos, relayed.failOverWithinNanos, relayed);
    return true;
  }

  /** A host whose connection is gone may still be behind the others of the same relay. */
  void recallCarrier(Relayed relayed, String host, int application) {
    long hostKey = relayed.itinerary.namedKey();
    if (reach.waysTo(hostKey, 0) == 0) {
      String carrier =
          RelayRights.carrierOf(host, hostKey, application, peers.settings(), peers.evidence());
      if (carrier != null) {
        relayed.itinerary.tryCarrier(carrier, Hashes.hostKey(carrier));
      }
    }
  }

  /** Notes by which relay a host's request has come. */
  void onHeard(PeerLink link, Origin origin, int application) {
    if (link.isRelay()) {
      lastRelays.get().onHeard(origin.hostKey(), application, link.peerHost().key());
    }
  }

  /**
   * Notes how a relay has fared with a request for a host behind it. It runs on the relay's thread.
   */
  void onTried(PeerLink relay, long hostKey, int application, @Nullable Message answer) {
    if (answer != null && relay.senderOf(answer) == hostKey) {
      lastRelays.get().onHeard(hostKey, application, relay.peerHost().key());
    } else {
      lastRelays.get().onFailed(hostKey, application, relay.peerHost().key());
    }
  }

  /** Answers a prepared request with an error. */
  void refuse(Relayed relayed, DiameterException fault) {
    view.wrap(relayed.request.setHopByHopId(relayed.senderHopByHopId).array(), 0);
    rejections.reject(relayed.sender(), Envelope.of(view), view, fault);
  }

  /** Ends one attempt. */
  void finish(Relayed relayed, Relayed.Fate fate, @Nullable Message answer) {
    if (relayed.guest) {
      relayed.asker.accept(fate, answer);
      release(relayed);
      return;
    }
    relayed.mayHaveActed |= fate == Relayed.Fate.LOST || fate == Relayed.Fate.SILENT;
    switch (fate) {
      case ANSWERED -> onAnswer(relayed, Objects.requireNonNull(answer));
      case UNSENT -> onUnsent(relayed);
      case LOST -> {
        relayed.itinerary.onLost();
        resend(relayed);
      }
      case SILENT -> {
        relayed.itinerary.onSilence(peers.nowNanos());
        resend(relayed);
      }
    }
  }

  /** Another agent could not send it. The next may have a way to the same host. */
  void offerAgain(Relayed relayed) {
    if (mayGoOn(relayed)) {
      carrier.accept(relayed);
    } else {
      finish(relayed, Relayed.Fate.UNSENT, null);
    }
  }

  /** Call it when requests have ceased to be {@linkplain Relayed#inTransit in transit}. */
  void releaseUlas() {
    notices.releaseUlas();
  }

  void pass(Relayed relayed, Message answer) {
    PeerLink sender = relayed.sender;
    if (sender == null) {
      relayed.asker.accept(Relayed.Fate.ANSWERED, answer);
    } else if (needsOtherCode(relayed, answer)) {
      refuse(relayed, new DiameterException(Result.orNone(answer)));
    } else {
      out.beginLike(answer, relayed.senderHopByHopId);
      if (relayed.hidesDoic) {
        putAllBut(out, answer, avp -> avp == Avp.OC_SUPPORTED_FEATURES || avp == Avp.OC_OLR);
      } else {
        out.putAvpsOf(answer);
      }
      sender.connection().send(out.end());
    }
    release(relayed);
  }

  void fail(Relayed relayed, DiameterException fault) {
    if (relayed.sender == null) {
      relayed.asker.accept(Relayed.Fate.SILENT, null);
    } else {
      refuse(relayed, fault);
    }
    release(relayed);
  }

  /** The oldest sound way that fits the request in view or, as a last resort, any that fits. */
  private @Nullable PeerLink choose(List<PeerLink> ways, Ways.Kind kind, Relayed relayed) {
    PeerLink fallback = null;
    for (int i = 0; i < ways.size(); i++) {
      PeerLink link = ways.get(i);
      if (fits(link, kind, relayed)) {
        if (isSound(link, kind, relayed)) {
          return link;
        }
        fallback = fallback == null && relayed.lastResort ? link : fallback;
      }
    }
    return fallback;
  }

  private boolean isSound(PeerLink link, Ways.Kind kind, Relayed relayed) {
    return link.connection().isWritable()
        && !link.carriage().isHung(peers.nowNanos())
        && (kind == Ways.Kind.OWN
            || lastRelays
                .get()
                .of(relayed.hostKey, relayed.applicationId)
                .favours(link.peerHost().key()));
  }

  /** RFC 6733 6.1.7. The last Route-Record names the peer that gave us the request. */
  private boolean hasCrossed(String peer) {
    for (AvpReader avps = view.avps(); avps.find(Avp.ROUTE_RECORD); ) {
      if (avps.dataLength() == peer.length()
          && peer.equalsIgnoreCase(
              new String(avps.array(), avps.dataOffset(), peer.length(), ISO_8859_1))) {
        return true;
      }
    }
    return false;
  }

  private boolean fits(PeerLink link, Ways.Kind kind, Relayed relayed) {
    if (!link.carriage().hasRoom()
        || hasCrossed(link.host())
        || (kind != Ways.Kind.OWN && relayed.failedHops.contains(link.peerHost().key()))) {
      return false;
    }
    Application application = view.command().application();
    return switch (relayed.purpose) {
      case TO_HSS -> link.has(Role.HSS) && link.takes(application, true);
      case FROM_HSS ->
          link.takes(application)
              && link.mayDeliver(relayed.host, application)
              && (!link.isScreened() || link.screen().letsOutFromHss(view, relayed.host));
      case APPLICATION ->
          link.takesRelayed(view.applicationId(), true)
              && (!relayed.detour
                  || (link.mayPassOn()
                      && (!link.isScreened()
                          || link.screen()
                              .letsOut(view.avps().require(Avp.DESTINATION_HOST).text()))))
              && (kind == Ways.Kind.OWN
                  || link.mayCarry(relayed.host, relayed.hostKey, view.applicationId()));
    };
  }

  /**
   * Any way to the host that a request names comes before its route (RFC 6733 6.1.5). Only a relay
   * of its realm comes before a doubtful way, and only while a try is left for that.
   */
  private void onUnsent(Relayed relayed) {
    Itinerary itinerary = relayed.itinerary;
    if (itinerary.isHostRouted()
        && !itinerary.isDetour()
        && !relayed.lastResort
        && (relayed.resends == 0 || spareRelays(relayed) == 0)) {
      relayed.lastResort = true;
      offerAgain(relayed);
    } else {
      itinerary.onUnsent();
      advance(relayed);
    }
  }

  private void advance(Relayed relayed) {
    if (!mayGoOn(relayed)) {
      giveUp(relayed);
      return;
    }
    Itinerary itinerary = relayed.itinerary;
    while (!itinerary.advance(peers.nowNanos())) {
      if (relayed.lastRound) {
        giveUp(relayed);
        return;
      }
      relayed.lastRound = true;
      itinerary.repeat();
    }
    relayed.lastResort = relayed.lastRound;
    relayed.host = itinerary.host();
    relayed.hostKey = itinerary.hostKey();
    relayed.detour = relayed.purpose == Relayed.Purpose.APPLICATION && itinerary.isDetour();
    relayed.failOverWithinNanos =
        relayed.resends > 0 && hasSpareWay(relayed) ? relayed.deadlineNanos - peers.nowNanos() : 0;
    carrier.accept(relayed);
  }

  /** Without one, to leave a silent peer would only throw its answer away. */
  private boolean hasSpareWay(Relayed relayed) {
    Itinerary itinerary = relayed.itinerary;
    if (!itinerary.isHostRouted()) {
      return spareTargets(relayed) > 0;
    }
    int relays = spareRelays(relayed) + (relayed.detour ? 1 : 0);
    int tries = 1 + MAX_RESENDS - relayed.resends;
    return reach.waysTo(itinerary.namedKey(), relays) > tries;
  }

  private int spareRelays(Relayed relayed) {
    return relayed.purpose == Relayed.Purpose.APPLICATION && relayed.itinerary.hasRouteOfItsRealm()
        ? spareTargets(relayed)
        : 0;
  }

  private int spareTargets(Relayed relayed) {
    view.wrap(relayed.request.array(), 0);
    return relayed.itinerary.spareTargets(
        reach,
        relayed.senderKey,
        relayed.crossedOthers ? this::hasCrossed : _ -> false,
        peers.nowNanos());
  }

  private boolean mayGoOn(Relayed relayed) {
    return !relayed.overtaken && isInTime(relayed);
  }

  private boolean isInTime(Relayed relayed) {
    return peers.nowNanos() - relayed.deadlineNanos < 0;
  }

  /** RFC 6733 5.5.4. */
  private void resend(Relayed relayed) {
    if (relayed.resends-- > 0 && (relayed.sender == null || !relayed.sender.isGone())) {
      relayed.request.markRetransmitted();
      relayed.lastRound = false;
      advance(relayed);
    } else {
      giveUp(relayed);
    }
  }

  private void onAnswer(Relayed relayed, Message answer) {
    Itinerary itinerary = relayed.itinerary;
    long nowNanos = peers.nowNanos();
    if (!seen.read(answer)) {
      itinerary.onRefusal(true, nowNanos);
      relayed.mayHaveActed = true;
      giveUp(relayed);
      return;
    }
    if (seen.hasReport()) {
      takeReports(itinerary, answer);
    }
    if (!seen.isRefusal() && !(relayed.detour && seen.isDeadEnd())) {
      itinerary.onAnswer(nowNanos);
    } else {
      itinerary.onRefusal(seen.isBusy(), nowNanos);
      relayed.mayHaveActed |= !seen.isBusy();
      if (!itinerary.isHostRouted() || (itinerary.isDetour() && !seen.isBusy())) {
        relayed.refusal = new Message().wrap(answer.copy(), 0);
        resend(relayed);
        return;
      }
      if (!isTrue(answer, relayed)) {
        giveUp(relayed);
        return;
      }
    }
    if (relayed.watcher != null) {
      relayed.watcher.onAnswer(answer, relayed);
    } else {
      pass(relayed, answer);
    }
  }

  private void takeReports(Itinerary itinerary, Message answer) {
    try {
      long originKey = Hashes.hostKey(answer.avps().require(Avp.ORIGIN_HOST).identity());
      for (AvpReader avps = answer.avps(); avps.find(Avp.OC_OLR); ) {
        itinerary.onReport(avps, originKey, peers.nowNanos());
      }
    } catch (DiameterException malformed) {
      peers.log().add("Ignored a malformed overload report from " + itinerary.host());
    }
  }

  private void giveUp(Relayed relayed) {
    boolean withheld = relayed.itinerary.giveUp();
    if (relayed.refusal != null && isTrue(relayed.refusal, relayed)) {
      pass(relayed, relayed.refusal);
    } else if (withheld && relayed.sender != null && !relayed.mayHaveActed) {
      Command command = view.wrap(relayed.request.array(), 0).command();
      Result busy =
          RetryCodes.isOfAnMme(command)
              ? Result.TOO_BUSY // Its rejection has the MME's own code.
              : RetryCodes.busy(relayed.sender, relayed.sender.rule(), command);
      fail(relayed, DiameterException.shed(busy));
    } else {
      fail(relayed, undeliverable);
    }
  }

  private boolean needsOtherCode(Relayed relayed, Message answer) {
    if (!RetryCodes.isOfAnMme(answer.command())) {
      return false;
    }
    Result theirs = Result.orNone(answer);
    view.wrap(relayed.request.array(), 0);
    return !RetryCodes.inPlaceOf(theirs, relayed.sender(), view).equals(theirs);
  }

  /** Busy says that nothing has happened. */
  private static boolean isTrue(Message refusal, Relayed relayed) {
    return !relayed.mayHaveActed || !Result.orNone(refusal).equals(Result.TOO_BUSY);
  }

  /** Counts it until its release, and returns whether it may go. */
  private boolean hold(Relayed relayed) {
    relayedBytes += relayed.request.length();
    if (relayed.sender != null) {
      relayed.sender.begin();
      if (relayed.isFromHss()) {
        notices.add(relayed);
      }
    }
    return relayedBytes <= MAX_RELAYED_BYTES && relayed.request.length() <= Message.MAX_BYTES;
  }

  private void release(Relayed relayed) {
    if (relayed.sender != null) {
      relayed.sender.end();
      if (relayed.isFromHss()) {
        notices.remove(relayed);
      }
    }
    relayedBytes -= relayed.request.length();
    Gate gate = relayed.gate;
    if (gate != null) {
      gate.leave();
    }
    if (spare.size() < MAX_SPARE && relayed.request.array().length <= MAX_SPARE_BYTES) {
      spare.push(relayed);
    }
  }

  private static void putAllBut(MessageWriter copy, Message message, Predicate<Avp> leftOut) {
    for (AvpReader avps = message.avps(); avps.next(); ) {
      if (!leftOut.test(avps.avp())) {
        copy.putAvp(avps);
      }
    }
  }
}
