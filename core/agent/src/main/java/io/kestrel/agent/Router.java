package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.codec.Bulkhead;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;

/** Decides whether a request is served here, relayed or rejected (RFC 6733 6.1). */
final class Router {

  private static final Avp[] GUARDED = {
    Avp.ORIGIN_HOST, Avp.ORIGIN_REALM, Avp.USER_NAME, Avp.USER_IDENTIFIER
  };

  private final Arrival latest = new Arrival();
  private final Peers peers;
  private final Transactions transactions;
  private final HssRoutes hssRoutes;
  private final Forwarder forwarder;
  private final OtherHss otherHss;

  Router(
      Peers peers,
      Transactions transactions,
      HssRoutes hssRoutes,
      Forwarder forwarder,
      OtherHss otherHss) {
    this.otherHss = otherHss;
    this.peers = peers;
    this.transactions = transactions;
    this.hssRoutes = hssRoutes;
    this.forwarder = forwarder;
  }

  void onRequest(PeerLink link, Message request, long arrivedNanos) {

    dispatch(
        link,
        request,
        latest.of(arrivedNanos, peers.nowNanos(), link.echoNanos(), link.isHeldUp()));
  }

  /** Takes a request back after its wait at a gate. It is dropped if its connection has gone. */
  void onTurn(long connection, Message request, Arrival arrival) {
    PeerLink link = peers.find(connection);
    if (link != null) {
      link.end();
      dispatch(link, request, arrival);
    }
  }

  void poll() {
    transactions.flat().poll();
  }

  /** Whatever has taken a place at a gate answers for its own faults. */
  private void dispatch(PeerLink link, Message request, Arrival arrival) {
    try {
      route(link, request, arrival);
    } catch (DiameterException refusal) {
      throw refusal;
    } catch (RuntimeException | StackOverflowError fault) {
      Bulkhead bulkhead = peers.client().bulkhead();
      bulkhead.contain(fault, request.command() + " from " + link.host() + " has failed");
      var failure = new DiameterException(Result.UNABLE_TO_COMPLY);
      bulkhead.run(
          () -> transactions.reject(link, Envelope.of(request), request, Digits.NONE, failure));
    }
  }

  private void route(PeerLink link, Message request, Arrival arrival) {
    if (transactions.flat().takes(link, request, arrival)) {
      return;
    }
    if ((link.isScreened() || link.relays(request.applicationId()))
        && forwarder.takes(link, request, arrival)) {
      return;
    }
    if (request.command() == Command.UNKNOWN) {
      transactions.reject(
          link,
          Envelope.of(request),
          request,
          Digits.NONE,
          new DiameterException(Result.COMMAND_UNSUPPORTED));
      return;
    }
    if (transactions.doorway().setsAside(link, request, arrival)) {
      return;
    }
    RequestFields fields = link.fields();
    Envelope envelope = transactions.next().envelope.open(request);
    try {
      link.read(request, envelope);
      if (!arrival.hasWaited()) {
        peers
            .traces()
            .offer(fields.subscriber(), link.host(), true, request.bytes(), request.offset());
      }
      direct(link, request, arrival);
    } catch (DiameterException fault) {
      transactions.reject(link, envelope, request, fields.subscriber(), fault);
    }
  }

  private void direct(PeerLink link, Message request, Arrival arrival) {
    AgentSettings settings = peers.settings();
    RequestFields fields = link.fields();
    Forwarder.refuseLoop(fields.routeRecords(), settings);
    if (request.command().isFromHss()) {
      otherHss.forward(link, request, arrival);
      return;
    }
    int route =
        HssRoutes.find(settings, request.applicationId(), fields.destinationRealm(), fields.imsi());
    if (route >= 0) {
      // The next hop must read what our guards have read.
      fields.requireSound(GUARDED);
      Origin origin = transactions.authorise(link, request.command());
      if (link.isScreened()
          && !link.screen()
              .letsThrough(origin.host().name(), origin.rule(), settings.routes().get(route))) {
        throw new DiameterException(Result.AUTHORIZATION_REJECTED);
      }
      otherHss.onRouted(link, origin, settings.routes().get(route));
      hssRoutes.forward(link, origin, proxiable(request), arrival, route);
    } else if (settings.servesRealm(fields.destinationRealm())
        || settings.isOurHost(fields.destinationHost())) {
      // Any other Destination-Host in our realm is one that an MME remembered, and is served too.
      serve(link, request, arrival);
    } else {
      throw new DiameterException(Result.REALM_NOT_SERVED);
    }
  }

  private void serve(PeerLink link, Message request, Arrival arrival) {
    Transaction.Elsewhere elsewhere = hssRoutes.elsewhere(link, request);
    Origin origin = transactions.check(link, request.command());
    FlatRequests flat = transactions.flat();
    boolean taken =
        elsewhere == null
            && flat.wantsPrecedent(link, origin, request)
            && forwarder.hasNoObjection(link, request)
            && flat.takesFirst(link, origin, request, transactions.next().envelope, arrival);
    if (!taken) {
      transactions.serve(link, origin, request, arrival, elsewhere);
    }
  }

  static Message proxiable(Message request) {
    if (!request.isProxiable()) {
      throw new DiameterException(Result.UNABLE_TO_DELIVER);
    }
    return request;
  }
}
